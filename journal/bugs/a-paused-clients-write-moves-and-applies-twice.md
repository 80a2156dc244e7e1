# A paused client's write could follow a move, and apply twice

**Found by** a reviewer (a model), by reading.

**How it showed.** With all its clocks stopped, a client learns a write's age only from its group's log time. If the write went on to another group first, its age began afresh. No real machine was paused.

**Cause.** Two groups' log times have nothing in common.

**Fix.** Before a write in doubt goes to another group, the former is asked for its log time once more. That is skipped if the client has watched the new group's log time, with no jump, since before the write.

**Not chosen.** Dating the client's own IDs by its voter's clock would replace all of `suspend.go`. It was not built: calls that wait through a restore would get `TOOLATE` and need new IDs, and a fleet from `939c3e24` keeps no horizon until its upgrade is finished.

**Cost.** One more round trip for such a write. It ends in `ErrUnknown` if the former group does not answer within 5 s. At first that question had no bound, and a fleet test hung in it.

**What it broke.** A fleet test in CI got a needless `ErrUnknown` while a group restarted after a move. A voter that is starting gives the fleet's first map, so the write went to a group that no longer owned it, and its own could tell no log time yet. The new group is now asked about IDs first, which it redirects unless it is the owner.

**Test.** `TestAWriteThatMovesDuringAPauseIsAgedByItsFormerGroup`, `TestAMovedWriteDoesNotWaitForEverForItsFormerGroup`, `TestAStaleMapDoesNotEndAWriteWhoseGroupIsRestarting`.
