# A refused process that brings no copied data is seated once the voter dies

This bug is open. A process that has been refused should take no part until an operator names it. Three kinds still succeed a voter that dies: one in the voter's own directory,
one on an empty disk, and a copy where `superseded_storage = "rebuild"` is set. The first starts from the voter's own log, and the others from a snapshot. So no copied data is used, and nothing is lost.

**A first attempt** stored the refusal of an empty or rebuildable disk so that only an operator could lift it. That turned an outage which ends by itself into a latch.
In `TestAGroupRestartsBesideAVoterWhoseDiskHangs` an empty replacement is turned away while the hung voter still answers, and is then needed for the roll call.
In the voter's own directory it could not have worked at all, since the voter's own restart would find the refusal, and promise 4 requires that one to rejoin.

**A second attempt** had all three report `waiting`. A second reader undid it. It changed only the word, and not who is seated. A copy of a live voter under `"rebuild"` then no longer said that it was refused, as promise 3 has it.
And a program that waits for `refused` would have waited for ever, as two of the review's own reproductions do.

**What was kept.** The leader's ruling names the current seal, and the claimant judges its own directory by it. If that would be admitted once the voter had died, its reason says that it may succeed the voter. A leader of an older build does not send the seal, so the reason is then silent.
The simulator's check `refused-counts` fails any run in which a process is refused without those words, and later joins or promises without an order. An order that names one process also frees any other in its directory.

That check found a process in the voter's directory that was called superseded, because the voter wrote a new seal while its claim was on the way. It judges that ruling by its directory too.

It also failed seeds 82000117 and 82000388. In each, a directory that two processes shared was swapped under the live voter. The second process was rightly refused, and the voter then wrote its log and seal there again from memory.
The storage was the slot's own once more, so promise 4 lets a process on it rejoin. The check now spares a process that has claimed from such a directory while that voter lived.

**Tests.** `TestOpenBugARefusedProcessThatBringsNoCopiedDataIsSeatedLater` shows the bug. The others are `TestARefusedProcessThatMaySucceedItsVoterSaysSo`, `TestALateClaimFromTheVotersDirectoryIsNotCalledSuperseded` and `TestAProcessThatWasRefusedOnABackupMaySucceedTheVoterThatMendsIt`.
