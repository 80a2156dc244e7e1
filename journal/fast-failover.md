# Replacing a frozen leader
<!-- topic: failovers and restarts -->

The adaptive wait and the promise of a message every 36 ms that this entry describes were later [replaced by a constant](timers.md).

## The problem

A leader that froze cost its group about 500 ms, and the aim was 100 to 200 ms.

## Two designs

| design | commit |
|---|---|
| shorter timers for everyone: heartbeat 20 ms, election 70, lag 24, stagger 15 | dbf16a7, removed |
| **a short wait only for a busy leader, which adapts to the silences seen** | 93acc22 |

They ran alternately, three times each, on a 32-core AMD EPYC virtual machine, through the Go client with TLS:

    go run ./tools/measure --secure gap stop --rate 2125 --trials 2 --duration 26s --sessions 5000
    go run ./tools/measure --secure --fleet 20 load --rate 400 --duration 6s --sessions 200

| | shorter timers | busy leaders only |
|---|---|---|
| gap when the leader freezes, ms | 116, 89, 86, 85, 121, 87 | 83, 82, 88, 84, 88, 83 |
| cores for 20 groups at a light load | 1.38, 1.29, 1.49 | 1.05, 1.06, 1.21 |

The second is as quick, cheaper, and leaves the timers of roll calls alone, which the first shortens as a side effect. Its worst case is better because the
leader gives the first turns to the two followers that have the longest logs. With a fixed order of preference, a follower that cannot win may go first.

**The price** is that the wait doubles after such an election, and takes ten seconds to halve. Three freezes of one group a few seconds apart gave gaps of about
85, 160 and 290 ms. That is deliberate: a group whose leaders keep stalling is on machines where another election will not help.

On a starved machine that was not enough: see [starved-leaders.md](starved-leaders.md).

## What went wrong on the way

- **The promise of a message every 36 ms looked needless**, since a mutant without it held no election. 9782f83 removed it. But then every pause in the load
  showed the followers a silence of a heartbeat or more, they lengthened their wait, and the next real failover took over 100 ms in the simulator. It is back.
- **A client could cause an election.** A transaction with a 16 MiB reply kept a leader on a crowded machine silent for over 70 ms, and the hostile
  fuzzer failed. A leader now stops calling itself busy before it runs a heavy request. Such a client can therefore slow its group's failover to the old 450 ms.
