# A hung voter that has absurd timers

`TestThePromisesHoldWhateverTheTiming` demands that a group recovers once its processes have sensible timers. But the demand that it serve beside a disk that still hangs came first, and left that one process running with its own.
In seed 89102981 it led with a heartbeat of five seconds, a hundred times the usual, and took about 95 of the 100 seconds allowed to step down. That demand is now left out if the hung process has the absurd timers of that test.
The demands that follow it are unchanged.

A second reader checked this by replaying the seed, and agrees that the old check was wrong. But the first change also left the demand out in the other random tests, whenever the adversary had given the hung process timers that were merely wrong. It is made there again.
Another reader checked that: only the absurd timers now spare a run, so the other random tests make the demand as they first did. Seed 89102981 passes.
