# The same faults, with some slack

The aim was a write p99 under 15 ms in every ten seconds, on a tenth of the fleet, while machines are cut off and voters drained.

This follows [scale-faults.md](scale-faults.md), on one set of the same machines. [scale-plain-load.md](scale-plain-load.md) has the last figures.
Times are in milliseconds, and a *window* is the fleet's write p99 in its worst ten seconds. Every run here has [the client's batches](../client-batches.md).

**Most of the gain came from the slack.** With the batches and no other change to catch-up, a zone's window was 35, where it had been 59 to 139, and a drain's 15.4, where it had been 31 to 37.
Those earlier figures are from other machines on another day, and a restart had also become cheaper meanwhile, so the shares are not known. This set's calm p99 without batches was 12.2 to 16.4.

## A zone's return, second by second

Each machine recorded its `/proc` counters every second. This is the mean of the 14 machines that stayed, and of the 7 that were cut off for 20 s:

| | write p99 | those that stayed: idle cores | network, MB/s | those that return: network, MB/s | disk, MB/s |
|---|---|---|---|---|---|
| calm | 12 to 14 | 1.09 | 16 | 16 | 22 |
| cut off | 13 to 18 | 0.86 | 18 | 0 | 0 |
| the first second back | 94 | 0.67 | 29 | 23 | 0 |
| the next six: 70 snapshots travel | 18 to 43 | 0.63 to 0.78 | 38 | 41 | 0 |
| all 70 are written at once | 33 | 0.77 | 49 | 63 | 250 |

The guess had been that the survivors' disks were at fault. They were not: those wrote 25 MB a second throughout. Their processors were short. While a zone is away, each has 50% more prompt followers and leaders,
and the busiest had 0.4 idle cores and lost up to 0.2 to their hosts. Whatever catch-up added came on top of that. The first second also has over 200 pairs of voters making new links; their share of it was not measured.

## What was changed

- **A missing voter's entries stay while they are smaller than a snapshot** (89f6daf, 355623b), for up to two minutes. They had stayed for 15 s, so a voter that was away for 20 needed 25 MB of snapshot in place of 14 MB of log,
  and then had to write it in one go. At the standard load the log now covers about 35 s. It costs memory while a voter is missing: the largest voter had 62 to 67 MiB, against 45 when calm.
  Keeping the log on disk for longer was not built, since beyond that size a snapshot is less to send.
- **Old entries travel in pieces of 32 KiB,** not 256. With the log in place of snapshots, the disturbance lasted five seconds instead of nine, and its seconds had a p99 of 17 to 36. At two fifths of the rate (6069aae) it lasted ten,
  and they still had 15 to 55. So the rate was not the cause, and the size of each piece was the next suspect: a round that follows one waits for it in the leader and in the tunnel.
  With small pieces, three machines' return raised no second above 15. The two sizes were not run in turn, so that evidence is weak.
  The pieces now count as small records, so a returning machine also writes zeros ahead of them: 88 MB a second, where it had been 41. It serves no round promptly meanwhile, and that was left.

With both, halving the rate made no difference (windows of 14.3 and 13.8 for the loss of three machines), and the rate stays as it was.

## What was looked at, and left

- **Leadership returns to a zone all at once,** 14 hand-overs within two seconds. Those seconds had a p99 of 13 to 14, so spreading them would gain nothing.
- **A drained leader's hand-over** is not what a drain's window shows. The longest call in two drains took 68 ms, no more than in calm runs.
- **A drain's worst seconds are its first two,** at 16 to 24. In those the measuring tool sends the volumes' last changes, up to 57 MB a second more for each machine, which a real volume would not need.
  The tool was left as it is. The next six, in which the voters start, have 14 to 15.
- **Idle priority for a starting voter** was not tried. These hosts limit a machine's total CPU, so work that fills its idle time gets the whole machine held back. [The rests](scale-faults.md) stay.
