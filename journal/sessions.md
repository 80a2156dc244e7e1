# A state machine whose replicas agree to the byte
<!-- topic: sessions and commands -->

## The problem

Snapshots must be cut while writes go on, and no entry may cause a pause. And five voters must agree to the byte, though one applied the log from
the start and another loaded a snapshot yesterday. [Where the bytes live](slabs.md) is a decision of its own.

## Rules that keep replicas alike

- **Reads change nothing.** Redis expires a key when it is read. Here only the leader runs reads, so an overdue session
  is hidden from them and removed by the next entry. The same hiding lets an entry remove at most 1,024, so that a
  mass expiry is no pause.
- **A new session takes the lowest free row.** A free list would be faster, but its order is history, which a snapshot
  would have to carry. Rows are also scan cursors, so `SCAN` and take-over survive a failover at no further cost.
- **One counter gives all versions and fences**, so nothing need be kept of a deleted session.

`TestStoreAgreesWithModel` checks a leader against plain maps, and after every step compares its snapshot, byte for byte,
with that of a follower which is now and then replaced by its own snapshot.

## Remembered replies

Every reply that can be remembered is a status and two numbers. With 128 bits of hash for key and `ID`, and 56 for the
arguments, an entry is 48 bytes with no pointers: 3.7 MB at the usual load, 480 MB for ten million. Two different IDs
collide about once in 10^31 writes even then. The hash (XXH3) is not cryptographic: a client that could forge a collision
has the password anyway. (That stopped being true when users got prefixes: see [reply-ids](reply-ids.md).)
