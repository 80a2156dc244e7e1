# A group's third voter arrived in a zone before the file said so

**Found by** a developer (a model), from reading, and then shown on real processes.

**How it showed.** `host remove` was replacing the first of two zones by a new one, north, and was killed just after a group's third voter had been seated there. North was cut off from the other data hosts, confirmed six writes, and was destroyed. All six were lost, in each of five runs.

**Cause.** Whether a group waits for a far voter goes by its homes in `fleet.toml`, which change only when a round of moves ends. Until then the file had two voters in north, two in west and one in east, and so no zone to wait for.

**Fix.** A group waits for a far voter from the start of the move that gives a zone its third. The leader rereads the file before it takes an order. In three runs north confirmed nothing alone, and `recover` lost nothing.

The first version passed its test and lost the same six writes. A running voter took up a new file only if the homes had changed, and so never saw a move that had only begun.

**Cost.** None before the voter is seated, since a majority then has a far voter anyway. Voters take up the file once more in each round.
A second reader (a model) showed that the rule, if it also applied to a group with four voters in a zone, would make that depend on its only far voter. So it applies only where no zone has a majority yet.
Another reader foresaw a wait while the first voter of a new second zone is copied, if that slot's home is still in the lost zone. A real `host remove --gone` did not go that way, since it first makes homes of the stand-ins. It could if none had been seated.

**A move that passes the majority straight on** kept the old rule until its round ended, so the zone that now had three voters waited only for itself. An unforced `host remove` plans one: with the witnesses in a third site, it replaces east's three hosts by one in west and two in a new zone.
On real processes the command was killed once the first voter had been seated, west was cut off from the other data hosts, confirmed 20 writes, and was destroyed. Four runs lost 4 to 15 of them, and four with the fix lost none.
The group now waits for both zones throughout such a move. That costs nothing, since either zone's loss would stop it anyway. A move that takes the majority away from the witnesses' zone had the same hole, and now has the rule from its start.
To go by the roster's seat was not chosen: what a far voter has stored never falls within a term, so the entries in flight at the change would have counted for the wrong zone.

**A leader that had not read of the move** lacked the rule. On real processes, west's two hosts could not take the new file, since their `lock.bundle` was held. One of their voters led, west was cut off from the other data hosts, and it confirmed all of 100 writes of 200 KB.
A move always gives its voter a new address. So a leader now takes a voter or a learner at an address that its file does not list for a move, and one on an unknown host for a move to any zone. The same run then confirms one write, which the witnesses' tails hold.
Learners count so that the rule is in force before the seat changes. The cost is that a process started by hand at such an address has the same effect. Heirs and the stand-ins of `site lose` are listed, and do not. That cost [was a bug of its own](voters-at-unknown-hosts-let-one-crash-stop-a-group.md).
To have the moved voter tell the leader was not chosen: what a far voter has stored never falls, so the leader could have counted the wrong zone before it heard.

**Tests.** `TestAGroupWaitsForAFarVoterBeforeAZoneGetsItsThird`, `TestARunningVoterLearnsThatAMoveHasBegun`, `TestALeaderThatHasNotReadOfAMoveWaitsForAFarVoter`, `TestAMoveThatPassesTheMajorityOnWaitsForBothZones` and `sim.TestASiteThatAMoveHasGivenTheMajorityWaitsForTheOther`.
