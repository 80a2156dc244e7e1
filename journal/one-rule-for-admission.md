# The budget follows the time that an answer takes with no queue
<!-- topic: overload and abuse -->

## The problem
Calls failed while the cores were idle. The budget of work in flight was 80 ms of work, of which one user had a third. So by Little's law a group fell behind as soon as an answer took 27 ms,
whether for a distance or for a slow spell of its disks. It then judged itself overloaded, and cut the budget further.
It had two more faults. [Its estimate could not rise in an overload](bugs/an-overload-never-ended-if-answers-became-slower.md). And catching up on a slow spell looked like an overload to both the leader and the client.

## The design
1. **The full budget** is the leader's rate times 80 ms and eight answers with no queue, within the same bound on memory as before (`frontend/speed.go`). The first requests of a slow spell have no more ahead of them than usual, so their time counts at once.
2. **In an overload, a cut is an experiment** (`unqueued.go`). If half the budget shortens no answer by a quarter, in three intervals, no queue caused the delay, and that is the new estimate. If it is over 10 ms, such cuts are repeated every four seconds, in case it has fallen.
   This replaced the estimate of the leader's own syncs, which knew nothing of followers or witnesses, and a floor that no measurement could pass.
3. **A leader counts what it owes** (`arrears.go`): the input by which it has fallen short of its usual rate. While that explains its queue, it is not overloaded. It may owe a second and a half, for six seconds.
4. **Large rounds are spread over the time that an answer takes** (`pace.go`). The limit of four did not cap the rate, since each may hold 1 MiB. But the four began within 7 ms, and everything else then waited for them, and made one round that was too large for a witness's tail.
5. **The client lowers its bound** after half a second only if calls are being refused, and otherwise after six (`client/admission.go`). A backlog of 150 ms at the carrier's rate used to be enough to fail calls.

The usual times in `client/backlog.go` and `flow/spare.go` were suspected of the same fault. Each is renewed after a step in delay, and had a test of that, so they are unchanged.

## Numbers
All are single runs on five cores of a crowded machine, which held the voters, the witnesses and the generator, with the data in memory. Times are write p50/p99 in ms.

**20 ms between zones,** with 110,000 JSON commands a second for 8 or 10 s (`measure --apart 20ms load`):

| | answered a second | times | failed |
|---|--:|---|--:|
| before | 91,950 | 70/5,014 | 94,764 |
| changes 1 to 3, in an early form | 108,371; 102,898 | 109/590; 106/5,014 | 7,511; 34,424 |
| and sixteen large rounds in place of four; not kept | 110,051 | 49/192 | 0, with 19,646 retries |
| and change 4 in its place | 109,909 | 35/208 | 0, with no retry |
| **all five** | 110,107 | 38/80 | 0 |

Both trials of rounds are in [a patch](patches/spread-rounds-trials.diff). Change 4 was not timed without the first three, nor change 5 alone.

**Slow spells.** One group had 106,000 a second from two clients for 16 s. For one second in eight, [every sync was longer](patches/slow-spells.diff).

| by | before | all five |
|---|---|---|
| 15 ms | 33,637 failed | none failed; 6.5/64, and back under 20 within two seconds |
| 40 ms | 123,341 failed | none failed; 26/1,147. Tests shared the cores, and there were two elections |

At 40 ms an answer takes about 160, and two connections may have only 8,192 calls in flight. So that spell does leave a backlog.

**Twice the capacity.** With all the voters on one core, a ramp reached 96,600 answers a second. Offered 240,000 for 6 s they answered 93,600, or 97% of that (before: 95,200 and 97,400).
Back at 60,000, 1,032 calls failed in the first 3 s, and none after (before: 1,398, and none).

**The storm** (`events.sh storm`, at eight times 8,000 and not thirteen). This is the median of the emergency writes' p99 in each second but the first, for each run. No emergency call failed.

| | ms | in the first second | answers a second |
|---|---|---|---|
| before | 45, 41, 39, 51, 43 | 106, 98, 106, 111, 229 | 19,200 to 24,400 |
| in the end | **86**, 43, 41, 37, 43 | 90, 102, 82, 78, 70 | 22,400 and 23,600, in the first two |

The slow run was not traced. `burst`, at half its rates, failed 22 to 45,863 calls in three runs, against 16 to 24,997 before, so it showed only the machine's noise.

## What failed
| what we saw | cause | change |
|---|---|---|
| In a storm the budget went to its greatest, and emergency calls took 80 to 110 ms | One interval with half as much in flight and no quicker answers came by chance | The budget itself must have halved, for three intervals |
| On a busy machine they took 74 to 94 ms | The mean time of a light load is mostly the wait for the next round, which a storm does not have | The estimate follows each interval's quickest answer |
| A group near its limit was then cut to answers of 24 ms, where it needed 40. The runs were too noisy to show what that cost | Small rounds cost more for each command. The old floor had prevented that | It keeps up to three times its usual queue, in both weight and time. A step in delay passes the second limit, so the experiment still takes place |
| On a fake clock, a small excess raised the budget to its greatest | Requests counted as unqueued if they had under an eighth of the budget ahead of them, and they raised that budget | They count only with about the usual weight ahead |
| There, a slow spell looked calm for 300 ms | A lack of room was noted only when a connection was read, and none was read | One that is still waiting counts too |

## Not built
- **Adding up syncs and round trips.** Under load each includes the queue, and the witness's disk cannot be seen at all.
- **The loop's idle time.** It cannot tell a distance from followers that are saturated.
- **Taking any fall in the rate for a longer delay.** Refusals lower the rate too, so a storm would raise its own budget.

## Left open
- One user has at most 53 MiB in flight, and one Go connection 4,096 calls. That carries 106,000 a second only while answers take under about 100 ms.
- None of this has been run on separate machines.
