# The gaps in a rolling restart
<!-- topic: failovers and restarts -->

**Nothing was changed for this, and the aim of a p99 under 15 ms is missed.**

A stress test of edbca18c had gaps of 100 to 106 ms in rolling restarts, at 50,000 calls a second on four crowded cores. Two timers have that length: the client's wait for a deposed leader's last replies, and the repeat of a note.
Neither was caught in the act, since the gap did not come back. The same script, at 15,000 calls a second on three cores, gave 53, 53 and 45 ms with edbca18c, and 32, 64 and 47 with this release.

`measure rolling` restarts a fifth of the fleet at a time. With ten groups and 85,000 commands a second on an idle 32-core machine, one run had gaps of 39 to 64 ms, and a p99 of 47 ms in its worst ten seconds.
The drain of 30 voters in forty groups had a p99 of 2.7 s in that series, for the seconds in which they started again, and 27 ms when calm. No call's answer was wrong. Its cause was not found.

A later build had gaps of 23 to 38 ms in the rolling restart, and a p99 of 30. Its drain had 3.0 s, with ten cores idle. edbca18c's [had under 0.5 s](runs/baseline-edbca18c.md), so that is a regression.
