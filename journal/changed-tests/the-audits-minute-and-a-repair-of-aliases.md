# The audit's minute and a repair of aliases

The audit gives a group a minute to have five ready voters, and that includes the operator's `recover` and the repair of aliases. A repair needs every group, and the audit's own faults [kept the others down for 33 s of that minute](../runs/promises.md#the-audit-that-ran-out-of-time), so no store could have been sure to pass.

The limit is still a minute, and still includes the repair. The faults and their overlaps are the same. The group's clock now stands still only while all of these hold:

- the audit's operator is carrying out its `recover` or repairing its aliases, and the latest probes found all five of its slots ready;
- another group is between the start of a fault and its settling;
- the latest probes found fewer than three of that group's slots ready.

So a group that is merely slow or overloaded excuses nothing, and nor does one that is down with no fault. The group that is down is judged by its own minute. A group that only awaits a repair is ready, so two groups cannot excuse each other.
After a repair the voters are probed again, as before, if the minute is not over. The report counts the time that was excused. `audit.TestARepairIsExcusedOnlyWhileAFaultKeepsAnotherGroupDown` has the conditions.
A first version excused nothing during the repair with which `recover --confirm` ends. It **failed** a run of the resizing fleet with seed 4801, three faults and 1,500 operations a second, at load averages of over 700.
One group was excused 29 s, but not the first repair's wait for the same storm, and took 97 s. The other took 64 s with no group down for most of it: its plans took 5 s each, and its last `recover` 32 s with the repair. That second breach is not excused now either.
The same run with the present version, at load averages of about 600, broke no rule, and 26 s were excused. It did not reach four rules, which need other faults.
The outage itself is now [a known issue](../bugs/a-repair-of-aliases-needs-every-group.md).

A second reader read both versions. **This is less strict about time,** by the cost of that known issue, and as strict about lost writes and wrong answers. A repair that never ends still fails, and no group is excused before its five voters are ready.
It excuses a little more than is said above. A probe that times out counts as not ready, so a group that is very slow during a small fault counts as down. And whatever else delays the command is excused during that time too.
