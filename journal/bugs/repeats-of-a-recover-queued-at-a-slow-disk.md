# Repeats of a recover queued up at a slow disk

**Found by** a search of fresh seeds: 910008057 of `TestRandomWithEvents`, with a data group.

**How it showed.** Sixteen commands shared each survey, and each then had the chosen log read, on a disk that took 37 s for that. So that process was ten minutes late for every roll call.

**Cause.** Each call of `LoggedHolding` read the whole log, on the voter's loop.

**What failed.** At first [the simulated operator's workload was made lighter](../changed-tests/twelve-survivors-and-two-false-alarms.md), which only hid the delay. That has been undone.

**Fix.** A voter reads its log once for all who have asked since its last turn, as it scans once for all surveys. Each answer still comes from a reading that began after the question, so nothing is cached.
A salvage's readings cannot queue up, since a server sends one export at a time.

**Cost.** None.

**Test.** `TestRepeatsOfARecoverDoNotQueueUpAtASlowDisk`, which has a mutant.

## What is left
A tester (a model) began six confirmations of one plan of two stages, 0.1 s apart, on quick disks. In both of two runs all six failed with "the evidence is not what was confirmed", as they did before this fix. One more command mended it with no loss. No fix was built.
A second reader (a model) saw that `TestOneOrderRecoversALargeGroupThatIsSlowToLoad` would now pass if no reading was ever answered. It counts the answers.
