# A disk never carries a vote
<!-- topic: the protocol -->

## The problem

A voter that restarts on its own disk and one that starts on a copy of it see the same bytes. etcd keeps its
member id in those bytes, so a copy *is* the member. Before any of this was built, one attack made etcd 3.7 lose
or fork an acknowledged write in 9 runs of 9: copy C; stop D and E; write on A, B and C; kill A and B; restart C
from the copy; bring back D and E. It is now one of the end-to-end tests.

## Options

| option | why not |
|---|---|
| a file lock, an inode or a host name | a copy on another machine has its own; a restored volume has the same |
| a directory id in a file (Kafka's KIP-853) | catches an empty disk, and is copied with a full one |
| a counter in an outside store, or a hardware counter | a controller on the restart path, which promise 4 forbids |
| resume the Raft id if a quorum says that nobody else has | an old copy still forgets votes and acknowledgements, and Raft's proof forbids that |
| **a new Raft id for every start, seated by a quorum** | chosen |

With the last, Raft runs in the one setting where its proof needs no disk: no member ever restarts. The price is
three configuration entries and a copy of the state for each restart, and that a majority cannot simply restart
(see [roll-call.md](roll-call.md)). Two throwaway prototypes, a simulator on the real Raft library and an
exhaustive model, attacked the idea first. With roll calls off, unlimited copies broke nothing in 24,000 seeds;
reusing the Raft id broke at seed 2.

## What the prototypes found wrong with the first draft

- **One boot key, two Raft nodes.** A process that had given up a node took a repeated "admitted" and started the
  same id again. Now `becomeClaimant` is the only way back, and it makes a new key.
- **Raft ignores `To`.** A heartbeat meant for the predecessor panicked its heir. The gate checks the receiver too.
- **An abandoned learner is never told,** because learners never speak first. A node without a leader sends a
  hello, and the gate judges the sender before the receiver.
- **"Older generations are refused"** would have refused the incumbent as soon as it had a learner. The gate asks
  the roster, not a comparison.

## Decided while building

- **The Raft id leaves out the era.** An era after `recover` is a count of milliseconds, 41 bits. Each era is a Raft
  instance of its own and every message names it, so the id is just generation and slot.
- **Votes are not written down.** Nobody resumes an id, so nobody could read them. The term is, since a roll call needs it.
- **Raft's election timers are not used.** They need a tick on every follower, which 2,000 idle processes cannot
  afford, and they draw from `crypto/rand`, which the prototype had to replace to replay a seed, one run to a
  process. Followers keep deadlines and call `Campaign` and `ForgetLeader`; only leaders tick.
- **Rare disk steps are calls, not effects.** Writing a seal or a promise must not be overtaken by anything. As
  effects, each would need a state of its own in which every message is deferred. The voter calls storage
  directly instead, and the simulator injects its faults beneath that. The cost: a slow disk blocks the voter for those steps,
  so whoever waits on one must allow for it (see [handoff.md](handoff.md) and [roll-call.md](roll-call.md)).
- **Control messages are JSON.** They are rare, and new fields need no new version. Only Raft's messages and
  snapshot data, which are nearly all the bytes, are binary.

The gate costs 16 ns a message (`go test ./internal/protocol/roster -bench Gate`, Xeon at 2.3 GHz).
