# Four scenarios that had stopped catching their mutants

Each keeps its faults and its checks, and requires more.
- `TestAPromiseBindsWhoeverStartsOnThatStorageNext` also requires that the second era outranks the one that is held up. Since `recover` outvotes one slot's rival history, the write survived even when the promise was not inherited.
- `TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy` also requires that one attempt is enough. It did fail with its mutant, but only after hundreds of copies of a large state, which on a busy machine can outlast the five minutes that `tools/mutants` allows.
- `TestASlowFounderDeliversALargeFounding` allows 600 s where it allowed over 3,000. A founding is now offered until the era has a leader, so a clock that stands still only delays it. On 20 seeds the group served at 277 to 307 s, and with the mutant at 938 s or later.
- `TestAFounderThatStopsLeadingStillSendsTheFounding` also requires that the last promiser has not given up before the handover. A leader now keeps its place while it sends a snapshot, so the mutant delayed the handover until the founding no longer mattered. That mutant is now called "a founding keeps its founder from handing over", and a new one under the old name drops the founding and does nothing else.

A second reader checked these four by reading: no fault, seed or check was removed, three gain a requirement, and the fourth has a shorter limit. That reader did not run the mutants.
