# Handing a slot over
<!-- topic: the protocol -->

## The problem

Every start is a membership change, so membership changes are the common case: a drain makes 300 at once. Two
processes of one slot must never both count, and a handoff must not leave a group weaker than it found it.

## Joint consensus, or retire and then seat

The first draft swapped the old id for the new in one joint configuration. The prototype built both.

| | joint | retire, then seat |
|---|--:|--:|
| entries | 4 | 3 |
| runs that ended leaderless with three seated incarnations alive (roll calls off) | 714 of 12,000 | 10 of 12,000 |
| a configuration can hold two ids of one slot | yes | never |

In the joint configuration the new voter is useless, since the outgoing half needs three *other* slots. Four voters
need three, as five do, so removing first costs nothing provided that only one slot is vacant at a time.

## What the prototypes found wrong with the first draft

- **Retire could remove the third live voter.** With D and E down, C's own acknowledgement committed its
  retirement, and seat never could. Retire now waits for three voters of other slots that have stored the admit
  entry *and* still answer. "Still answer" alone failed 3 runs of 50.
- **An empty disk stopped being empty** once its claimant had written a seal and crashed: it looked superseded for
  ever. Storage is now marked when a voter is seated, and is empty without the mark.
- **Two processes in one directory deleted each other's files.** Each Raft node now has its own subdirectory, and
  deletes only what it listed before making it.
- **Raft drops a configuration change without a word** while another is pending. The leader derives the next step
  from the applied roster and repeats it until it shows; every change is conditional on the seat's version.

## Decided while building

- **A copy is told "refused" only after the reseal commits.** Refusing on the incumbent's answer is one round
  sooner, but if the incumbent died in that round, a copy that had been refused would then be seated.
- **The challenge to a copied voter is two steps.** As one, its answer waited for the new seal to be synced, so on a
  saturated disk a live incumbent seemed silent and its copy was seated. Now it first answers from memory.
- **A damaged copy that holds the current seal causes a reseal too.** `cp -r` of a running voter can be
  inconsistent. Without the reseal it would count as merely damaged, and be rebuilt once the original died.
- **Reseal and replace are configuration entries** that change nothing in Raft. Then the roster at the end of a log
  can be had from the snapshot's header and those few entries, without loading any sessions, which every survey needs.
- **No wait when the incumbent is provably gone:** the claimant holds its signed shutdown notice, or has bound its address
  and it has fallen silent. (The address alone was enough at first, but a copy in a network of its own can have the
  same one.) That covers SIGTERM and a restart in place. Otherwise 500 ms, or 3 s for empty storage.
- **Snapshots travel as ordinary messages,** four chunks ahead of the receipts, not on a stream of their own. They
  pass the same gate, the simulator loses and reorders them like any other, and a founding uses the same code.
- **Entries are applied before the leader's own sync.** With `AsyncStorageWrites`, Raft holds back committed entries
  until the local disk has them, so one slow disk would stall a group that has four good ones. The voter tells Raft at
  once that they are stored, and holds back only the acknowledgements, its own included. That would be unsafe for a
  node that restarts. None does.
