# Restarts, calls of two steps, and the window for IDs

Unless said otherwise, figures are from a 32-vCPU Xeon virtual machine that had other work too.

## A restart at 90,000 a second

The target is ready in 2 s, and `47451f2` took 2.4 to 4.1. A build with extra log lines showed where a follower's time went
(`go run ./tools/measure ready --rate 90000 --age 125s`; the first column had an age of 100 s). Seconds, for two and three restarts:

| step | before | no rests on a quick disk | and cheaper loading |
|---|--:|--:|--:|
| scan the directory, twice | 0.20, 0.22 | 0.19, 0.24, 0.23 | 0.28, 0.27, 0.25 |
| load the snapshot and replay the log | 0.58, 0.62 | 0.62, 0.75, 0.79 | 0.62, 0.58, 0.58 |
| write its own copy | 1.13, 1.42 | 0.56, 0.64, 0.58 | 0.77, 0.56, 0.63 |
| catch up | 0.58, 0.70 | 0.43, 0.53, 0.50 | 0.51, 0.46, 0.47 |
| **from start to seated** | 2.50, 2.96 | 1.79, 2.16, 2.10 | 2.16, 1.87, 1.92 |

- **Half of the copy was rest.** The writer slept for as long as each 256 KiB step had taken, to leave the disk to its neighbours. A step of under 1.5 ms
  cannot have delayed them by more, so it now earns no rest. On a crowded disk steps are slower, and the rests return by themselves.
- **Three tenths of the loading was page faults,** and over two fifths of that was second faults. A fresh page that is read before it is written is first mapped to
  the kernel's page of zeros, and then copied, with a flush of every processor's TLB. Go's check for a nil pointer is such a read.
- Whatever is saved early is saved again in catching up, since less has been written meanwhile.

**The target is still missed.** At 3d2710f, on an otherwise idle 32-vCPU EPYC, a follower was ready after 7.9, 2.6 and 3.7 s, and the leader after 2.6, 2.4 and 2.7.

Not built: keeping the old reply segments by hard link, which would save most of the copy, because a process must never depend on bytes that another may
reuse. Nor a larger catch-up budget, which the leader's clients would pay for.

## Voters that return together

`go run ./tools/measure --secure --fleet 10 together` gives each slot two cores, kills the twenty voters of two slots, and starts them again four seconds later.
In one run they were ready in 2.4 s. Write p99 was 9.2 ms before, 21.8 while they were down (four groups lost their leader), 14.0 while they returned, and 10.8 after.
So voters that return to machines of their own were left alone. This does not cover voters that start on a machine where others are leading.

## Calls of two steps

A create with aliases reserves them and then writes; a look-up resolves the alias and then reads. On several machines their p99 was 27 and 23 ms, where one
step has about 12. No tuning can put two such steps under 15 ms, so the options were ways to take only one.

| option | |
|---|---|
| begin a round at once for a first step | The leader does not even read its clients between rounds, and at the usual mix this would add, by estimate, half as many rounds again. Not built |
| resolve the alias from the leader's memory, with no round | Safe, since the second step checks. But it still waits to be read, and behind the connection's earlier replies. Not built |
| reserve and write at the same time | The session would be visible before the create could fail, so it needs [intents](aliases.md#the-options). Not built |
| **guess the key** from this client's earlier calls, and resolve meanwhile | No two sessions carry one alias, so finding it there settles the matter. A wrong guess costs one more read and no time |
| **`Client.Reserve`**, for an application that knows its aliases before it has the value | The first step still happens, but nobody waits for it |

On loopback, with TLS, in one run of `go run ./tools/measure --secure --fleet 4 aliases --sessions 2000`:

| | p50, ms | p99 |
|---|--:|--:|
| create with three aliases | 7.6 | 11.0 |
| the same, reserved ahead | 3.1 | 5.5 |
| a client's first look-up of an alias | 7.2 | 9.9 |
| a later one | 3.0 | 5.6 |

**The target is missed for the plain create and the first look-up.** They are unchanged, and none of this was measured on several machines.
A client keeps at most 65,536 guesses, so one that looks up millions of aliases evenly gains little.

## The window for IDs

Replicas must agree on when a reply is forgotten, but each voter reads `fleet.toml` for itself, at its own restart.

| option | |
|---|---|
| each voter uses its own setting | Replicas would differ on whether a repeat takes effect |
| a replicated setting, changed by an entry | It needs a snapshot item, and a rule for when a new leader's value takes over |
| a field in each write | The write's bytes are hashed to detect a reused ID, so a repeat through another leader would be refused |
| **the leader states it at the start of every entry** | About twenty bytes a round, nothing in snapshots, and nothing at all for the default |

So a write is remembered for the window of the voter that took it, which is the voter that the client can ask (`CLIENT IDWINDOW`). The Go client asks
in its greeting, and stops repeating a call in time for the shortest window that the call has met. Replies must leave their queue in order, so
after the window shrinks, new ones are kept until the last old one goes.
