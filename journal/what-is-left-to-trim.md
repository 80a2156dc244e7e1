# What is left to trim in a command
<!-- topic: speed -->

**Chosen:** replies, ops and labels are decoded in fewer steps, and the generator makes and checks values more cheaply. That saves 4% of the client and the generator, and about 1% of the servers. **We found no large saving in the path of a command,** apart from [the sweeper](sweeper.md#hints-by-the-page).

## The problem
`carrier` needs the servers and the client to take about 24 µs a command together, and they take 30 to 36. We looked for work that need not be done at all.
The machines had no counters of cycles. So each change alone is given as its share of `perf`'s samples on crowded cores, under the standard load with JSON values.

## Each change alone
| change | share of its process, before | after |
|---|--:|--:|
| the generator fills a template in whole words, with no call for each field | 4.4% | 2.6% |
| it keeps each write's hash with the write, so a read that meets a write in flight need not make the value again | 1.8% | 0.7% |
| it parses an alias's numbers, in place of printing them again | 1.1% | 0.8% |
| the client reads a session in place, and its error no longer escapes to the heap | 9.3% | 6.6% |
| the store takes an op's five fields in one call, and a plain label in one step. This is a share of a follower's store | 9.5% | 8.4% |

The two profiles had stores of different sizes, and the second had more packets, so these overstate the gain. The values are the same bytes, which a golden file pins, and every check is as strict.

On an idle machine with 32 AMD EPYC cores, `carrier --sessions 30000 --rate 650000 --duration 4s` ran old and new in turn:

| cores | before | after |
|---|---|---|
| client and generator | 6.99, 7.15, 6.97 | 6.83, 6.78, 6.68 |
| servers | 16.0, 15.9, 16.1 | 15.7, 15.8, 15.8 |
| write p99, ms | 27, 29, 24 | 29, 24, 22 |

That has the change below too, and the host stole 0.05 cores at most. On an earlier machine, whose host stole 0.4 to 4.2, no gain could be told from the noise: 7.41, 6.84 and 7.02 against 6.95, 6.84 and 6.69.

**A long prefetch now asks only for the second level of the cache.** Fetching a record of 1,216 bytes and copying it took 363 ns in place of 439, and filling one 285 in place of 351. With 448 bytes there was no difference.
Taking turns round by round in `BenchmarkCarrier`, a leader's store took 1,564 and 1,578 ns for 1,624 and 1,620, and a follower's no less. With every prefetch like that, a follower's took 2% more. This was timed only on AMD's processors, and is not done on Arm.

## What gained nothing
| option | result |
|---|---|
| a generator that takes its answers before it sends, so that the calls it reuses are still in the cache | 25,964 and 26,782 samples against 26,489, side by side. The prefetches took as long as before |
| prefetching for a write, for one use, or only every other line | the same, the same, and 20 to 60% slower |
| asking for a record 2 or 6 ops ahead, in place of 3 | within 1% |

## What stands in the way
**A line that is out of the cache costs 20 to 35 ns however early it is asked for,** since a core can await only so many. A record has 19, and each copy of it as many.
Counted by source line, the client's largest is the prefetch instruction, at 10%, and the next is a line of `memmove`, at 1.5%. No other has 0.8%. In a leader and a follower the prefetch has 2.5 and 3%, and no other line over 1.1%.

| what we weighed | at most, µs a command | why it was left |
|---|--:|---|
| a follower that patches records in place | 0.2 | A diff is against the session as it was before the entry, so a base would have to be saved whenever an expiry or an earlier write changed it |
| a follower that keeps what its check has unpacked | 0.15 | It is out of the cache by then |
| a call of five cache lines in place of seven | 0.1 | Its rare fields would need an object of their own |
| a pipeline that keeps its idle calls, with no `sync.Pool` | 0.2 | The steps of look-ups and creates begin on other goroutines |
| no empty map for a session's tags | 0.1 | Programs may write to it |
| a flat index of hash tags | 0.25 | It gains only where a million keys share one tag, as the generator's do |
| replies that point into the store until their receipt | 0.15 | Every write would have to know which records are lent |

On the idle machine, with 800,000 sessions at 700,000 a second, a follower spent 42% applying, 17% on its log and 16% receiving and checking. A leader spent 14% applying, 6% compressing, 11% parsing, 7% encoding replies and 15% encrypting and sending them.
The client and generator spent 21% beginning calls, 18% sending, 29% reading and matching replies, 5% decoding them, and 13% making values and checking answers.

**What grows with the store** is mostly not its misses of the cache. [At full size](what-every-copy-pays.md#nine-million-sessions-are-still-slower-than-a-few) checkpoints took 2 to 4 µs a command, and fresh huge pages 1.3. Two thirds of a checkpoint are in the two libraries that compress it.

**Merging huge pages** had 8% of followers and witnesses on the idle machine, a few seconds after their stores were loaded. We guessed that pages were split and merged again without end.
But a voter of 100,000 sessions merged 75 to 100 pages in its first ten seconds, and then one or two a second. So short runs overstate the servers' CPU by about a core.

**Go's monitor thread** took 9 to 14% of followers and witnesses on a crowded machine with a slow disk, and looked like the answer. But it hurries only after a system call or a run of 10 ms, and on an idle machine it had 1.6% of the carrier's followers.

**In `four`,** leaders have 55% of the servers' samples, witnesses 25 and followers 19. A third of a leader's is the kernel's sending and receiving, one packet each way for a call.
Its leaders have [porters](porters.md#with-that-rule), which were measured to cost 13 µs a command and to halve the p99. That is about what the row has gained in CPU since release 6.
