# Drills: checking the promises on real processes
<!-- topic: finding what is wrong -->

The simulator cannot see the event loop, TLS, signals or a real file system, and a carrier will not take its word. `muster drill` is the check from
outside. [docs/evidence/drills.md](../docs/evidence/drills.md) says what it does; this says why, and what it found. All runs were on a 32-vCPU Xeon 2.3 GHz virtual
machine, ext4 on a virtio disk, shared with other work that at times used all of it.

## Decisions
Each of these was settled by argument, and only the choice was built.

**Record beneath the stock client.** go-redis resends a write whose reply was lost, so a `TRYAGAIN` that it hands back may follow a sending that was
applied. Recording above it would make every error "unknown", and could never test that a refusal means no. A hook on each of its per-node clients
sees every sending, with its address.

**No unconditional writes.** A blind write hides the loss of the one before it, so a final read would vouch only for the last. With `IFVERSION` on all,
each saved write is witnessed by the next, and loss is found without a search. It also keeps the model deterministic: after a write in doubt
the version is merely "greater, and known to no client".

**Short histories.** Porcupine's memory grows with the square of a key's operations. Three sessions a group are hot at a time, and each is retired after
200 uses. No search has timed out.

**When was a superseded process ready?** "Two were ready at once" is unsound: the older may have been confirmed first and answered late, which a
SIGSTOP makes routine. What is promised is a quorum round that begins after the request arrives. So the rule is *asked after the successor answered*. It needs
to know who said yes. Reading `/v1/status` before and after leaves a gap in just the case that matters, a process that wakes and
is fenced at once, so a 200 now names its incarnation in headers. That trusts the voter about itself, so scripts also record *bans*: this address is a copy, and must not serve.

**Partitions without root.** A TCP proxy cannot stand in for a network here: a roll call probes the address that a voter bound, and tells silence
from refusal. Rules on loopback cannot tell which process sent a packet. So each host is a network namespace inside a user namespace, and a cut
is a `blackhole` rule on the router between them. Checked by running it as `nobody`.

**A step that fails ends the script**, as in a test, so that a scene reads as a list of what happens. The same harness, `internal/lab/rig`, runs `test/`. It is
written by hand because it is little more than `os/exec`, signals and `/proc`; the checker, the client and the pictures of illegal histories are libraries'.

## The first drills passed, and partly for no reason
All five passed at once, with short faults. The report's traffic chart then showed that in the scene that matters most, where an old copy tries to
outvote two that hold a write, *no write had been saved*: after the scene before, go-redis had not yet found the leader. Fixed sleeps had made the test empty. Scenes now
wait until the load has had writes saved (8db9e77). Look at the picture.

## Can they fail?
Seven one-line breakages of a41d91f, built with `go build -overlay`, against drills with `--rate 500 --linger 1s --pause 2s --sessions 500`:

| breakage | drill | verdict |
|---|---|---|
| readiness without a round | `pause`, `network` | broken: 3; 3 and 5 |
| a read without a round | `network` | broken: 5 |
| the same | `pause` | **not caught** |
| forgotten `ID`s | `pause` | broken: 2 |
| `TRYAGAIN` for a write that was proposed | `pause` | broken: 2 |
| no new seal when a copy claims | `disks` | broken: 3 and 4 |
| silence counts as death | `majority` | broken: 5 |
| the worst log wins a roll call | `majority` | broken: 1 and 2 |

I had expected `pause` to catch the stale read. My reading is that the woken leader's reads queue behind its stuck writes, and it is fenced first. In `network` it was a ban
that caught it, not Porcupine: a history alone would have passed. The checker's own tests are in `internal/lab/drill/check`.

## What they found
No lost write, wrong answer or second voter. Three faults of liveness or clarity, each in [bugs.md](bugs/README.md): a rebuilt voter that was ready a few syncs
too soon, a client without TLS that was never told why, and this one.

**Roll calls never finished on slow disks.** Four runs of storms and the `pause` and `majority` drills, all at a41d91f or just before, ran beside a fleet of 2,000 that had swamped the disk.
All six failed: 90 s went by and the voters were not back. (Promises 2 and 3 held, and 1 was unknown, as nothing could be read back.) It would have been easy to blame the machine. The logs showed syncs of
seconds, and a protocol that could not have finished at that speed however long it ran. With every sync delayed by `strace`, as in `TestARollCallSucceedsOnSlowDisks`, the whole test took:

| a sync takes | before | waits grow with the sync time | and others hear of a call before the caller promises |
|---|---|---|---|
| 250 ms | 45 s | 29 s | 20 s |
| 600 ms | not ready in 180 s | 139 s | 30 s |
| 1.5 s | not ready in 180 s | 74 s | 56 s |

One run each; the first two columns began while the disk was still recovering. The 139 s went on 31 elections, as each leader stepped aside for a disk
as slow as its own, which has since been mended too ([scale-one-machine.md](runs/scale-one-machine.md)). Longer fixed timeouts would have slowed every ordinary restart, and doubling
on failure was there already: it learns slowly, and each failure costs every process five more syncs. Measuring the disk costs nothing when it is fast. My first
try at sending before promising did nothing, since the message to self was still handled in the same turn; the log's timestamps showed it.

## Other runs
| commit | run | faults | operations | verdict |
|---|---|---|---|---|
| just after 276eec5 | `pause`; `majority` | 10; 34 | 642,911; 40,986 | held |
| just after 276eec5 | `random --only storm --for 10m --groups 1 --rate 500 --linger 500ms`, seeds 2, 3, 4 | 2,656 | 247,518 | held |
| just after 276eec5 | the same, seed 1 | | | unknown after 32 s: the rig could not delete a directory in which a voter was making a file |
| 4fd936f | the same, seed 1, with the rig mended | 697 | 88,278 | held |
| 4fd936f | `disks --seed 2 --rate 600 --value-bytes 65536 --linger 5s`, so that logs grow fast | 27 | 29,296 | held |
| d6c8b64 | `drain`; `disks`; `majority`; `network`, with seed 2 | 2; 27; 34; 10 | 34,569; 65,531; 85,348; 44,699 | held |

## 300 voters out of 2,000
`muster drill drain --groups 400 --clients 1 --seed 1`, with other work on about half of the cores throughout:

| commit | rate | five ready voters everywhere, after each wave | verdict |
|---|---|---|---|
| b595155 | 2,000 | | none: stopped by hand in the first wave, as the load average passed 2,000 |
| a2870cf | 300 | 41 s; 62 s | held |
| 5ecc59b | 300 | 97 s; | none: stopped in the second wave, after 30 s with over 1,000 runnable threads |

After the first I lowered the rate, and tied the probes' pace to it: a group with any traffic at all sends heartbeats six times as often, so 400 of them fill this machine before
any fault. Before the wave a write took 2 ms; during it, seconds, in every group. A profile of the third run showed no one culprit. Routing
rumours were a seventh of the fleet's samples, and the scheduler a fifth. Nothing collapsed, but these times say more about 32 crowded cores than about a fleet.

## Left as it is
- A leader greets every address that it has known, every ten seconds, so that an older era is fenced. If another group's voter has since got that address, both log a
  rejected peer each time: 4,079 lines in one drain of 2,000, where the rig reuses ports. It is harmless, and misleading. The cost is bounded: at most 32
  remembered addresses. The time is not, on purpose. A partition may heal after any delay, and a refused connection may be a firewall's,
  so forgetting an address for its age or its refusals could leave an older era serving unfenced.
- go-redis with its default timeouts is slow to give up on a frozen leader: it stretched a test with 4 s of watching to 26 s. Set `ReadTimeout`.
