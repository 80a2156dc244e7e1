# Crowds: handshakes go to callers who will still be there
<!-- topic: overload and abuse -->

## The problem
When 5,000 TLS clients connected at once, each with a timeout of 500 ms, a few hundred got in and the rest never did. Three things fed each other.

- Handshakes computed in order of arrival. Once the queue is longer than the timeout, the oldest caller who is still there is always about to give up. The check for a hang-up only led straight to that caller.
- A handshake queued again after each read and write, behind every newcomer, so it waited three times.
- Each wasted handshake kept [its token](floods.md) for 41 s, and a caller who left before we had computed anything returned its token at only 500 a second. The honest crowd was then turned away as a flood.

## Options
| option | verdict |
|---|---|
| Reset a hello that is older than some age | Not built. It needs a guess at the caller's timeout, and resets patient clients that never retry. If the age is learned from hang-ups, a flooder can teach it |
| A kernel backlog that is always short | Not taken. A patient burst would lose SYNs, and a flood would fill the queue |
| **A backlog of 256, while callers give up at a full port** | Chosen later (`loop/backlog.go`). A dropped SYN costs neither end a hello |
| Several handshakes at once | Not built. It does nothing for a short CPU, and takes threads from the loop |
| **A handshake that has begun goes first, and then the newest** | Chosen (`loop/turnstile.go`). It needs no estimate, and resets nobody |

The 1,024 pending connections are the oldest callers who are still there, so the newest of them has as much time left as 1,024 arrivals take: 100 ms or more. Those that hang up are swept out, or dropped straight after `accept`, and their tokens come back at once.
Each login also frees the token of one wasted handshake. So a flooder gains one handshake for each honest login, and no more.

## Each step
`go run ./tools/measure --secure crowd 5000 --sessions 3000 --ballast 0`, once each, with the crowd, the load and all ten servers on six cores of a busy machine:

| | got in within 15 s |
|---|--:|
| before | 257 |
| the order, and the sweep | 1,310 |
| and both rules for tokens | 5,000, in 10.8 s |

The first guess was that the order would be enough. But a crowd that is itself short of CPU abandons handshakes however promptly they are answered, and many of its connections close before they have sent a hello.

That failed again when the leader had half a core, and the crowd was short of CPU too. The leader could not drop 4,096 callers in 500 ms, so it met each one too late. With `--cores 4` and `--share 2`:

| | got in within 15 s |
|---|--:|
| as above | 330, 780 |
| and no TLS state before a caller's first turn | 261, 4,222, 506 |
| and `somaxconn` of 512; of 128 | all, in 11.2 s; 13.4 s |
| and the backlog that shortens itself | all, in 8.8 and 9.7 s |

Hardly any handshake was wasted with a short backlog. We had first rejected it on one noisy run, in which 3,547 got in against 5,000.

## Beside 939c3e24
On a 32-vCPU EPYC, three fleets ran side by side on ten cores each, with `--cores 6`, old and new in turn. This was before the backlog could shorten. The host took much of the CPU away in the second and third turns.

| the leader has | 939c3e24: got in | new: got in | the others' write p99 in the first turn, ms: old; new |
|---|---|---|---|
| four cores, shared | 256, 40, 84 | all in 4.0 s; 220; all in 6.1 s | 9; 18 |
| one core | 256, 236, 40 | all in 6.6 s; 441; all in 12.5 s | 22; 76 |
| a third of one | 169, 195, 8 | all in 11.3 s; 209; 764 | 49; 96 |

Three of the six new runs on a short CPU had an election, and one of the old.

The final code (d92b98dd) ran the same way an hour later, on a quieter host. All 5,000 got in each time, and no connected client's call failed.

| the leader has | the last got in after, s | the others' write p99 in those 15 s, ms | before | elections |
|---|---|---|---|---|
| four cores, shared | 4.5, 4.1, 4.0 | 30, 18, 16 | 7 to 9 | 0, 0, 0 |
| one core | 6.6, 6.0, 6.4 | 83, 66, 58 | 8 to 9 | 1, 0, 0 |
| a third of one | 9.9, 8.1, 8.2 | 16, 11, 10 | 13 to 16 | 1, 1, 1 |

So the aim of no election is missed on a short CPU. Those are probably handovers by a leader that has become slow, but the logs were not read.

## What it costs
Connected clients are slower while a crowd gets in on one core. In one such run the collector marked for 70 ms in each second, which is the likely cause. Pacing the handshakes was not tried.

A caller that connects and hangs up at once is no longer paced. It costs an `accept` and a `close` on one goroutine, which is about what it costs the caller.
