# Deleting marks from the protocol
<!-- topic: the protocol -->

## The problem
[Witnesses](witnesses.md) ran beside [marks](marks.md), behind a setting. The voter had two ways to hold an answer back, and only about sixty of the simulator's scenarios had witnesses.
`c3c4afb2` is the last commit that has marks by default, and `e731328d` the last whose simulator has holders. The package and its model are last in `1cabf49c`.

## What went
The protocol and its timers lost 2,162 lines and gained 118. An entry is now applied as it commits, with no queue of held ones, no hidden commit index and no footprint of what they touch.
A readiness check has one kind of need where it had four. A survey concludes once, where it could wait for holders or begin again.

Two things stay for disks and peers of `939c3e24`. A manifest's marks are passed on as strings, for `muster migrate`. Message kind 19 is reserved and dropped.

## Which group a scenario plays
A witness still restarts by the rule of five slots, so every old scenario still tests live code. But they should test data groups too.

| option | cost | |
|---|---|---|
| give every scenario witnesses | three times the processes | the rule of five slots would lose its random runs and most of its scenarios |
| play every seed both ways | not measured; the full tier took 14 CPU minutes before | too slow for CI |
| **every seed with a lone witness, and a third with a data group** | 17 CPU minutes, with some new tests | |

The quick tier took 7 CPU minutes with both, so it plays only the first. A lone witness keeps sessions, which no real one does, because the referee's checks of clients are about sessions.

About sixty scenarios failed at first as a data group. Nearly all expect a latch where three disks now restart, or need two eras that serve at once, and are now a witness's. One showed [a bug](bugs/a-slow-follower-of-a-small-store-got-only-snapshots.md).
[The list of changed tests](changed-tests/the-simulator-without-marks.md) has them all.

## What is worse than with marks
- When all of a group's witnesses are away, reads and `/readyz` fail too. With marks only writes stopped.
- A restart needs both witnesses, so one that is slow delays it. Others were slow at first, [and are no longer](a-quick-restart.md).

## What remains
- A survey that finds only that it is early could be repeated just when the wait ends, which would save up to a second or two of each restart.
- A run with witnesses costs 0.6 s of CPU, and one with a lone witness 0.2 s. The profile is flat: a fifth is scans for surveys, and no other part stands out.
- [A thief](bugs/one-slots-word-latches-a-group.md) can latch a witness, and one with [a disk](bugs/a-certificate-could-change-a-record.md) can stop a data group.
