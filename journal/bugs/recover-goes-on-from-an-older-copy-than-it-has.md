# `recover` went on from an older copy of hash slots than one that it had heard of

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader of [the rule that a source goes first](a-source-drops-the-parcel-that-a-recover-counts-on.md) found it, since that rule brings groups into a plan unasked.
A hash slot moved three times, and its owner lost its disks. Two earlier owners were rolled back to when they had it. If the one with the older copy was recovered first, that copy went on,
and its plan said "No later copy was found". The other group's copy was then deleted, with the sessions that only it had.

**Cause.** A plan makes moves only from or to its own groups. `Evidence.Salvage` skipped a later copy in any other group, and went on to the next.

**Fix.** A copy that is skipped still rules out every older one. The first plan lists its own copy as deleted, and the plan of the owner, or of the group with the later copy, goes on from that.

**Cost.** The older copy is no longer there to fall back on, if the later one is then lost, or its group stays below feature level 4. In that last case the plan is refused until that group is upgraded.

**Test.** `sim.TestTheLatestOldCopyGoesOnWhicheverGroupIsRecoveredFirst` lost its session without the fix, and catches a mutant. It was not tried with real voters.

**A second reader** read the fix, and found no fault. The line only keeps older copies from being chosen: it orders no move, and takes nothing from one that is unfinished.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
