# The redesigns together, beside edbca18c

**Every row is quicker, and none meets its target.** Busy groups no longer fail calls, but take more CPU. No answer was wrong.

## Method

A fresh virtual machine with 32 AMD EPYC cores ran edbca18c and 55fbd894 in turn, three times, with `tools/versus`. Both had the generator and Go client of 55fbd894, so the client's gain is not in these figures.
The machine's first run, which tends to be its slowest, was edbca18c's. Its edbca18c was slower than [the baseline's](baseline-edbca18c.md). Times are in ms, and a failed call counts as 5 s.

| row | build | write p50 | p99 | creates' p99 | failed | servers, µs | stolen |
|---|---|---|---|---|---|---|---|
| `ten` | edbca18c | 7.6, 7.4, 7.3 | 15.4, 14.4, 14.5 | 27, 26, 28 | 0 | 294, 296, 286 | 0.1 at most |
| | now | 6.0, 5.9, 5.8 | 11.0, 12.0, 11.8 | 20, 21, 20 | 0 | 362, 364, 362 | 0.0 |
| `four` | edbca18c | 11.2, 10.9, 10.4 | 22.3, 23.6, 23.0 | 41, 45, 44 | 0 | 94, 97, 93 | 0.5 at most |
| | now | 10.4, 9.8, 9.2 | 18.3, 18.0, 15.9 | 31, 32, 27 | 0 | 94, 92, 90 | 0.1 at most |
| `crowd` | edbca18c | 639, 602, 56 | 5,014 | | 54k, 57k, 33k | 22, 22, 21 | 0.0 |
| | now | 14.8, 12.3, 12.4 | 24.1, 18.7, 19.1 | | 0 | 31, 29, 29 | 0.0 |
| `half`, JSON, 200 clients | edbca18c | 46, 34, 39 | 4,145, 73, 79 | | 22k, 0, 0 | 27, 28, 27 | 0.5 at most |
| | now | 21.1, 16.9, 15.9 | 49, 36, 35 | | 0 | 33, 34, 34 | 0.6 at most |
| `carrier --sessions 50000 --duration 10s`, on a second machine | edbca18c | 5,014 | 5,308 to 5,341 | 5,505 | 4.6M, 5.2M, 4.4M | 43, 36, 30 | 0.2 at most |
| | now | 258, 162, 979 | 1,991, 1,188, 3,965 | 2,023, 1,229, 3,965 | 0 | 20, 20, 19 | 0.1, 0.0, 3.3 |

**The whole `carrier`,** with nine million sessions, ran once for 30 s. It answered 836,000 of the 850,000 commands a second, but at a median of 3 s, and 370,000 calls failed. The servers took 21 µs and the client 10, which is 26 of the 32 cores, and the host stole 0.3. edbca18c fills the disk on that row.

## The next bottlenecks

1. **The machine's CPU.** The carrier can have about 24 µs a command within 15 ms, and takes 18 to 24 in the servers and 11 to 13 in the client and generator. [Porters](../porters.md) and [shorter rounds](../one-rule-for-rounds.md) buy time with CPU, which it does not have.
2. **The commit and then the receipt,** which are 6 of a call's 8 ms in a busy leader. Heavy loads [still wait for them in turn](../long-tails.md).
3. **The client's packets.** A send on loopback costs about 10 µs, and [replies are still copied](../client-on-one-thread.md).
4. [A drain sometimes stalls for seconds](a-drain-that-sometimes-stalls.md), and an overload still outlasts its cause by seconds.
5. CI. The front end's tests now run in three modes, so the race detector holds the long fleets back for 400 s, and those take longer since voters use more CPU.
