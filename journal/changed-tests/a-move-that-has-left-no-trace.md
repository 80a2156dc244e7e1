# A move that has left no trace

**Seed 93103187 of `sim.TestRandomMoves` failed, and the referee was wrong about that run.** `two-owners` required that no epoch ever fall, though [a move that nothing remembers](../../docs/internals/moves.md#special-cases) is documented to be undone.
The script avoids that case by destroying only one group once a folder is astray. But the other group's adversary had rolled that one back too. The referee would have excused this at that group's next roll call, which had not yet come.

The referee now forgets an epoch of a hash slot when a `recover` is planned, and only if all of these hold:
- A folder has been lost or copied.
- The group that served the epoch is not the one being recovered. It was heard, has no leader, and has three or more unsound slots.
- Neither the folder nor any map, parcel or deed that the plan was given has that epoch or a later one. The referee reads these itself, without the production merge.

The epochs before it still count, and so does that one if it is served again. So a real second owner still fails the run, which [the test of the open bug](../bugs/a-group-heard-on-the-wrong-disks-is-a-second-owner.md) relies on.
`TestAMoveThatHasLeftNoTraceEndsWithOneOwner` fails without the change.

A second reader finds it weaker only in that case, and otherwise the same: until an epoch is forgotten, the new comparison equals the old. Of 87 scenarios with several groups, only the two new ones forget an epoch, and none of 300 seeds of `TestRandomMoves` did.
It is a little wider than it need be. It forgets when the plan is made, though the founding may never follow, and also for hash slots that the recovered group never had.
