# A refused copy made a promise to an overtaken roll call that had the higher term

**How it showed.** Seed 89210366 of `TestRandomMoves`, at `b96d5b2`, broke the check `refused-counts`. After a power cut, two coordinators surveyed at once. One founded an era, whose leader refused a copy.
The other then called the roll from its old survey, and the copy promised. It counted toward no vote or commit: the voters had a leader and would not promise, and the recheck ends a roll call in which a disk has been refused since the survey.
But the copy stopped saying `refused` until that roll call had timed out.

**Found by** the simulator's random runs.

**Cause.** [An earlier fix](a-refused-copy-promises-an-overtaken-roll-call.md) recognised an overtaken roll call by its term. Two coordinators that survey the same disks pick terms by their own slots, so the one that loses may have the higher.

**Fix.** The coordinator now says which refusal its survey found on each of the five disks. A process whose storage has a later one makes no promise, whatever the term. The rule about terms remains for a coordinator of an older build, which does not say.

**Cost.** `Prepare` has one more field, which older builds ignore. No roll call is lost that could have succeeded, since the recheck makes the same comparison.

**Test.** `sim.TestARefusedCopyMakesNoPromiseToARollCallThatWasSurveyedBeforeItsRefusal` fails without the fix.
The recheck is still needed, since another process on that storage can be refused after the promise. `TestARefusalThatArrivesAfterTheSurveyStopsTheRollCall` no longer reached it, so it has a second case that does. Its first is unchanged.

**A tester** ran groups that mixed this build with `6876a3c` through kills, power cuts and copies. Both builds called the roll, every group came back, and no answer was wrong.
