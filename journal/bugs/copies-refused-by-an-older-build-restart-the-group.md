# Copies that a leader of an older build had refused restart their group

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader took out of the simulator's rulings what `6876a3c` does not send. That is what happens if this build is tried on snapshots of a group that has not been upgraded.
Five copies said `refused`. Once the originals had died, they restarted the group without a saved write. The fleet had one group, so no mark showed the rollback.

**Cause.** A refusal was [stored by the entry that its leader had applied](refused-copies-restart-the-group.md). An older build names none, so nothing was stored.

**Fix.** If a claimant's own log calls its seal current, a leader that refuses it must have a later revision of the slot. So the claimant stores its own log's revision as an unconfirmed refusal.
No roll call goes ahead by itself until the best log has passed that revision. The originals' logs have, and so has the log in a directory that a refused process shares with its voter.

**Cost.** No format changes. Such a ruling names no term or era either, so a deposed leader of the older build is taken for the group's. If it wakes while the group restarts, [the group latches](the-last-leader-of-a-trial-latches-a-restart.md).
Copies that run the older build themselves still store nothing, and neither does one whose log ends in a handoff of its slot.

**Tests.** `TestCopiesThatALeaderOfAnOlderBuildHasRefusedDoNotRestartTheGroup` and `TestAnOlderBuildsRefusalInASharedDirectoryDoesNotLatchTheGroup`.

Five real copies of this build, beside five voters of `6876a3c`, were also refused, and latched once those had stopped. That was one run by hand.

Another reader looked for a latch in a group with no copies. `TestRestartsUnderALeaderOfAnOlderBuildLatchNothing` mixes restarts, processes that overlap in one directory, and power cuts. None of 400 seeds latched.
It does store such refusals, since it fails if they are never outgrown. It pauses no leader, which is the cost above.

**Since then** [no such leader's ruling is believed](../no-older-builds.md), and this fix and its tests are gone, apart from the reading of refusals that are stored already. `TestAClaimantJoinsNoRosterThatHasAnOutdatedVoter` covers what is left.
