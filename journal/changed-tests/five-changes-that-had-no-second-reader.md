# Five changes that had no second reader

A reader (a model) that wrote none of them compared each with what it replaced.

| change | verdict |
|---|---|
| `TestOpenBugAGroupLatchesBetweenAShrinksTwoCloses` was a test of a limit | As strict. Its script is the same, and it still fails if the group does not latch, or the shrink does not end |
| `TestAHangUpThatHasYetToArriveIsOvertaken` replaced a test of an open bug | No weaker, since the old one could not fail on its symptom. The new one only plays the proof's bytes, and would pass on any proxy that applies writes as they arrive. `TestAHangUpBehindALongPipelineIsNotOvertaken` guards the fix |
| `TestVotersThatRestartKnowTheStoreLimitOfOneThatIsDown` was a test of an open bug | It had gained a wait of three records of progress before the kill, so it left out the old test's case. **The wait is gone again,** and 200 seeds pass. It runs only as a data group, which is right, since a witness stores no session |
| The outside check freezes a whole machine where it races copies against an original | As strict. Beside a paused process a copy now waits, so there would be no race. `supersede` and `hung-voter` require that wait, and `moveAndRecover` now bans the whole group until its plan is confirmed |
| The outside check has `-forge=false`, and `-keep` keeps the disks | As strict. The forgeries run by default, and nothing in the repository turns them off |
