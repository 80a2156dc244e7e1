# Since a roll call repeats its messages

| what | the change | why it is as strict |
|---|---|---|
| `sim.TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait` | It waits for three terms, where it waited for three messages. | Repeats of one roll call had begun to satisfy it, and its mutant survived. It again has three roll calls wait. |
| the mutant "a promiser waits though three have given up" | It also removes the new rule that shortens the wait once anyone has left. | Either rule now passes the test, which is unchanged. |
| the mutant "replace waits like any claim" | It names a new test. | Learners that vanish no longer earn their successor time, so the old test, which stays, cannot catch it. |
| `sim.Random` and `sim.Settle` | There are two new faults, and a demand that the group serve beside a disk that still hangs. | They only add. That demand has 100 s of its own, so a run that meets it has longer in all. Seeds take new paths. |

A second reader checked these. The first, third and fourth are as strict: the extra 100 s comes only after a fault that no earlier run had. The second left the rule about three deserters with no mutant of its own,
so `sim.TestPatientPromisersGiveUpOnceThreeOthersHave` now catches its removal alone. No other existing test of slow disks was changed for these fixes.
The open bug of a founder that keeps vanishing is now `sim.TestAGroupRestartsSoonAfterItsFounderStopsVanishing`, which has the same faults and allows 20 s instead of a minute.
A third reader checked that test and the one of three deserters. The first is stricter, and runs three seeds in place of one. The second replaces nothing.
