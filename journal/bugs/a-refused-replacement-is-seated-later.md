# A refused process that brings no copied data is seated once the voter dies

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** A process that has been refused should take no part until an operator names it. Two kinds succeeded a voter that died: one in the voter's own directory, and one on an empty disk.
The first starts from the voter's own log, and the second from a snapshot. So no copied data is used, and nothing is lost. A third kind, a copy where `superseded_storage = "rebuild"` is set, [is now barred](a-refused-copy-is-rebuilt.md).

**Cause.** Such a process is refused only because the voter answers, and the same storage must be admitted when it does not.

**Why they must be seated.** Take two runs for each kind. In both, the process starts at the same address, claims the slot, and is refused. The voter dies a minute later.

- *Its own directory.* In one run the second process is a stray. In the other it is the voter's restart, as when a pod is rescheduled while the old one is still stopping. Promise 4 says that this one rejoins with no controller.
- *An empty disk.* In one run it is a stray. In the other it is the voter's replacement on a new volume, which [the handoff table](../../docs/design.md#handoff) seats unaided.

The disks, messages and times are the same, and the runs differ only in what the operator meant. So whatever bars the stray bars the restart or the replacement, and leaves the slot empty until an operator comes.
Neither process is a superseded or cloned copy, so promise 3 does not ask for that. The only other remedy is the word in the status, which was the second attempt.

**What was tried.** A first attempt stored the refusal of an empty or rebuildable disk so that only an operator could lift it. That turned an outage which ends by itself into a latch.
In `TestAGroupRestartsBesideAVoterWhoseDiskHangs` an empty replacement is turned away while the hung voter still answers, and is then needed for the roll call.
In the voter's own directory it could not have worked at all, since the voter's own restart would find the refusal, and promise 4 requires that one to rejoin.

A second attempt had all three report `waiting`. A second reader undid it. It changed only the word, and not who is seated. A copy of a live voter under `"rebuild"` then no longer said that it was refused, as promise 3 has it.
And a program that waits for `refused` would have waited for ever, as two of the review's own reproductions do.

**What was kept.** The leader's ruling names the current seal, and the claimant judges its own directory by it. If that would be admitted once the voter had died, its reason says that it may succeed the voter. A leader of an older build does not send the seal, so the reason is then silent.
The simulator's check `refused-counts` fails any run in which a process is refused without those words, and later joins or promises without an order. An order that names one process also frees any other in its directory.

That check found a process in the voter's directory that was called superseded, because the voter wrote a new seal while its claim was on the way. It judges that ruling by its directory too.

It also failed seeds 82000117 and 82000388. In each, a directory that two processes shared was swapped under the live voter. The second process was rightly refused, and the voter then wrote its log and seal there again from memory.
The storage was the slot's own once more, so promise 4 lets a process on it rejoin. The check now spares a process that has claimed from such a directory while that voter lived.

**Fix.** With the third kind barred, the word could change for just these two. They report `waiting`, with the grounds and the command that would seat them, so `refused` is final and the check needs no exception for a reason's wording.

**Cost.** A script that starts a replacement on an empty disk, and awaits `refused` before `muster replace`, must await `grounds` instead.

**Test.** `TestAProcessThatMayYetBeSeatedNeverSaysThatItIsRefused`. The others are `TestARefusedProcessThatMaySucceedItsVoterSaysSo`, `TestALateClaimFromTheVotersDirectoryIsNotCalledSuperseded` and `TestAProcessThatWasRefusedOnABackupMaySucceedTheVoterThatMendsIt`.
