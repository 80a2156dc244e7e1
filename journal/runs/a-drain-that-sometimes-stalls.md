# A drain that sometimes stalls for seconds

The `drain` row (40 groups, 85,000 commands a second, 30 voters restart) had a write p99 of 0.27 to 0.38 s on `edbca18c`.
Two runs with the quick suspicion and paced catch-up had 2.7 and 3.0 s. [The causes were found later](../bugs/a-drain-stalls.md).

These are all the runs since: `df3787ae` with switches, for 28 s each, in order, on two fresh machines of 32 cores. The client is always the new one.
The voters stop at 10 s. No answer was wrong.

| Turned off | Write p99, ms | Worst second from 10 s on, ms | Ready at, s | Cores stolen |
|---|---|---|---|---|
| nothing (the machine's first run) | 868 | 1311 | 23.3 | 0.35 |
| voters of `edbca18c` | 257 | 360 | 16.1 | 0.07 |
| the client's backlog rule | 326 | 393 | 18.3 | 0.85 |
| quick suspicion | 453 | 655 | 24.1 | 1.47 |
| memory: huge pages, uncaching, `frees-memory` | 238 | 344 | 18.0 | 1.08 |
| the catch-up's share, and porters | 3211 | 4456 | 20.5 | 0.07 |
| backlog and memory (the machine's first run) | 766 | 1049 | 19.7 | 0.02 |
| nothing | 175 | 254 | 16.6 | 0.03 |
| backlog and memory | 270 | 360 | 17.9 | 0.05 |
| nothing | 143 | 205 | 16.7 | 0.12 |
| backlog | 245 | 377 | 18.2 | 0.04 |

- It is intermittent: two runs with nothing turned off beat the old release. So one good run with a switch clears nothing.
- A stall of seconds needs neither porters nor the catch-up's share. That run failed 1,284 calls, mostly as overloaded.
  It logged "a round is stalled" 35 times, and up to nine cores waited for the disk, where four to six is usual.
  So the one disk that all share is the next suspect. The script cut off what those rounds waited for.
- Each machine's first run took about a second, also without the backlog rule and the memory changes. Both had about 12 cores
  in the kernel before the drain, against 8, and 69 elections, against 46 to 59 in the later runs of this build.
  A guess is that the host was still supplying memory. `edbca18c` never ran first here.
- Not tried: the rule for rounds, the client's spacing, compression, and quick suspicion in a bad run.

Next, discard a first run, alternate the releases ten times, and keep the stalled rounds' lines and the disk's latency.

The switches and the script are in [a patch](../patches/switches-for-a-drain.diff), against df3787ae.
