# Where the time goes on separate machines
<!-- topic: speed -->

## The question
Does a leader now [leave a slow machine](slow-machines.md), so that 850,000 commands a second on nine million sessions fail no call on at most 21 servers? And where does the time go?

One machine cannot say. Ours has no idle cores for a leader to move to, and all its voters share one host's stolen time. One group on 14 machines came first, to try the rule alone.

## The answer
**Leaders leave, but the target is missed. With 200 clients every run at 850,000 failed calls: 676 at best, and up to 12%.** With 20 clients one calm run failed none, and the other 7,965, all in its first second.
No answer was wrong. Every run read all nine million keys back, and Muster missed no expiry event.

**The machines mostly waited.** They were half idle, and a leader's loop was busy half the time. A group failed calls once its answers took too long for the budget of work in flight.

Eight groups had 15 servers and six hosts for witnesses, in three zones, and the clients had 20 more machines. All were virtual, with eight cores, and none was picked for its speed. Their hosts stole about 25 to 50 of the 328 cores.
The network is a tunnel in user space, with an idle round trip of 2 ms. The steps are in `tools/scale/carrier.sh`, and the load is the standard one, with JSON and TLS.

## The table
A "machine" is a voter in forming and returning, and a client's otherwise. The *floor* is servers that only answer, on the same machines. Times of writes are p50/p99 in ms, and a failed call counts as 5 s.

| phase | took | the limit | half, 90%, last | why the last were last |
|---|---|---|---|---|
| forming | 1.5 s | 0.05 s: twenty round trips and syncs | 0.9, 1.0, 1.0 s | no tail |
| loading | 69 s | 53 s: the floor | 60, 64, 69 s | their hosts stole 1.5 to 3.1 cores, and the mean was 0.7 |
| 850,000 a second, 20 clients | 19/78 | 5.8/35: the floor | p99 of 74, 84, 100 ms | their hosts stole 1.9 cores |
| the same, 200 clients, the best run | 31/97 | the floor failed 1.3 million calls, nearly all on one slow host, which it cannot leave | p99 of 95, 103, 104 ms | no tail among clients. One group had 675 of the 676 failures, and changed its leader |
| six voters return, under that load from 20 clients | 36 s | about 3 s, which one core needs to [write a million sessions](where-the-time-goes.md) | 23, 36, 36 s | one read its disk for 24 s, on a host that stole 1.9 cores. One volume took 11 s to arrive |
| all 40 restart, with no load | 36 s | likewise | 13, 22, 36 s | not traced |

These are cores of a machine's eight, as means over the phase. *Computing* is user time, with TLS and the tunnel's. *Sending* is the kernel's, which includes its work for the disk.

| | machines | computing | sending | stolen | idle | its disk is busy | a bare round trip, p50/p99 |
|---|---|--:|--:|--:|--:|--:|---|
| loading | leaders' | 0.9 | 1.4 | 0.9 | 4.7 | 18% | 5.8/26 |
| | clients' | 0.3 | 0.6 | 0.7 | 6.3 | | 3.5/18 |
| 20 clients | leaders' | 1.1 | 1.5 | 0.4 | 4.9 | 22% | 4.0/20 |
| | the other servers | 0.6 | 0.7 | 0.9 | 5.8 | 19% | 4.8/25 |
| | witnesses' | 0.5 | 1.4 | 1.6 | 4.5 | 46% | 4.6/25 |
| | clients' | 0.5 | 0.9 | 0.8 | 5.6 | | 2.7/12 |
| 200 clients | leaders' | 1.3 | 1.9 | 0.3 | 4.2 | 14% | 7.4/19 |
| | clients' | 0.8 | 1.4 | 0.8 | 4.9 | | 2.9/11 |
| voters return | leaders' | 1.6 | 1.8 | 0.7 | 3.9 | 25% | 4.3/25 |

**What they waited for was the network.** With 20 clients a write spent 8 to 18 of its 19 ms in its leader, where it needs two round trips in a row. Its sync took 0.4 to 0.8. With 200 clients it spent 17 to 24 of 31 there,
since more packets reach the leader's tunnel, and its round trips grow. Some thread waited for a core 15 to 22% of the time on a leader's machine, and for the disk 2 to 3%.

A returning voter spent 1 to 11 s on its volume's last changes, 11 to 24 s reading its disk, and 3 to 8 s from its claim to its seat. Each kept its log, and none was sent a snapshot.

## Every run
Each is at 850,000 a second, and ran once, in this order. **The hosts' noise changed by the minute, so close rows cannot be ranked.** Each build also printed its comparisons of voters.

| build | clients | run | for | writes | failed | stolen from clients |
|---|--:|---|--:|---|--:|--:|
| 5a6d9f03 | 200 | calm | 60 s | 48/5,014 | 1,669,000 | 20 |
| the floor | 200 | calm | 30 s | 32/5,407 | 1,254,000 | 23 |
| 5a6d9f03, without the new rule | 200 | calm | 60 s | 44/5,014 | 2,267,000 | 14 |
| a73a061e, returning only to the first choice | 200 | calm | 30 s | 48/5,014 | 368,000 | 32 |
| | 200 | clients may hold a call for 12 ms, not 4 | 30 s | 46/5,014 | 1,593,000 | 32 |
| | 20 | calm | 30 s | **19/69** | **0** | 22 |
| | 200 | calm, with two leaders on each of three machines | 30 s | 79/5,014 | 2,961,000 | 24 |
| | 200 | 12 ms again | 30 s | 35/5,014 | 1,121,000 | 14 |
| | 20 | a leader is frozen for 40 s | 70 s | 17/83 | 75,000, none from 7 s before it until 15 s after it woke | 17 |
| | 20 | 10 of 64 voters are drained, and three of them only race a copy | 90 s | 17/5,014 | 1,001,000 | 12 |
| 80f632cb, with room for only one busy leader | 200 | calm | 40 s | 37/5,014 | 971,000 | 24 |
| | 20 | a zone is cut off for 20 s | 70 s | 20/5,014 | 943,000 | 22 |
| the floor | 20 | calm | 30 s | **5.8/35** | 0 | 21 |
| the same 80f632cb | 20 | calm | 60 s | **19/78** | 7,965 | 16 |
| | 200 | calm, after 20 s at half the rate | 30 s | **31/97** | 676 | 16 |
| and a larger budget | 200 | calm | 60 s | 36/277 | 13,258 | 12 |
| | 20 | a zone is cut off for 20 s | 45 s | 21/295 | 19,584 | 10 |

At 425,000 from 200 clients, the two runs with the new rule had 28/165 and 25/293, and failed none. Without it 973 failed.

- **The pause.** Its group's gap was 141 to 148 ms, and the new leader had had none for 69 ms when it was elected. The copy was ready after 16 s. The woken leader was refused, and the record of 5,000 writes in flight held.
- **The drain.** All three copies were refused. One group had 88% of the failures. Its leader stayed on a slow host for 25 s, since with a voter gone every leader's rounds measured alike.
- **The zone.** New leaders were elected within 0.25 s. Calls failed for 16 s, mostly in two groups, and all groups' answers took 20 to 37 ms in their leaders. We infer that rounds could no longer leave the slower voters and witnesses out.

## What stands in the way
1. **The budget of work in flight.** Groups failed calls at about 3,000 commands in flight, which is 28 ms at 106,000 a second, with idle cores. The last two rows have `inFlightBudget` at 192 MiB, not 80, and `allowedQueue` at 80 ms, not 10.
   A leader whose answers took 56 ms then still served its whole load, and a lost zone cost a fiftieth of the calls. The hosts were also quieter by then, and the cost in a real storm was not measured, so it was not kept. **Try this first.**
2. **Packets, on this network.** Two leaders on one machine served 150,000 a second between them with 200 clients, and 220,000 with 20, and left three cores idle. Holding calls for longer saved at most a quarter of the clients' packets, and gave no verdict.
3. **The hosts.** A leader takes 3 to 5 s to leave one, and its group fails calls meanwhile. Leaders' machines lost at most 0.8 cores in the first run, and other servers up to 3.6. Without the rule one leader's lost 3.4, and its group had 59% of the failures.
   The price is about 10 to 20 changes of leader a minute, in eight groups.

## Mistakes, and what is missing
- The first rule gathered leaders on the quietest hosts, three on one. That was [mended](slow-machines.md#one-busy-leader-to-a-machine) halfway.
- The floor's second run lacked 6,737 expiry events, which was not traced. The floor has no log, and does not run Muster's server.
- 322fb0e1 has since changed how an overloaded voter cuts its budget. It was not run here.
- The faults had 20 clients, since 200 failed calls without any. There was no power cut.
- The probe's count of packets seems to include the tunnel's own, so the table leaves it out.
