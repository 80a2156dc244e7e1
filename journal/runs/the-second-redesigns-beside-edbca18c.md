# The second redesigns, beside edbca18c

**No row meets its target.** Busy groups with many clients answer every call, where edbca18c fails thousands. Light fleets are about as they were. No answer was wrong.

## Method

Fresh virtual machines with 32 AMD EPYC cores ran edbca18c and this tree in turn, three times, with `tools/versus`. The first three rows are 240a1f46, on one machine, and the next four 7531c785, on another.
Both builds had the new generator and Go client, so the client's gain is not shown. Runs took 6 s, `idle` 4 and `bursty` 20. Times are in ms, and a failed call counts as 5 s.

| row | build | write p50 | p99 | creates' p99 | failed | servers, µs | cores stolen |
|---|---|---|---|---|---|---|---|
| `ten` | edbca18c | 6.3, 6.4, 6.0 | 10.4, 10.5, 9.3 | 18, 18, 16 | 0 | 253, 254, 227 | 0 |
| | now | 5.8, 6.0, 6.1 | 9.4, 9.8, 9.3 | 17, 17, 17 | 0 | 234, 247, 253 | 0 |
| `four` | edbca18c | 8.1, 8.4, 8.3 | 13.5, 14.5, 14.0 | 24, 25, 25 | 0 | 77, 80, 79 | 0 |
| | now | 7.4, 8.3, 7.9 | 12.9, 14.3, 13.6 | 22, 24, 23 | 0 | 85, 90, 88 | 0 |
| `idle` | edbca18c | 2.3, 2.7, 2.8 | 4.7, 5.4, 5.5 | | 0 | 639, 703, 718 | 0 |
| | now | 2.6, 2.6, 2.8 | 5.5, 5.3, 5.6 | | 0 | 621, 621, 670 | 0 |
| `crowd` | edbca18c | 293, 272, 27 | 5,014 | | 15k, 26k, 9k | 24, 21, 21 | 0.1 at most |
| | now | 13.4, 15.0, 11.0 | 22, 29, 17 | | 0 | 27, 28, 26 | 0.5 at most |
| `half`, JSON, 200 clients | edbca18c | 1,028, 2,261, 1,958 | 2,802, 5,014, 2,933 | | 7k, 26k, 8k | 30, 22, 23 | 0.2, 4.9, 3.7 |
| | now | 14.2, 14.5, 13.9 | 34, 35, 35 | | 0 | 33, 32, 33 | 0.1 at most |
| `bursty` | edbca18c | 13, 15, 16 | 489, 578, 1,368 | 1,057, 5,014, 5,014 | 0, 1,910, 4,258 | 370, 311, 313 | 1.9, 2.1, 1.4 |
| | now | 17, 48, 7.6 | 115, 5,014, 37 | 210, 5,014, 60 | 0, 4,622, 0 | 331, 349, 286 | 6.2, 2.5, 0 |
| `forty` | edbca18c | 26, 20, 43 | 362, 85, 389 | 514, 145, 676 | 0 | 187, 165, 217 | 3.6, 1.7, 0 |
| | now | 36, 31, 19 | 176, 200, 75 | 289, 326, 136 | 0 | 186, 172, 160 | 4.6, 4.9, 1.9 |

The host stole too much for a verdict on `bursty` or `forty`. Both builds fail calls in `bursty` on such a host.

## The carrier

This is bed3cb8d, on a third machine, with `carrier --sessions 50000 --duration 10s`: the whole rate, but 400,000 sessions. The row now has eight groups and 16 pacers, where it had twelve of each.

| build | thousands a second | write p50 | p99 | creates' p99 | failed | servers + client, µs | cores stolen |
|---|---|---|---|---|---|---|---|
| edbca18c | 349, 282, 578 | 5,014, 5,014, 1,016 | over 5,100 | over 5,200 | 4.1M, 4.8M, 2.0M | 39 + 20, 33 + 19, 23 + 14 | 0.8, 0, 0.1 |
| now | 850, 848, 836 | 18, 40, 225 | 70, 204, 1,163 | 146, 5,014, 5,014 | 0, 5,646, 35,388 | 20 + 9, 20 + 11, 20 + 11 | 0, 0.3, 1.1 |
| now, in six groups | 850, 843, 850 | 17, 29, 23 | 48, 354, 93 | 85, 5,014, 336 | 0, 16,159, 0 | 19 + 9, 19 + 10, 19 + 10 | 0, 0.2, 0.4 |

The machine is full, so a third of a stolen core decides between tens of milliseconds and failed calls. With nine million sessions, [two runs at about 630,000 a second](../what-every-copy-pays.md) built queues of seconds.

**At full size it collapses.** These are single runs of 18a1e449 on a fourth machine, in this order. Every key was read back, and no answer was wrong.

| | thousands a second | write p50 | failed | servers + client, µs | cores stolen |
|---|--:|--:|--:|---|--:|
| 400,000 sessions, for 10 s | 836 | 922 | 34,899 | 21 + 10 | 0.5 |
| nine million in eight groups, for 40 s | 684 | 1,794 | 5.6M | 24 + 12 | 0.9 |
| nine million in six groups, for 40 s | 614 | 3,555 | 7.1M | 22 + 13 | 3.3 |

That is worse than [the one run of twelve groups](the-redesigns-beside-edbca18c.md), which answered 836,000 a second for 30 s. We do not know whether the machine, the larger groups or the new rules for overload are the cause.
Eight groups were chosen with small stores, so twelve must be tried again at full size. The eight changed leaders 64 times, as the clients count.

## The next bottlenecks

1. [A busy leader never leaves a slow machine](the-carrier-on-separate-machines.md), and one overloaded group fails creates in all.
2. CPU: 29 µs a command, where about 24 are to be had. [The profile is flat](../eight-groups.md).
3. At full size the disk has spells in which a flush takes ten times as long. Their cause is unknown.
4. No rate of the carrier's load holds 15 ms for creates, which take two rounds of 8 ms or more.
5. By calculation, the sweeper of aliases adds a third more commands after four minutes, which no row is long enough to show.
