# `resize` dropped sessions if a new group had seen those moves already

**How it showed.** A fleet and its folder were put back to before a grow, and the added group's directories stayed. At the next grow that group gave a receipt for each parcel without installing it, and the sources dropped their newer sessions.

**Cause.** The plan was made before the new groups ran, and they were never heard afterwards.

**Fix.** Before the first order, `resize` and `move` ask each target's leader for its map, and stop if that is ahead of the plan's. By then such a group may be serving its old sessions. So a voter also reports the directories of unknown groups that it found beside its own when it started, and `resize` refuses to add those groups at all.

**Cost.** One more request to each target, and the field `unlisted_data` in a status, which older builds ignore.

**What is left.** The first check cannot see directories on a host that runs no voter, or outside `data/`, or those of a retired group. The second then keeps the sessions, but the fleet is in [a rollback across a move](../docs/operate/runbook.md#a-rollback-across-a-move), and that group serves its old sessions.
That is open: `TestOpenBugAGroupThatIsAddedOnUnseenOldDisksServesOldSessions`. `muster up` could refuse to start an added group on a directory that has data. But a host whose folder has gone back in time sees its own voters just so, and they must restart unaided. So that was not done.

**Test.** `TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet`.
