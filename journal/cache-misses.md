# The store touches its memory ahead of time
<!-- topic: sessions and commands -->

[The state machine](sessions.md) looks up a session and a remembered reply for each write, in tables too large for a processor's cache. Figures are from a 32-vCPU Xeon 2.3 GHz virtual machine that was shared with other work, so differences of under 10% mean little.

## Applying commands

At 200,000 commands a second the store was 37% of a leader's loop, nearly all of it waiting for memory: index, then
cell, then record, one op after another. `BenchmarkPeak` has five million replies; three runs, in ns a command:

| | | |
|---|---|---|
| one op at a time | `6536818` | 1,426 / 1,519 / 1,529 |
| **sixteen decoded ahead, and their memory touched a link at a time** | `1f75405` | 1,178 / 1,192 / 1,227 |
| and our own index of replies: a bare array of chains, never rehashed or deleted from | `d7dd925` | 1,161 / 1,183 / 1,185 |

The second row also has a shortcut for one-byte numbers in the decoder. The third was meant to turn several misses in
Go's map into one, but walking chains through the queue cost what the map had. It was removed. Go's maps have grown
1,024 slots at a time since 1.24, so the map never paused either. Longer runs later
showed what it did cost, and a different index replaced it: see [replies.md](replies.md).

## Loading replies

A restart under load spent most of its time adding replies to the index one by one, at a cache miss each. The loader now fills the queue first,
and sorts the slots by shard before it places them. 2.3 million replies, the window at 60,000 operations a second, load in 0.3 s instead of 1.0
(`go test ./internal/store/session -bench LoadReplies`, on a busy 32-vCPU Xeon virtual machine).
