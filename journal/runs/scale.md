# From five machines to a hundred

The aim was 850,000 operations a second on 400 groups, with a write p99 under 15 ms. This is what the first attempts on several machines taught.

[scale-first-release.md](scale-first-release.md) has the runs, and [scale-one-machine.md](scale-one-machine.md) the step before.

## Five machines, 40 groups

- **Appending to files missed the target** at once: write p99 was 95 and 22 ms in two runs. Each sync that grows a file commits ext4's journal, which all 40 voters of a
  machine share. With zeros written ahead it was 9.7 ms, and with direct writes 10.3; see [log-writes.md](../log-writes.md).
- **A new fleet held 16 elections in its first ten seconds.** Whoever installed the founding first won, and later handed over to the preferred voter under load. Now the
  preferred voter is let win, or is handed the lead at once.
- **A machine that was back in six seconds needed 40 snapshots,** because leaders kept three seconds of log, and each voter first copied its own stale state for nothing.
  A leader now keeps five times as much while a voter is missing.
- **Stalls of 200 to 1,000 ms, a few times a minute, with no election.** They looked like TCP's 200 ms minimum timeout, but lowering that to 10 ms left them as they were
  (p99.9 of 733 ms, against 301). Datagrams sent every 10 ms showed one machine's network going silent in both directions, for up to 2.7% of a run, while its processes ran on. It did not
  happen on idle machines, and happened less beside the skeleton. It was left alone: an election takes longer than most of them last.

## The whole fleet

It formed in 3 s and carried the load at the first attempt. Nothing in the store broke; the latency missed. Five attempts:

| attempt | the idea | write p50 / p99, ms |
|---|---|---|
| 50 servers, 10 clients with two to a group | the density that held on five machines | 26 / 116 |
| 100 servers, 20 clients with one to a group | the clients' tunnels were queueing: a bare round trip from them took 12 to 25 ms at the median | 10.5 / 37, later 10.4 / 47 |
| clients send every 3 ms instead of every 1 | a third as many packets | 11.2 / 39 |
| only the 65 servers that lost least CPU to their hosts | the slow groups were those led from crowded hosts | 9.7 / 35 |
| every round to all four followers (one of the 65 had been lost) | three answers of five should dodge a noisy host better than three of three | 16.1 / 152 |

The last was a wrong guess: the extra packets and syncs cost far more than the choice gained. It ran for 20 s, just after a run that had itself reached 72 ms, so the hosts may have been worse too.

What settled the cause was doubling the load: 1.7 million operations a second had the same p99 as 850,000. The tail is not a queue in the store. It is how long a virtual machine waits for its host,
and a write is four such waits in a row at the least: the leader, a follower, the leader again, the client.

**Not built:** moving leadership away from a host that is slow but alive. Groups led from quiet hosts had a p99 of 19.5 ms against 74, so it would help, though not to 15 on these machines. It
needs followers to compare their own delays with the leader's, and a damper so that leaders do not all crowd onto one host.

## Runs that were spoiled

- One drain reported 67,279 lost sessions. The script that drove it had not waited for the run to end: it stopped the voters, deleted their directories and formed the fleet again while the clients were
  still reading back. The same drain, with the same seed, was clean once the script waited. It did show that the load generator notices a loss.
- A run of power losses was cut short by the same mistake, with no wrong answer until then, and was repeated.
- The first freeze stopped the leader before it had read any of its 5,000 writes, and so tested nothing. It now waits for the first answers.
