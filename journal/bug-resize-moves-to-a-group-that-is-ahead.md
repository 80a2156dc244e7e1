# `resize` dropped sessions if a new group had seen those moves already

**How it showed.** A fleet and its folder were put back to before a grow, and the added group's directories stayed. At the next grow that group gave a receipt for each parcel without installing it, and the sources dropped their newer sessions.

**Cause.** The plan was made before the new groups ran, and they were never heard afterwards.

**Fix.** Before the first order, `resize` and `move` ask each target's leader for its map, and stop if that is ahead of the plan's. By then such a group may be serving its old sessions. So a voter also reports the directories of unknown groups that it found beside its own when it started, and `resize` refuses to add those groups at all.

**Cost.** One more request to each target, and the field `unlisted_data` in a status, which older builds ignore.

**A second reader** found that a group on directories which the first check cannot see still served its old sessions, in two ways: it restarted by itself, and if it latched, `resize` recovered it unasked.
Now a voter of an added group starts no automatic roll call if neither the bundle nor [its host](bug-form-over-a-formed-fleet.md) knows the group to have been formed. A rejoin is not affected.
`resize` recovers no group that would own hash slots, and says to move the directories away. `sim.TestAGroupThatTheFleetNeverFormedDoesNotRestartByItself` has the rule.
The price is a latch for a group that a resize has formed and not published, if all its hosts lack the note too, as when they come back from a power cut with this build for the first time.
That is [an open bug](bug-group-of-an-unfinished-grow-latches.md).

**A third reader** emptied one of the five old directories. The rule then applied only to voters that started with storage, so the empty one called the roll, and the group served again.
It now applies to that voter too. A new group is still formed, since that takes an operator's order. The test is `TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle`,
which also checks that the failed resize does not put the group on record.

**What is left.** A retired group is on record as formed, and may come back on its own disks, so its later disks look the same to its voters. Pods, and voters that share the operator's folder, have no such note.
`resize` then keeps the sessions, but the fleet is in [a rollback across a move](../docs/operate/runbook.md#a-rollback-across-a-move), and that group serves its old ones.
That is open: `TestOpenBugAGroupThatIsAddedOnUnseenOldDisksServesOldSessions`.

**Test.** `TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet`.
