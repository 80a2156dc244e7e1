# Tests that a crowded machine broke
<!-- topic: finding what is wrong -->

CI failed once in `client.TestSlowWriterLosesItsAlias`, under the race detector. The test held back one attempt at a write while a rival took
its alias. But the client repeats a call after 500 ms of silence, and the second attempt went through. Six runs on one core beside twelve
busy loops did not show it. Delaying the rival by 700 ms gave the same panic at once. The test now holds every attempt, and passes with a delay of 2.7 s.

## Finding the others

Running the tests again and again on few cores found little, and slowly. Injecting the trouble found more. These were temporary changes, and are not in the tree.

| trouble | what failed |
|---|---|
| Each leader hands over or sleeps for 400 ms, on average every 3, 1.5 or 0.7 s | the comparison with Redis, which used one voter throughout; the sweeper's speed test, whose pipeline met `MOVED`; a test that waited for the preferred voter to lead; the three under "What is left" |
| Every sync on the machine stalls for 2 s out of 8 | the comparison with Redis; rueidis in a resize |
| The tests and the operator's commands, but not the voters, freeze for up to 1.5 s every few seconds | nothing |
| The race detector, with four packages of fleets on eight cores (a load average of about 300) | two tests of the client, one of which had found a bug |

## What changed

- **A step that needs one leader** runs in `rig.Fleet.WithLeader`. It is run again only if it meets a refusal or a broken connection, and the status shows that its leader was deposed meanwhile.
- **Only two drills still wait for the preferred voter to lead**, since a voter that has been found slow is passed over for three minutes. `PromotePreferred` restarts the other leader instead.
- **The client's scripts** hold every attempt, and end a context between attempts. A timeout could end it in flight, and the outcome is then rightly unknown.
- **CI runs two packages of fleets at a time,** besides the drills. Each already starts a dozen fleets or more at once.

## The bug: elections that did not end

`TestConcurrentCallsEachGetTheirOwnReply` makes 10,000 calls at once. On starved cores the leader was silent for longer than 450 ms while it worked through
them, and was deposed. The client sent the calls to the next leader, which fared the same. After about 150 elections in 90 s, 144 calls gave up.
A follower's wait grew with each election, but only up to 450 ms. It now goes on doubling, up to 3.6 s, once three leaders in a row have been lost like that (`flow.Churn`).

The test was run alone, under the race detector, on two cores beside 24 busy loops. Both builds ran at the same time on different cores, which were swapped halfway.

| | runs | seconds | elections, with the two at the start |
|---|---|---|---|
| before | 4 | 37, 42, 80, 80 | 19, 25, 67, 77 |
| after | 7 | 28 to 37 | 8 to 14 |

The cost is that a fourth leader which really freezes, within seconds of three others, is replaced after 900 ms or more. One whose connections close is still replaced at once.

## A second bug

`TestAGroupThatIsStuckFailsFastAndLeavesRoomForOthers` once waited for a refusal that never came. The client looked for room and then counted the call,
so calls that arrived together could all take the last place. It now counts first. Calls that race for the last place may therefore all be refused.

## Mutants that survived

Four mutants had become harmless through changes to the code, and each would have failed CI. Three no longer made the fault that they name, and were brought up to date.
In the fourth's scenario a restart no longer had to wait, so it now starts on an earlier copy of its directory. `go test` checks only that a mutant still applies, so run them after changing the voter.

## What is left

- `TestStockClientsSeeOnlyRedirectsInAResize` can fail with rueidis if leadership goes to another voter and comes back. The first voter then closes a connection that it had redirected,
  as docs/reference/commands.md says, and rueidis reports that at its next write. It was seen only with injected trouble.
- That test and `TestStockClientsSeeOnlyRedirectsDuringMoves` each failed once at a load average of about 900. Pausing voters at random for about two seconds reproduces that: the clients then get the documented refusals of a group that is between leaders.
  With such pauses `resize` can also refuse a group whose voters do not all answer, and go-redis sends an `INCR` again after five seconds. No replacement [was as strict](changed-tests/stock-clients-on-a-starved-machine.md).
- The server's test of sweeping needs one leader for about three seconds, in one of three tries. It failed in every run with injected handovers, and in no other.
- The Python snippet of docs/reference/commands.md met `CLUSTERDOWN` once, with a handover every 0.7 s.
- With two cores to itself, `test` took 281 s and `test/drills` 330 s, using 1.5 and 1.7 cores. Only a lighter load would make them much shorter, so they are as they were.
- `TestTheCostliestCommandsOnHashesAndListsAreHarmless` failed once at a load average of 350, before its attack had begun. The leader had handed over, since its rounds took 13 ms and another voter's would take 8.7.
  The test blames the machine only for a stall of 20 ms, which suits a leader that falls silent, while a handover needs only rounds of over 5 ms. So a disk that others keep busy is the likely cause, but that is not proved:
  20 runs at load averages of up to 150 all passed. The test's limits are unchanged, and its failure now gives the stall and the error.
- A voter that had just started once logged `recovery required` for two seconds, on a starved machine. Two slots were between voters, and by its evidence only a refused copy had answered for the leader's slot.
  A leader that had died there would have left the same evidence, so the latch was right, and it ended when the leader admitted that voter. `TestALatchEndsByItselfWhenAStalledVoterRunsAgainBesideItsCopy` is that case.
  The alert waits 15 seconds, so it would not have fired.

## Later failures on a crowded machine

`client.TestFiveHundredClientsThatStartTogetherAllConnect` failed in two runs at once, at load averages of several hundred: a few clients reached the ten seconds after which `Dial` gives up, as documented.
It passed three times of three on two cores of its own, and was not changed.

At `b9aa139` the README's test command **failed** in a fresh clone, on two cores and without root, while other work loaded the machine's disk. Every package passed but `test`, which took 29 minutes and shared those cores with the drills.
`TestStockClientsSeeOnlyRedirectsInAResize` got `TRYAGAIN` and `UNKNOWN` where it allows only redirects, and a `recover` in `TestAfterALossyRecoverEachAliasIsOnOneSessionThatALookupFinds` outlasted its limit. Neither saw a wrong answer.
With the two cores to themselves both passed. Beside the drills again, the first failed once more. No test was changed: the command now runs one package at a time, and allows each 90 minutes. **It has not yet been run whole in that form.**

## At a load average of 900
One run of CI shared its 32 cores with the audit and the outside check. Three of its failures in `cmd/muster` have no fix, and their tests are unchanged. That package now runs at most sixteen tests at once, as `test` does.

- `TestARollbackIsStillNoticedWhenEveryWitnessHasMoved`: `host remove` had made all its twenty moves when the rig's time for a command ran out.
- `TestARepairOfAliasesThatMakesNoProgressEndsAtTheTimeout`: the survey did not end within half of its `--timeout` of 20 s. [Repeating a survey](bugs/a-plan-writes-off-a-slow-voter.md) for a slow voter may have added to that.
- `TestAnUpgradeBeforeTheRepairDoesNotMakeASessionThatHasComeBackLookSound`: two restarted voters found their client ports in use. The cause was found in the second hunt.

## A second hunt

Three runs of CI in a row then failed, each in another test. So the trouble was injected again, all at once, with about twelve fleets on four cores, where a round took 300 ms:
each leader handed over every 5 s on average, every sync stalled for 1.5 s in each 23, and each process stopped the world for 0.3 to 1.5 s (a voter once a minute, tests and commands every 15 s).
Stopping the world from inside, unlike `SIGSTOP`, does not disturb the rig's own pauses.

| what failed | cause |
|---|---|
| The ports in use, above | Not the rig's ports, which was the first guess. `migrate` starts a local fleet's voters itself if none answers, and the test's had yet to. The clue was that the migration succeeded with three of a witness's five voters "dead" |
| The impostor's parcel | The real leader overruled the forged route after five seconds, and the move then simply succeeded |
| `redis-benchmark` | It made 500 rounds in a row, which took over a minute, and it ends at any new leader |
| Any boot of a fleet | [A bug in `form`](bugs/form-takes-its-own-work-for-a-loss.md) |
| Refused storage was changed | [A bug](bugs/a-refused-process-writes-into-foreign-storage.md) |
| `rotate authority switch` | It refused at once if one voter took two seconds to answer. It and `user` now look again for five seconds, as other commands do |
| Nudsf answered 504 for 413 | Rightly: an earlier attempt had gone unanswered |
| ioredis found no node | It allows its first `CLUSTER SLOTS` one second |
| The comparisons with Redis, the long pipeline, the C example | Each needs one leader for hundreds of rounds. Through the proxy the connection was closed, probably over a write in doubt; that was not traced |

[These tests were changed](changed-tests/found-by-injected-trouble.md).

About 480 tests ran once each, and 18 failed. **Six of those have no fix:**

- Three had `host remove` or `rebalance` refuse a group that was not whole for five seconds (`moves.CheckPatience`). A longer wait for a voter that is only slow, and only where the command would refuse, is the next thing to try.
- Two in `test/sites` never got one look in which enough voters answered within two seconds. There were about twenty fleets on the four cores by then.
- One rolling upgrade was still advancing after its 90 s. Counting the rig's limits from the last progress would cover that, and the twenty moves above. It was taken back, since it is a longer limit.

Beside those twenty fleets five drills failed a wait of 90 s, with median writes of 0.35 to 8 s, and three so reported promise 3 or 4 as broken. None reported a wrong answer.
Four of the five were run with about half as many fleets beside them, and the same injected trouble, and passed. `drain` was not. The fast tests of seven packages passed with a pause every two seconds.

## A third hunt: a host that stalls

CI's host stood still for about a second, and a leader stepped down. To imitate that, the whole process tree of a test was frozen by a cgroup, or its file system was frozen, for 0.7 to 1.5 s every few seconds.
Both deposed leaders. About a dozen fleets shared six cores meanwhile.

A second pass over `test`, and over two thirds of `cmd/muster`, froze a random half of the processes instead.

Five tests failed, and [were changed](changed-tests/a-measured-stall-is-not-a-voters-fault.md). No test saw a wrong answer. Most tests ran only once in each pass, so one that is exposed for a fraction of a second may have been missed.
