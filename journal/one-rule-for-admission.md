# The budget follows the time that an answer takes with no queue
<!-- topic: overload and abuse -->

## The problem
Calls failed while the cores were idle. The budget of work in flight was 80 ms of work, of which one user had a third. So by Little's law a group fell behind as soon as an answer took 27 ms,
whether for a distance or for a slow spell of its disks. It then judged itself overloaded, and cut the budget further.
