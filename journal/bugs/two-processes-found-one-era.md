# Two processes found one era, and a saved write is lost

**Found by** the outside review of `6876a3c`.

**How it showed.** All five voters restarted on their own disks, two at each other's IP address, and one link broke during the roll call. Two slots founded the era, each from its own
wall clock, so the replicas gave out different fences. An update that the leader had acknowledged was refused by the others when they applied it, and was gone after a change of leader.
A voter and its copy could do the same, if they had promised one term to two ballots.

**Cause.** With no link to a boot key, a message also goes to whoever has that process's name. `BeginEra` did not say whom it was for, and any promiser of its term obeyed it.

**Fix.** `BeginEra` names the founder's boot key. A promiser obeys only if it is named, and if the five that it would seat are the ballot that it promised.

Every other message was read for the same flaw:

| message | why a stray or a repeat does no harm |
|---|---|
| `Raft`, `Hello`, `Challenge`, `Alive`, and `Chunk` to a member | the gate compares the receiver's incarnation |
| `Prepare`, `Ruling`, `Rejected` | each names a boot key or an incarnation |
| `Survey`, `Recheck`, `Answer` | the questions change nothing, and answers are matched by nonce and boot key |
| `Claim`, `PromiseNotice`, `RosterRequest`, `RosterReply`, `ShutdownNotice`, `Fork`, `Rollback` | they are statements about the sender or an era, and are true whoever hears them |
| `Chunk` to a promiser, and `Receipt` | **they had the flaw, but by reading it cost only time.** A promiser acknowledged chunks of another's founding, which the founder then did not send again. It now ignores those of other slots, and a receipt counts only from the transfer's receiver |

**Cost.** One more field in a message, which older builds ignore. An older coordinator names nobody, and an older promiser obeys regardless, so the first case stays possible until all five voters are upgraded.

**Tests.** `TestAPromiserOfAnotherSlotDoesNotFoundTheEraToo` and `TestAPromiserOfAnotherBallotDoesNotFoundTheEraToo`. Stray messages are now a fault of every random run,
and the main one of `TestRandomRollCallsWithStrayMessages`. The model of the roll call has a stray order as a step, and fails if a promiser obeys it.

**A second reader** reran the case that first showed it and 1,500 more random seeds, and read the fix for twins. None was found.
