# No timeout has a ceiling, since a disk may be slow
<!-- topic: failovers and restarts -->

## The problem
An outside trial found two ways in which a slow disk became a permanent failure. A third was [a full disk](full-disks.md).

- A log that took 17 s to read kept a restarted group down, even through `recover`. At 21 s, one voter never rejoined.
  Timeouts doubled, but only up to a ceiling.
- A learner whose disk hung still answered heartbeats. It was never abandoned, and nobody else could have the slot.

The simulator had missed them because its disks were slow or full for at most three seconds, and it mended them before it demanded recovery.

## Every timeout
| wait | was | is |
|---|---|---|
| a survey | at most 16 s, plus 15 syncs | doubles with each late answer, and adds four times the slowest reported disk time |
| an operator's survey | at most 10 s | 10 s if every slot has answered, and otherwise as any survey |
| a round of a roll call, and a promise | at most 32 s and 64 s, plus syncs | as a survey, and doubles with each failed call |
| a silent learner | at most 40 s, plus syncs | doubles with each that ran out of time, and adds its disk time |
| a claimant between two claims, a snapshot's receiver, three voters without a leader | fixed, or growing with our own syncs | add the reported disk time |
| an incumbent that is challenged | 500 ms, or 10 s for a new seal | adds the time that the claimant takes to write, once the slot is known to have two live processes |
| the estimate of a sync, which lengthens all of these and elections | at most 2 s | beyond 2 s it at most doubles with each sync, since one long sync may be a pause |
| a proposed write | 3 s | 3 s and three syncs |
| `recover`'s survey | 30 s in the command, 60 s in the server | half of what is left of `--timeout` |

These are unchanged. Pauses between attempts have ceilings, since nothing fails when one is too short. The peer links' timeouts
(dial, handshake, unacknowledged data) end a connection, which is dialled again. `/livez` never waits for the voter, `/v1/status` falls back to its last
answer, and `/readyz` needs no disk. An order that times out is still delivered, and is repeated. A resigning leader may leave early, which costs an election.

## Doubling alone was not enough
The first attempt only removed the ceilings. It was right for most roll calls, but slow. And it failed for a single voter: each abandoned attempt
left one more copy of the log, so each took longer than the last. Now a process reports how long its own disk takes, in its claims and survey answers,
and others wait accordingly. Doubling remains for whatever that figure misses.

Simulated time until five voters serve after all restart, over three seeds of `sim.TestAGroupRestartsHoweverSlowItsDisks`, as each version was written:

| disks | doubling alone | with reported times |
|---|---|---|
| one log takes 17 s | 4 min | 1 min 44 s |
| one log takes 2 min | 36 to 38 min | 12 min |
| every log takes 40 s | 25 min, 33 min, and once not within 68 min | 6 to 7.4 min |
| one disk's syncs take 8 s | 16 to 24 min | 1 min 23 s |
| every sync takes 8 s | 2.6 to 3.3 min | 2.6 min |

A pause inflates a reported time. So the figure is replaced by the slot's next one, and is forgotten when the outage or the leader's term ends.

The voter had no clock, and learned the time only with its next input. A timer that it set after a long read had run out already: a slow founder gave up
sending its founding at once. We first corrected each such timer afterwards, and missed some. It now reads a clock around each call that blocks.

## A learner that stores nothing
Abandoning every learner that makes no progress would punish a large snapshot or a slow disk for nothing. So that happens only while another process asks
for the slot. A claimant that an operator has named waits ten seconds without progress. Any other waits as long as for a silent learner.

## What the simulator found next
Random runs now have disks that stay slow or nearly full while recovery is demanded. A few thousand seeds found seven more failures, each now a named scenario or part of one:

- A disk with room for a claim but not for a promise spoiled every roll call, and never asked for space.
- Slow attempts on a full disk followed each other with no pause, so the status never said why.
- Two processes of one slot chose the same term, and a slow voter answered both at one moment, so they split the promises every time.
  Letting a promiser answer both would let two callers choose two founders. Now only the process that the survey chose for its slot calls.
- An incumbent that took long to write a new seal passed for silent, and processes in one directory took the slot in turn.
- A slow reader in a live voter's directory could never finish, and so never claimed or was refused. A survey then made it start all over again.
- Our first cure for the silent incumbent added the claimant's whole disk time to a challenge. After a long read, a dead incumbent was given over an hour.
- Refused processes in a slow incumbent's directory kept it writing seals all the time. They now claim less often on a slow disk.

## What remains
- A disk that is slower than the group's writes never catches up while they last. The simulator stops its clients after 20 s for that reason.
- A voter whose disk is full answers no survey, so a roll call waits until space is freed.
- An attempt to join that stores its copy and then fails leaves that copy until the voter is seated. Each failed roll call leaves two small subdirectories likewise.
- A second process in a live voter's directory, on a slow disk, makes 50 attempts to read it before it claims, which can take many minutes.
- Slow syncs are tested with real processes (`test.TestARollCallSucceedsOnSlowDisks`), but slow reads only in the simulator.

## Later: when the slow disk is somebody else's
A review ran fresh seeds, and three of 9,000 failed for liveness. Following them up showed that several waits allowed only for the process's own disk.

| what happened | the cure | what else was considered |
|---|---|---|
| Two quick voters needed a third with 3 s syncs, and began a new term before each of its votes. 19 of 20 seeds elected nobody in 300 s | after three terms with no leader, each term gets twice as long | the disk times that surveys report. They include claimants' disks, which would slow every election |
| With that cure and 10 s syncs, 1 seed of 40 still failed: the winner handed over to the preferred voter, and it all began again | no return to the preferred voter while commits wait for a slow follower | remembering the long wait across leaders, which would slow later failovers |
| With three followers on 4 s syncs, a quick leader answered every write `UNKNOWN` | a round's timeout also grows with the time that the last entry took to commit | growing it whenever a round is given up, which would hold clients up in a partition |
| Surveys kept a needed voter reading its log, so each new leader lost its quorum | such a voter rests for as long as it read | |
| A pause passed for a slow disk, and a promiser waited 100 s for a roll call that had ended | it gives up on another promiser's shutdown notice | giving up when another process has that one's address, which a copy can have for ever |

Only the cures were built. The tests are in `internal/lab/sim/slowvote_test.go`, and the last is in `rollcall_test.go`.
