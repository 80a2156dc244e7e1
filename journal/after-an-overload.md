# Where calls wait after an overload
<!-- topic: overload and abuse -->

## The problem
After 2 s at 400,000 commands a second from 200 clients, the next 4 s at 50,000 [had a p99 of 2.3 s](porters.md#in-an-overload). The aim is 15 ms within a second.

## What was found
A temporary build logged the leader's budget and times for each interval, and the client was profiled.

1. **Most calls waited in the generator.** With `--async` a lane had at most 4,096 in progress, and kept the rest in order of arrival, where the client could neither see nor pass them.
   `measure overload` meant to lift that bound, and lifted only the others. `--callers` now raises it. The rows' default is unchanged.
2. **The watchdog took 27% of the client's time.** Every 10 ms it walked all the calls that were held back, to find the few that were due. It now looks at the head of each list, and at the whole four times a second.
3. **Old calls did not give way.** [Their window](client-backlog.md) was at least 32, which for 200 clients is more than a leader takes. And it went by the quickest old call, which had itself waited in the overload.
   It now shrinks to 2, and goes by the time that was usual before. Since that would slow a bulk job, it shrinks only while there are new calls.
4. **An overloaded leader carried less than before.** With the voters on one core, a command took them 44 µs under a cut budget, and 22 under the full one. So a load that had been carried could keep an overload going.
   The budget now keeps room for what was usually in flight before. With an average over one second, a small excess taught it its own queue, and an existing test caught that. It is over four.

## Numbers
Single runs on an otherwise idle machine with 32 cores: write p99 in each second after the burst, in ms.

| | first | second | third | calls refused in all |
|---|--:|--:|--:|--:|
| changes 2 to 4, with the generator's queue | 917 | 13 | 10 | 1,342 |
| all four | 622, with a median of 14 | 11 | 11 | 29,855 |
| all four, as the machine's first run | 1,179 | 155 | 15 | 264,507 |

Changes 2 and 3 were not timed apart. Change 4 was, with its average over one second, on four cores of a crowded machine, at 35,000 a second around one second of 140,000. With it 39,247 and 36,107 calls were refused, and without it 63,070 and 49,619.

The storm's emergency write p99 was 119 ms in its first second, and then 35 and 31. **That misses 50.** The calls wait behind their own connection's input until the leader has noticed the storm.
Only a connection of their own, or a window before the first refusal, would help, and neither was built.

## A wrong guess
We took the `carrier`'s lasting queue for the same fault. At 680,000 a second, with 186,000 more calls in 0.3 s, no attempt was refused, and it made no difference whether voters could be overloaded at all.
Write p99 was 41 to 73 ms before, and 80 to 340 in the last three of the next four seconds. That machine just has almost no processor time to spare.
