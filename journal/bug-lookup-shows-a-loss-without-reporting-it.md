# A look-up showed that a session was lost, without ErrLost

**How it showed.** A group lost a client's session, and the sweeper freed its alias in another group. `Lookup` returned `ErrNotFound`.

**Cause.** A loss was looked for only by a call to the group that had it, and the alias's group had answered alone.

**Fix.** Before it returns `ErrNotFound`, `Lookup` calls every group that has writes of this client and has not answered within the last second. It then returns any loss that has yet to be reported.

**Cost.** At most one small call a second to each such group, which takes no round. When one of them goes down, look-ups that find nothing wait for up to two seconds, and again every 90 s.

**What is still open.** If the client cannot reach the recovered group, the look-up returns `ErrNotFound` after that wait. The client cannot tell such a group from one that is merely down, and cannot know which group had the session.
To wait for ever would let any one group's outage stop every look-up of an absent alias in the fleet, which another promise rules out.

**Tests.** `test.TestALookupReportsALossThoughTheAliasHasBeenFreed`, `test.TestOpenBugALookupShowsALossInAGroupThatTheClientCannotReach`
