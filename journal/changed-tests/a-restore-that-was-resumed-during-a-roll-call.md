# A restore that was resumed during a roll call

`TestAnInterruptedRestoreServesNothingHalfRestored` failed once, under the race detector at a load average of 700. It restarts both groups, and went on as soon as one said that it was closed for a restore and neither served.
The other was still in its roll call, so `restore` could not tell that it was part of the interrupted restore, and rightly offered a new plan. The test now also requires each group to say that it is closed. Nothing else in it changed.

A second reader checked this, and found it as strict. The new wait comes after the two seconds in which no voter may answer, so those still cover the restart, and every later check is the same.
It also demands more, since before only one of the two groups had to say that it was closed. The old test was wrong to expect a plan to know the state of a group that was still in its roll call.
