# Positions that follow a move
<!-- topic: the protocol -->

## The problem

The Go client kept one position for each group, and had it judged on each new connection. An audit did this by hand: back up, write a session,
move its hash slot, restore. The client read the old value with no `ErrLost`, because it had never written to the new owner. Reading the code showed four more cases:

- The target of a move loses its disks and is recovered.
- A group loses a write and is then retired, so nobody is left to ask.
- A hash slot leaves, is lost elsewhere, and comes back empty. Its first group's log still holds the write, and the client's connection to that group never closed.
- The opposite mistake: a write moves to safety, and its first group loses its disks or is formed afresh. The client reported a loss.

All five have one cause. The client asked whether a *group's log* has an entry, and what matters is whether a *hash slot's contents* include it.
The client may have been idle throughout, so only the present owner can be expected to answer.

## The options

The first three were argued and not built.

| option | why not |
|---|---|
| On a redirect, the client takes the new owner's position as its own | An idle client gets its first redirect after the loss. That is the audit's case |
| The client asks the old owner too, and the new one says since which epoch it has lost nothing | The old owner may be retired, and there may have been owners between that the client never heard of |
| A position is the store's counter, and each hash slot carries the ranges of it that foundings skipped | It is compact, but is right only if the founders' wall clocks agree. The existing check needs no clock |
| **Each hash slot carries the parts of logs that it includes** | chosen |

A *lineage* (`keyspace/lineage.go`) has a span for each era of each group that has served the hash slot. The sender of a parcel adds its own log's eras, from the
entry at which the hash slot arrived. Two stays in one era merge, so moves to and fro add nothing. A loss needs no record: a hash slot that is emptied simply has no lineage.

## What it costs

The client keeps a pointer for each hash slot. An ordinary call loads it, and an acknowledged write replaces it. The writes of one entry share what it points to.

Judging every hash slot on every new connection would have put up to 16,384 questions into a failover. So a connection is told its *continuity*, and only a write from another continuity is
judged. A failover now asks nothing, where it used to ask once. After a roll call the client asks about all the hash slots that it has written in that group, 256 at a time, and after a move about each one when it is next used.

The hash slot that comes back empty is the one loss that needs no new era. The store counts such returns, and the count is part of the continuity. Ending the continuity at every install
would have been simpler, but then each order of a resize would reset every client's connection.

Two replies for one hash slot can race, on the connections to its old and new owner. The client cannot order their positions, so it keeps both and has both judged.

## Later: a loss is reported when it is returned

An outside trial restored three groups and called `TakeOver`. It returned one loss, and reads of the other two groups gave old values with no error. The client counted a loss
as reported when a *command* failed with it, and a method with many commands returns one error. This was the second such bug: the first was fixed by preferring `ErrLost` to other errors, which cannot help with two.

| option | why not |
|---|---|
| Join all the losses into one error | An application that acts on the first match still misses the rest, and one forgotten `return` hides them all, as happened when a context ended |
| Each method gives back the losses that it drops | Every path that drops an error must remember to |
| **A method's steps fail with a loss but leave it pending. Only its return ends that** | chosen: dropping an error can now only repeat a report |

Pending losses are kept by hash slot and not by group, so the code that passed them from group to group in a move is gone. A loss names all the hash slots of its group, and not
only those that this client wrote, because what it has read from the others is as doubtful. The price is that after a restore of 400 groups `TakeOver` can fail 400 times. All but the first return without sending anything.
