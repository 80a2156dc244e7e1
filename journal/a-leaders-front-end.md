# A leader's front end gave up a fifth of a microsecond
<!-- topic: speed -->

**Chosen:** replies are encoded more cheaply, and a porter is woken as soon as it has results. That saves about 0.2 µs a command and 0.05 to 0.1 ms. **The aim was 1.5 µs, and it is missed.**
A profile-guided build gains 3% and was left out. The sweeper was timed and left alone.

## Where the time goes
This is `perf` on the leader of one group, with 1,125,000 JSON sessions, TLS, two clients and 106,000 commands a second. The data was on tmpfs, and no sweep was under way.
All figures are from four cores of a crowded Xeon virtual machine, where two runs of one build differ by up to a tenth. The least is an estimate, for the same protocol and libraries.

| step | µs a command | least | what it is |
|---|--:|--:|---|
| receiving and decrypting | 0.40 | 0.3 | the kernel, AES, and two copies that `crypto/tls` forces |
| parsing, judging and encoding the op | 1.00 | 0.4 | fifty functions, of which the largest has 0.07 |
| keeping results until their receipt | 0.20 | 0.1 | one copy of the value |
| encoding replies | 0.62 | 0.25 | another copy, a dozen numbers, and aliases' tokens |
| encrypting and sending | 1.02 | 0.85 | AES 0.33, the kernel 0.47, and two more copies |
| waiting, waking and mail between threads | 0.40 | 0.2 | |
| the store, compression, Raft and the log | 3.0 | | |
| all | 6.67 | | |

So the first six rows hold 3.6 µs, and **1.5 is all that they could give.** With sixteen clients the leader takes 8 to 9 µs, since packets are more and bursts are colder.

## Each change alone
Instructions are counted [as before](round-costs.md#counting-instructions).

| change | instructions in `BenchmarkSteadyLoad` | `BenchmarkDescription`, ns |
|---|--:|---|
| before | 10,689 | 306, 290, 289 |
| An `Encoder` has four fields, and numbers are written eight digits at a time | −325 | 167, 173, 167 |
| `Labels.All` builds a label in its call of `yield` | +13 | 153, 173, 165. An earlier series had 158, 168 and 165 for 174, 224 and 184 |
| An integer is not printed again to see that it was canonical | −210 | |

Go keeps a struct of up to four fields in registers. A larger one is written field by field and then copied in wide loads, which wait for those writes. The first two changes remove such stalls.

In a real leader with sixteen clients, old and new in turn, encoding replies took 0.75, 0.76 and 0.81 µs before, and 0.65, 0.59 and 0.62 after. Parsing took 1.41, 1.46 and 1.49, and then 1.46, 1.28 and 1.44.
The whole leader took 8.4, 8.3 and 9.0, and then 8.7, 7.5 and 8.7, so there the gain is within the noise.

## Waking a porter
A porter was woken at the end of the voter's turn, which may first apply or compress a round. That was a mean of 0.2 to 0.7 ms after its first result or guess.
It is now woken by the first, and the list of owed wake-ups is gone. These are medians in µs from the voter's `Done` until the porter takes the burst, in windows of 4 s at 90,000 a second:

| added to each sync | before | after |
|---|---|---|
| 1 ms | 202, 186, 198 | 152, 149, 150 |
| 4 ms | 375, 342, 248; 398, 453, 266 | 287, 256, 245; 231, 244, 182 |

Packets and CPU did not change, and the clients' latency was too noisy to show it.

## What gained nothing
| option | result |
|---|---|
| [`PREFETCHW` for the room in a burst's ops and results](patches/prefetch-for-writing.diff), which another core has read last | Keeping results took 0.19, 0.24 and 0.21 µs against 0.20, 0.22 and 0.22. Adding ops took no less |
| [a header's digits in a loop of their own](patches/header-in-one-loop.diff) | 56 more instructions, and no less time |
| sending to followers before clients, within a turn | Not built: an append waited a mean of 28 µs at most for replies |
| giving answers that have their receipt before applying the next round | Not built: they waited a mean of 34 µs at most |

**What stands in the way** is a flat profile, and `crypto/tls`. It copies each record twice on each way, and its AES uses no wide vectors. A record layer of our own might save 0.4 µs, which is not worth that risk.

## A profile-guided build
[The patch](patches/profile-guided-build.diff) adds `measure train`, which profiles every voter and witness. `go tool pprof -proto` joined 40 s of those into 140 KB.
The two builds ran side by side, each at 50,000 a second, on the load that they were trained on:

| | plain | guided |
|---|---|---|
| the leader, µs a command | 7.73, 7.20, 6.95 | 7.45, 7.09, 6.75 |
| all servers | 19.5, 17.9, 17.6 | 18.9, 17.6, 16.9 |
| a build, seconds of CPU | 264 from nothing | 284, with the plain one cached |

**It gains 3%,** where [an earlier trial](eight-groups.md#what-gained-nothing) found nothing. But `default.pgo` compiles every package a second time, for each set of flags with which anything builds or tests `cmd/muster`, and again for each new profile.
Giving the profile only to releases would cost little, but they would then be compiled differently from what most tests run. So it was left out. Whoever takes it should train a build made with `-trimpath`, or the profile names their folders.

## The sweeper
We feared that [sweeping sooner](bugs/a-large-store-keeps-unused-aliases-for-minutes.md) had cost large stores 12%. It has not. The load leaves about 4,600 aliases unused in a second.

- **A store of 20,000 sessions is swept all the time.** Its leader took 7.6, 6.6 and 7.8 µs, and 6.8, 6.9 and 6.1 with no sweeper. The other servers took 0.3 more. That is 6% of them all.
- **A store of 400,000 was swept for about 45 s, and then not for 50.** Meanwhile listing and checking took 0.2 µs a command, parsing 0.35 more, and the sweeper's own commands 0.1.
- With 1,125,000 sessions the rest is 170 s, by calculation.

Most of that is the three commands that free an alias, which were always due. A short benchmark used to end before them, and now may or may not meet a sweep. [The sweeper's page](sweeper.md#hints-by-the-page) has the ways to send fewer.

## A write that names its owner
With `IFOWNER` and an ID, a write is encoded again for the hash of its arguments. For a value of 1 KiB that hash took 95 to 133 ns in place of 47 to 55, in each voter. The standard load's whole hashing is 0.03 µs a command, so it was left.
