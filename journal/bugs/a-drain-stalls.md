# The voters that a drain restarts stall the others

**Found by** [timing the `drain` row](../runs/a-drain-that-sometimes-stalls.md): write p99 was usually 0.2 to 0.4 s, and sometimes 1 to 3 s.

**How it was traced.** A script took the processors' times, the disk's counters and the stacks of blocked threads once a second, and matched them with the voters' logs.
That was on an otherwise idle virtual machine with 32 cores, which all 200 voters and their one disk share. The calm load already fills two thirds of the cores, and writes 430 MB a second in 47,000 requests.

| seconds after the start | user cores | writes a second | ms for each | MB read | write p99, ms |
|---|--:|--:|--:|--:|--:|
| before | 11 | 47,000 | 0.5 | 0 | 24 to 33 |
| 0 to 2 | 14 to 17 | 24,000 to 29,000 | 0.3 to 1.8 | 0 | 180 to 390 |
| 2 to 4, in a bad run | 13 | **5,000** | **7** | **880** | 1,050 to 1,180 |

The blocked threads were all in `fdatasync`. In five runs only one election was not a handover, so the quick suspicion is not the cause.

**Causes.**
1. A voter that keeps its log reads it back from the device. The kernel read 8 to 16 MiB ahead for each of the thirty, and reads go before writes.
2. The thirty starts take 15 seconds of processor time. A start was to rest on a crowded machine, but decided that once, by the load average of the last minute. In a drain it is the starts that fill the machine.
3. Those rests were in proportion to the time of the thread that reads, while another thread replays.

**Fix.** The read-back has no read-ahead, takes 512 KiB at a time, and gives way between steps as a snapshot does. A start measures the other processes' load every 30 ms, and rests in proportion to that and to all its own threads' time.

| one run each | worst second's p99, ms | ready after, s |
|---|---|---|
| before | 1,180; 279; 295; 328; 360; and 1,507 with three cores stolen | 6 to 10 |
| causes 1 and 2 mended | 156; **1,114** | 7.7; 9.1 |
| all three, with 1.2 and 0.7 cores stolen | [754; 295](../runs/the-events-at-02dea5c5.md) | 10.3; 9.7 |

So the stall is not shown to be gone. The changes were not timed apart. **The run of 1,114 ms is not explained.** Its stall came later, as the voters caught up, with quick writes to the disk, 13 cores in the kernel and three elections.
It was that machine's first large fleet, so a guess is memory that the host had yet to supply. Two runs also stalled for 0.2 and 1.1 s before any voter stopped. So this row cannot come near 15 ms on one such machine.

[A later experiment](../a-voters-return.md#what-a-drain-waits-for) showed that the read-back was still the cause, and removed it for a voter that has shut down.

**Not built.** `SCHED_IDLE` for a start would need no measuring. But a process cannot leave it without a privilege, it has no effect between containers, and a full machine could starve it for ever.

**Cost.** On a machine that is over half busy a start takes up to four seconds longer, which used to need a full one.

**Tests.** `TestKeepGivesWayBetweenItsReads` and `TestAStartRestsWhileTheMachineIsBusyAndOnlyThen`. None holds the advice to the kernel.
