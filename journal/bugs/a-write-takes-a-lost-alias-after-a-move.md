# After a move, a write took a lost session's alias

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A session moved, and its new group lost it. Its client then gave its alias to another key, with no `ErrLost`. With the move after the recovery, such a write got `ErrUnavailable` at once.

**Cause.** A write that takes an alias looked for losses by the client's old map. A look-up checked its map first.

**Fix.** So does the write, in a batch too. One fetch of the map is enough for it, since in a resize the map might never stand still.

**What failed.** At first it asked the alias's group. A tester of the fix (a model) showed that a write which had reserved ahead then failed while that group was down. It now asks its key's group. And a batch's question took room beside its lanes, so with `MaxCalls` at 4 one refusal failed all 300 writes. It now goes in the lane, and a step that many writes share tries again for room.

**Cost.** Once a second, the writes that take aliases wait for one more exchange with their own group. During a resize they also wait for a fetch of the map. That was not measured. The probe of a silent group still takes room beside a batch's lanes.

**Test.** `TestALookupReportsTheLossOfASessionThatHadMoved`, `TestAWriteThatHasReservedAheadGetsItsMapFromItsOwnGroup`, `TestALoneBatchWithAliasesDoesNotOverloadItsClient`.

## A move after the recovery

**Found by** a developer (a model), with a tester's recorder, on real processes.

**How it showed.** A recovery lost a session, and its hash slot then moved to an intact group. Twice in 226 trials, the proxy that had written it gave its alias to another key, and reported nothing.

**Cause.** A write does not wait for its probe of another group, unless `ALIAS.RECOVERED` says that this group has been recovered. It named the hash slot's present group, and gave only the position of its first write. The loss was in the former group.

**Fix.** It asks about one write from each group that has given a position, and names both that group and the present one.

**Cost.** Two more reads for each group that hash slots have come from, until the probe has ended. A probe now looks at all its group's hash slots.

**Tests.** `TestAWriteThatHasMovedMayHaveBeenLostInEitherGroup`, and `TestAWriteReportsTheLossOfASessionWhoseHashSlotHasSinceMoved`, which without the fix fails when the write wins its race with the probe.

**A false lead.** In the same scenario Go clients got `ErrLost` though their session had survived. That was 48 of the 208 whose write had also reserved an alias and a lookup, or fenced an owner, and none of the 132 others. Those are writes to other groups, so the error is right for a loss there.

## Two moves

**Found by** a developer (a model), by reading, and later shown on real processes.

**How it showed.** A hash slot moved to a group that lost it, and then on to a third group, or back. With that last group down, its idle client gave the lost session's alias to another key, and reported nothing.

**Cause.** The client asked about the group that gave the position, and the present one. It cannot know which others have had the hash slot.

**Fix.** While a group's anchor is not the one under which its writes were last judged, the client also asks whether any group at all has been recovered. If so, it waits for the probe.
That makes more calls wait for a probe during a resize. So one that a move has overtaken is now made again with a new map, where it gave `ErrUnavailable`.

| option | why not |
|---|---|
| Ask about each group of the map | It takes a read for each group, and misses one that was added and retired meanwhile |
| Have the voter widen the question if the two groups differ | It misses a hash slot that has come back |
| Wait for the probe after every move | A fleet that has never lost a write would fail these writes while an unrelated group is down |

**Cost.** One more read until the probe has ended. In a fleet that has ever had a lossy recovery, a client's first write or failed look-up of an alias after a move waits for the groups that took part, if it has written to them.
A voter of release 7 answers that question with 0, so the fix works once the alias's group is upgraded.

**Test.** `TestAWriteReportsALossInAGroupThatItsHashSlotOnlyPassedThrough`.

## There and back

**Found by** a tester (a model) of the last fix, through the proxy, in six runs of nine.

**How it showed.** A hash slot moved to a group that lost it, and then came back. An idle proxy gave the lost session's alias to another key, and only its next call reported the loss.

**Cause.** The probe went on the client's old connection, whose continuity the returning parcel had ended. The voter closes such a connection before any other answer, but it answered `SESSION.POSITION`, and any answer passes a probe.

**Fix.** It closes the connection in place of that verdict too. The client then connects again, and has its writes judged. A voter of release 7 still answers.

**Test.** `frontend.TestAConnectionGetsNoVerdictFromALaterContinuity`.

**That fix at first deadlocked busy leaders.** A further tester (a model) saw several hang in one storm. The verdict's callback runs on the voter's thread, and asked the porter's `Config` for the continuity, which takes the voter's lock.
The front end's tests have a lock that does nothing, so they passed. It now asks the voter's own `Config`, and `frontend.TestTheVotersThreadBeginsNoVisitForAPortersVerdict` fails without that.
