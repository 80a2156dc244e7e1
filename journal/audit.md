# Auditing the promises from outside

[docs/evidence/audit.md](../docs/evidence/audit.md) has the method and the current results. This is how it came to cover resizes, backups, rollbacks, upgrades and the Go client, and the runs before that.

## Choices

- **The Go client's calls go into the same record, on the same sessions.** A checker of its own would have missed a disagreement between the two clients. Each error is
  translated into the reply that promises the same, so `ErrUnavailable` is tested as `TRYAGAIN` is: the write goes again with its `ID` and another value.
  Half the calls have deadlines of a second or much less, and `MaxCalls` is 80, so that a run sees tens of thousands of each error.
- **A restored session is a read that lasted as long as the backup.** Its version is new, so it is matched by value. That checks a backup against the whole
  load, with no workload of its own. Sessions that can expire are left out.
- **A rollback of three or four disks needs the others to lag.** Beside two current disks, three backups lose nothing, or only the last instant, and no latch is promised.
  So the others are paused first. The fault also waits until the other group is healthy, since that group holds the marks.
- **Most sessions share two hash tags**, so `muster move` shifts half the fleet's load and its remembered replies in one order. A quarter have no tag, and a resize moves them in many.

## What went wrong

- The first run failed on a restore that "could not be resumed". It had been killed just after it finished, and the command rightly refused to run the same plan
  again. The audit now confirms the new plan, as an operator would.
- The fork of three clones no longer happened, presumably because the marks stop the clones' roll call. The fault now pauses the other group too, and forks again.
- The overload fault had stopped causing any shedding, since only unordered connections are shed. Half of its connections are now unordered, and the commands shed are counted: 5,000 to 33,000 in a fleet that meets it.
- Only a few of the twelve short silences in a fault depose the leader on a crowded machine, where the timeout adapts to the noise. The count is printed.
- Seed 4 dealt the overload to the third group, which has no sessions of its own, and the audit crashed without a verdict. It now floods with the first group's sessions.
- The next run hung in that fault: a redirect to another group has a fourth word on an unordered connection, which the audit took for the address.
- In seed 5, the two fleets beyond the limits that served an old state had three breaches of "every reply is a documented one", which does not bind them, so no examples were printed.
  A run of those two faults alone, at `-rate 6000` and with the examples printed, gave one each: a write whose outcome stayed unknown. By the code, only a Go client's
  call that ends in `ErrUnknown` is recorded so.
- With a broken build, each step of the upgrade waited its full minute. A fleet's run now ends when a group first stays down.

## What seed 8 did not reach

Several features came after the audit was written, so its clients were read against each.

| feature | reached before? | now |
|---|---|---|
| a deposed leader's `MOVED` for writes that it had proposed | yes, by `INCR` and transactions, as [a broken build](#broken-builds) showed | the same |
| replies found by SHA-256, across the rise of the level | yes, but nothing showed it | counted: 4,490 writes of level 1 were repeated at level 2 in seed 9 |
| `CLIENT PACE` | no: the Go client sent a fifth of the calls, and must send most | the sparse fleet. In a client that printed the leader's answers, 350 of 747 set a pace |
| `CLIENT GUESSES` and `Options.Urgent` | no: only the audit's own connections used aliases | two Go clients fight for the same aliases, and use new ones. In that client 731 look-ups were waiting when a guess came |
| a position that follows its hash slot | only for false alarms: the counting client soon wrote to the new group | clients that write once and fall silent |
| an idle group's log time | no: no group was ever idle | the sparse fleet's second group. A run makes only about 20 such checks, since each takes seconds |

The sparse fleet is a fourth fleet rather than a phase of the others, so that their load and their seeds are as they were.

## Broken builds

Two builds had several rules broken each, in the binary and in the client, so a count below may owe something to another breakage in its build.

| breakage | caught as |
|---|---|
| marks are ignored | 201,616 breaches of the rollback's latch, and 4,285 of promise 1 |
| the Go client never has its position judged | 8 losses of 8 not reported |
| the Go client says "not applied" after a lost connection | 7,005 refused writes that had been applied |
| `WATCH` notices no change | 33,351 wrong sums |
| a leader ignores its voters' feature levels | 12,957 transactions applied too soon, and voters that could not rejoin |
| a move leaves the remembered replies behind | 112 repeats with the wrong reply |
| a group serves while it is being restored | 332 breaches of the rule for restores |

These were tried later, on the sparse fleet alone (`-fleets sparse`).

| breakage | caught as |
|---|---|
| a new leader counts the idle time twice | 5 early expiries in 7 checks |
| `Lookup` believes a guess without checking the alias | 314 wrong look-ups of 3,341 |
| a deposed leader refuses its proposed writes at once, without waiting for the next term | **not caught** in two short runs there. With `-fleets resizing -only deafen`: 9 wrong counts of `INCR`, and 2 failed transactions that a reader saw |

The sparse fleet probably misses that last one because the Go client sends a refused write again with the same `ID` and value, which hides the false refusal.
Even in the other fleet no session write of the pipelines exposed it, so that check rests on the clients that always have a write in flight.

## The first release

Up to `368a6e6` the audit had two fleets, fixed addresses and only its own clients, at 15,000 operations a second for each group.

### Every run

On a 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work.

| commit | options | data on | faults | operations | result |
|---|---|---|---|---|---|
| before `85cf0b3` | `-duration 30s` | tmpfs | 16 | 2,756,484 | **a leader crashed** |
| `4f83411` | seed 1, 180 s | tmpfs | 88 | 7,772,999 | held |
| `4f83411`, `c8758f6` | seed 2, 100 s, only storms, overload and full disks | tmpfs | 60 | 6,795,272 | held |
| `5c5110c` | seed 3, 180 s, beside 2,000 other voters | ext4 | 56 | 4,088,921 | held; one return to five voters took 37 s |
| `2e23ae7` | `-seed 4 -rate 4000`, a `-race` binary | tmpfs | 37 | 1,334,951 | **three groups stayed down** |
| the fix in `3925eb9` | the same | tmpfs | 53 | 1,873,422 | held; no data race |
| `3925eb9` | none | ext4 | 78 | 6,643,505 | held; the longest return took 9 s |
| `350a30b` | none | ext4 | 84 | 6,990,734 | held; the longest return took 10 s |
| `350a30b` | `-seed 5` | ext4 | 78 | 7,608,850 | held; the longest return took 10 s |
| `f011d0e` | `-seed 9`, only the closing faults | tmpfs | 32 | 4,101,613 | held; 9 s |
| `368a6e6` | none | ext4 | 108 | 11,204,011 | held; 9 s |
| `368a6e6` | `-seed 6 -duration 480s` | ext4 | 218 | 25,894,518 | held; 14 s |
| `368a6e6` | `-seed 5` | ext4 | 105 | 12,484,674 | held; 11 s |
| `368a6e6` | `-seed 7 -duration 240s -only 'one or two\|annex'` | ext4 | 186 | 13,089,808 | held; 11 s |
| `368a6e6` | `-seed 8 -duration 200s`, those and all the closing faults | ext4 | 175 | 13,981,060 | held; 9 s |

`368a6e6` has the last change to the store. Its runs, like those of `350a30b`, were made by someone who had written none of Muster, most of them beside the
[drills](runs/drills.md) and the [simulator](../docs/evidence/simulator.md#what-has-been-run). Log time stands still in an outage, so the default run may end before it sees
an `ID` forgotten. Seeds 7 and 8 have mild faults for that reason: log time keeps up, and 11,425 were seen forgotten, none too soon.

### Found and fixed

| finding | fix | test |
|---|---|---|
| After a one-way cut, the leader joined 16 MiB of appends for a lagging voter into one message, and panicked. A review found it at the same time | `85cf0b3` bounds the message | `sim.TestAVoterThatIsFarBehindIsSentItsEntriesInPieces` |
| After a restart of all five, a voter whose log took seconds to read was called absent for over a minute, and `recover` could not see it. This broke promise 4. The race detector made it slow, as a large store would | `3925eb9`: waiting surveys share one reading, and late answers lengthen every wait | `sim.TestARollCallWaitsForAVoterWhoseLogIsSlowToRead` |
| The simulator's random runs would have excused a roll call that no operator had ordered in a manual fleet, if three slots were unsound | the referee fails any such roll call | `sim.TestRandom` |

The last came from reading the simulator's referee and the changes made to existing fault tests, up to `a4742c3`. No other change made a
check weaker. The search that replaced Porcupine in the simulator accepts a history only by building a legal order for it.

Two later changes were read too. `a245d2f` let three tests of `internal/serve/server` try again after an election, which also excused a wrong answer
given just before one; that now fails the test at once. `5f072bd` lengthened the example SMF's lease, and left its test's checks and deadline as they
were. But the SMF now reads its way past addresses in use, so that test meets a refused alias only in a race.

So was every change to a test from `57386da` to `368a6e6`, and none weakens a check of the promises. `2c64f85` lets the referee accept an answer that an older era
gives late, but only once the entry is found on the founder's disk and on three slots; before, it checked nothing about such entries. `62d5d3a` dropped two
tests of a rule that was withdrawn, that a fork needs two witnesses. The earlier tests of forks are unchanged. Two bounds outside the fault tests were raised
with what they measure: disk use in `storage.TestDiskUseIsBounded` by the size of its reply segments, and the size of the index of replies by its least size.

### Broken binaries then

Eight broken binaries were also given to it, with `-muster`:

| breakage | caught as |
|---|---|
| a roll call founds from the worst log | 4,944 breaches of promise 1 |
| silence is taken for death | 8,109 of promise 3, and 18,221 of promise 5 |
| readiness is cached | 299 ready answers from a minority |
| snapshots forget `ID`s | 22 repeats with a second effect |
| the replies in reply segments are dropped on loading | 6,063 repeats with the wrong reply |
| log time jumps a second at each election | 1,195 early expiries |
| a read needs no round | 138 of promise 2, and 184 answers from a minority |
| a proposed write is told `TRYAGAIN` | 382 refused writes that had been applied |

The last two got through at first. Under heavy load a stale read queues behind a write that cannot commit, and a cut-off leader's writes
seldom reach anyone. So the audit gained a group with no TTLs, a leader that has only reads to answer, and a deaf leader.

