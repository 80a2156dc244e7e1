# `resize` dropped sessions if a new group had seen those moves already

**Found by** the outside review of `6876a3c`.

**How it showed.** A fleet and its folder were put back to before a grow, and the added group's directories stayed. At the next grow that group gave a receipt for each parcel without installing it, and the sources dropped their newer sessions.

**Cause.** The plan was made before the new groups ran, and they were never heard afterwards.

**Fix.** Before the first order, `resize` and `move` ask each target's leader for its map, and stop if that is ahead of the plan's. By then such a group may be serving its old sessions. So a voter also reports the directories of unknown groups that it found beside its own when it started, and `resize` refuses to add those groups at all.

**Cost.** One more request to each target, and the field `unlisted_data` in a status, which older builds ignore.

**A second reader** found that a group on directories which the first check cannot see still served its old sessions, in two ways: it restarted by itself, and if it latched, `resize` recovered it unasked.
So `resize` recovers no group that would own hash slots, and says to move the directories away. And an added group does not restart by itself until this very grow has admitted it:

- Each grow writes a random name into `fleet.toml`, with the groups that it adds.
- A voter notes that name in its data directory once it has been started, which the first time takes an operator's order. A process whose note differs calls no roll, even on an empty directory, from which it could restart four old ones. A rejoin is not affected.
- `resize` sends nothing to the group until all five have the note. From then on, one note is enough for a restart.

The name is a comment, since 6876a3c refuses an unknown setting. A file of its own would have to reach pods and hand-made copies, and would fail unsafely where it did not.

**What failed.** The first rule latched a group that neither the bundle nor its host knew to have been formed. That missed a retired group, which is on record, and voters that have no host's folder. It also [latched an honest group](group-of-an-unfinished-grow-latches.md).

**What that cost.** A retired group that comes back on its disks is latched until `resize` has recovered it, which on Kubernetes is a later step. A group that is down while its line is deleted from `fleet.toml` needs `recover`.
There is one small file in each added voter's data directory, and the field `unadmitted` in a status, which older builds ignore.

**Another reader** [cut the power during and after grows](../runs/every-command.md#again-under-load), and found two faults of this rule: it [latched an older build's disks](added-group-latches-after-an-upgrade.md), and [an empty voter asked for `recover` too soon](empty-voter-latches-a-wait-for-holders.md).

**Tests.** `TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet`, `TestARetiredGroupThatIsAddedOnItsLaterDisksServesNothing`, `TestVotersWithNoHostsFolderServeNothingFromBeforeARollback`,
`TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle` and `sim.TestAGroupThatTheFleetNeverFormedDoesNotRestartByItself`.
