# Were the changed tests eased?

Between `47451f2` and this review, many tests and checkers were changed by whoever changed the code under them. A reviewer who wrote none
of that code read every such change, and every change to a test that had been added meanwhile. The question for each was whether a limit,
a timing, a workload, a seed or an assertion had become easier to pass.

## Eased, and made strict again

| what | how it had been eased | now |
|---|---|---|
| `sim.Settle` (`17491ce`) | Its new first phase had 100 s of its own, so a group with no duplicate had 200 s to recover instead of 100. | Without duplicates both phases share one limit. Removing duplicates is a fault, and still starts the clock again. |
| `formats.TestConstants` (`1ed8711`) | The golden signature was regenerated with a new field, and so stopped pinning the order that a `47451f2` voter verifies. | The first signature is back, and matches. An order with every field has a line of its own. |
| `routes.TestOnlyAGroupItselfCanSayWhereItIs` (`150ce04`) | Each forgery went to a fresh voter, so one that has met a forgery was no longer tried. | Each goes to both. |
| `test/hostile`, `expectHarmless` | Any election bought an attack two more tries, and hid a malformed reply. | Another try needs a measured stall of the machine: 20 ms in a sync, or in a voter's wait for a core. A malformed reply always fails. |
| the memory test's catch-up (`641ebcd`) | It freed a sixth of the store instead of a twentieth. Its other change was right: rewrites had stopped silently at `OOM`. | It leaves the store a twentieth short of the limit, by `INFO`. |
| the resize drill's stuck move (`c10acb7`) | The move had to stay unfinished for 1 s instead of 8. | 8 s. |
| the audit (`b212d1c`) | 10,000 operations a second instead of 15,000, half of the closing faults in each group, and ten redirects instead of five. | As before. Only the new fleet that resizes gets ten redirects, and it has no closing faults. |
| `TestAWriteSlowerThanTheAttemptTimeoutGetsItsAnswer` (`d8537f3`) | It delayed the request, where it had delayed the reply to an applied write. | It does both. |
| `TestTheWireAllocatesNothing` (`843fda7`) | It was deleted with the private driver. | It tests the Go client's encoder and parser. |

The tests pass as restored, and the audit's runs are in docs/evidence/audit.md. One run found a bug in `test/hostile` itself, which took a refusal for a session and panicked.

## Changed, and as strict

| what | why it is no easier |
|---|---|
| `Settle` skips its first phase; dead wildcards count as silent (`17491ce`) | The skip is only of the new demand, and only in scripts beyond the limit. Nothing can probe a wildcard, as docs/design.md says, and no earlier run had one. |
| `awaitsThirdVoter` (`5a289aa`) | It excuses, in the first phase only, a learner whose promotion would cost the quorum. The second phase still demands five ready voters. |
| allowances for slow disks, and room for the ballast (`5b11651`, `2b350b8`, `1fb4e3e`) | They are zero unless a run has a slow or nearly full disk, which is a new fault. The allowance is generous (1,000 syncs), so it shows that a group recovers, not how fast. Ending a stall is what `Settle` always promised. |
| the slow reader's load (`857b25d`) | The race that the reader used to lose by luck is now forced, and the heavier load only shortens each try. Its mutant is caught. |
| mutants moved or rewritten (`ded4d08`, `318953f`, `b579184`, `d649c4b`) | All 34 mutants of `47451f2` remain, two of them renamed, and every mutant must be caught in CI. |
| the referee in runs with several groups (`bad4332`) | An alias and its session may be in different groups, so clients check it there. Runs of one group have both checks. |
| front end (`b974eed`, `6a21052`, `174ce22`, `9175194`) | The limits have the same values. A client that does not read now gets every reply. Shedding needs `CLIENT UNORDERED`, and `order_test.go` covers the other connections. The new patterns are those of a real Redis. |
| hash tags in tests of several keys (`fdd5086`, `e03c390`) | Keys of different hash slots are now refused, as in Redis Cluster, and the differential test checks that. |
| golden formats (`7919687` and others) | Fields were added. The disks of `47451f2` are still read by tests of their own. |
| `MaxCalls` in the test of 10,000 concurrent calls (`0c7e3f9`) | The calls and the assertions are the same. With the default bound a slow machine would shed some, which other tests cover. |
| the Go client's scripts and the load's driver (`d8537f3`, `5a91a56`, `843fda7`) | The same cases run through a relay on the wire, and through the shipped client. |
| drills, rig, audit and scale (`0bad285`, `15498b1`, `175ced2`, `e1f86ca`) | Superseded processes now stay until the group has shown that it lives with them. The drills that ran on loopback still do. |
| kube, page, containers, users, backup (`3f9b3df`, `22e95c1`, `5b3230a`, `f2fee07`, `3b40cf2`, `752c596`, `3485d6f`, `6c9b456`) | They follow new ports, messages and credentials. The page's bound on its history moved to `view_test.go`. |
| the balance of creates, deletes and events (`0ed47cd`) | The test was wrong: a write that is resent for longer than the window for IDs is in doubt, as the documents say. The balance now says explicitly that it excuses no other write. |
| `f29e9c9`, `d19847d` | The first removed a net that could match no message. The second overwrote tests of `ErrLost`, and `07dc435` brought them back. |
| marks, resize, rounds and scale (`b528acc`, `00a1159`, `318953f`, `58f244f`, `fa5580d`, `169c76e`, `a4d240b`, `407f375`, `6ff3854`), `b74ed39`, `964743a` | New cases, checks, fields, headers and wording. No limit or assertion was loosened. |
| `server`'s wait for a leader (`c7b63ab`), `9402405`, `c0528a5`, and the renamings | They demand the same or more. |

## The audit's own changes

A second auditor, who wrote none of it, read every change to the existing files of `tools/audit` from `47451f2` to `13e50c6`.

| change | verdict |
|---|---|
| a default rate of 10,000 (`b212d1c`) | **Eased**, and 15,000 again since `15b47ff`. But the runs up to `6814f40` were made at `-rate 6000`. |
| one lister for the fleet, pausing 40 ms between pages instead of 100 | **Eased.** It listed the groups in turn, so about half of the failovers met no cursor. It now pages through all groups side by side, and pauses 100 ms. |
| one reader of events for the fleet | **Eased.** While one group was down it read nothing from the other, and so could have missed an early event. Each group has its own again, except in the fleet that resizes. |
| ten more kinds of shuffled fault, in the same 160 s | No check is looser, but a run deals each old fault less often, and one run on a busy machine does not get through the deck. `-only` can deal the rest. |
| seeds of `3*seed+i` instead of `2*seed+i` | As strict. Three fleets need three seeds, and the longer deck had changed every old schedule anyway. |
| 500 of the 2,000 sessions are written only by the Go client | As strict. They are checked and read back like the others, and the same pipelines now contend for fewer keys. 375 can expire instead of 500. |
| overload | As strict. The followers stall four times instead of once, and the flood lasts 1.8 s instead of 1.5. Order is checked on the four connections that are promised it, and the other four bring shedding back. |
| the fork pauses the other group, and lasts 8 s instead of 6 | Stricter. The 8 s is how long two eras may serve, and no deadline. A missing latch now fails the run, where it used to be only printed. |
| the counters of "files seen" are gone | As strict, since nothing was judged by them. The counts of spoiled reply segments remain, but a report no longer shows that snapshots were taken. |
| the fleet that resizes has no closing faults, and may end with three groups (`6814f40`) | As strict as `47451f2`, whose two fleets still have all eight in each group. Damaged reply segments during a move are therefore not covered. |
| a run ends when a group first stays down (`29b716c`) | As strict. The wait is still a minute, it counts as a breach, and the record so far is still checked. |
| operations after `endOfRecord` are left out; a listing may repeat a session | As strict. The record used to end at the same point, and the repeats are allowed only while resizing, as documented. |

The same auditor wrote the two repairs. Someone else read them later, as the next section says.

## Checks that had gone red

- The mutant "a survey restarts a slow reader" survived, since a later fix makes a slow reader ignore a survey that comes just after a scan.
  Its test now sends twelve surveys over the minute instead of one.
- `TestNothingIsAllocatedPerCommand` allowed 20 allocations for 300 commands, only because the race detector makes `sync.Pool` forget. With
  smaller bursts that came to 24. It now allows 2: on average in an ordinary build, and in the best of 200 runs under the race detector.
- Package `test` ran into the ten-minute limit on a crowded machine, both on two cores and under the race detector, because its other tests waited for the slowest
  drill. The drills are now `test/drills`.
- On two crowded cores `test/hostile` met elections before its attack had begun. An attack that meets a measured stall at all three tries now
  makes the test skip, once the other attacks have been judged. In CI, where nothing may skip and the package runs alone, it still fails.
- `redis-benchmark` gives up when a leader changes, which a busy machine can cause. `TestRedisTools` starts it again after that one message.
- With its store full again, the memory test twice found that no follower had needed a snapshot. A first guess, that the store had not been
  filled, was wrong. A rewrite counted a key as done even if it had got `OOM`. It now sends each such key again.
- At a load average of 300 a move took over a second, and a stock client got the documented `TRYAGAIN`. Its test now accepts that, but only
  for a call that has waited a second, and the counter must show that the call was not applied.

The audit's second auditor read these last changes, and wrote none of them. It did not run them.

| change | verdict |
|---|---|
| twelve surveys, and two allocations (`37a8ede`); the balance of events (`396070c`) | Stricter. Under the race detector the best run now counts instead of the average, but the ordinary build checks the average against a tenth of the old limit. |
| the drills' own package (`8a578b4`) | As strict: the same twelve cases, flags, seed and assertions. |
| `test/hostile` skips after three measured stalls (`8a578b4`) | As strict in CI, where a skip fails. Elsewhere it is easier: what was a failure is now reported as no verdict. |
| the memory test's rewrites (`7793880`, which replaced that part of `2bef375`) | Stricter, since every key must really be rewritten. |
| `TRYAGAIN` in a slow move (`13e50c6`) | The test was wrong to forbid a documented reply. It is accepted only after its second, and must not have counted. A move that is slow no longer fails this test. |
| `redis-benchmark` starts again (`2bef375`); the sweeper's test has three tries (`c52af4b`) | As strict about their subjects: one whole run must pass the same assertions, and a leader that stays and does not sweep still fails. Neither asks for a measured stall, so neither would now notice an occasional needless change of leader. |

That auditor's own change (`f6bf209`) was read by someone else. It is stricter: every group now has an open cursor and its own reader of events.

## After the work on crowded machines

A third reviewer, who wrote none of the code, read every change to an existing test, checker, harness, mutant or `.ci/run` from `09afd13` to `bcc115b`.
Where reading left a doubt, it planted the bug that the test is there to catch.

| what | how it had been eased | now |
|---|---|---|
| `rig.Fleet.WithLeader` (`bb504df`, `1c24d9b`) | **Any** failure was forgiven if the leader changed during the step. A planted bug made one read miss a key that existed, and then made the leader hand over. The comparison with Redis passed. | A step is run again only after a refusal, a broken connection, or a difference that an election rightly causes, such as a null from `EXEC`. The planted bug fails the comparison. |
| the expiry feed's checker (`20c11be`) | After a recover, the last acknowledged page could come again even if it had been acknowledged long before. | Only if the recover came between the page's reading and the answer to its acknowledgement. 600 seeds pass. |
| the sweeper's speed test (`79e0ef0`) | A batch was repeated after any error, even if a reservation had vanished at once. | That fails, unless the sweeper's two seconds of grace have passed. |
| `TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut` (`005ef65`) | The second restart used an earlier copy of its directory, in place of the directory itself. | It does both. |
| `PromotePreferred` (`1e6303f`, `1c24d9b`) | These tests no longer show that leadership returns to the preferred voter unaided. With a planted bug that passes over a voter whose name leads elsewhere, `TestClientsAndStatusFindALeaderWhoseNameLeadsElsewhere` passed. | They are unchanged, since waiting needs a quiet machine. The simulator catches that bug, and one that never hands back at all, and both are now mutants. Two drills still wait for it with real processes. |

With each leader made to hand over after 0.3 to 2.7 s, the six tests of package `test` that were tried still passed, and so did two of `test/hostile`.
`TestCostlyWritesCauseACheckpoint` did not. Since `1c24d9b` it needs one leader for all of its 4,000 touches, where it used to ignore their errors.

| changed, and as strict | why |
|---|---|
| the pinned `LogTime` (`297e7a2`) | 2 s is the old default, so the test is what it was. It fails if log time alone is marked. No other test takes a limit from `LogTime`. |
| "judged against answers that are older" (`1cd06a4`) | It makes the same fault in the moved code, and the same test catches it. |
| mutants that were mended (`005ef65`, `1614208`, `c7463d0`, `e51352b` and others) | Each still makes the fault that it names, and none was removed. Nine were run again, and were caught. |
| the last assertion of `TestADiskWithNoRoomToPromiseAsksForSpace` (`12d15e5`) | It was only added, and its mutant is caught. |
| the history check (`3d889d5`) | The check was wrong. A write that outlived its ID already counted as unanswered, and is now treated like any other such write. No answered call is affected. Like any unanswered create, it may now follow an expiry at any time, so there only the feed's check would notice an early one. |
| `coalesce` (`7dc664f`) | Half of the turns still pause, for the same 100 to 200 µs. But the client's own tests now seldom reach the rate at which it pauses. |
| the loop's unread input (`4ece271`), and the mass expiry (`040c97d`) | Each fails with its bug planted. |
| the C example (`df8b9fc`) | A wrong version fails any run, and only a run without the fault is repeated. A broken connection no longer counts as the lost reply. |
| refusals after a restore (`bb504df`) | The write is repeated with one ID, so a success cannot hide. |
| the client's scripts (`4f09c8c`), and the reservation used ahead (`79e0ef0`) | The tests were wrong to hold only one attempt, and to outlast the sweeper's grace. The assertions are the same. |
| the audit (`ef32f94`) | Every exemption is for the new sparse fleet, or for the new creates that end in `UNKNOWN`. The other fleets keep their seeds, rates, faults and checks. |
| `MayPanicWith` (`1bfbbd2`) | Only a new test sets it, and only for the first release. |
| `.ci/run` (`9553fe2`, `da80ea4`) | The same tests run, fewer at a time, and a package may take 30 minutes instead of 10. `test/hostile` always skipped under the race detector. |
| the referee (`20c11be`), the adversary (`dd0f0d3`), the decoder's fuzz test (`42ae067`), the golden move (`493f4cb`) | A new counter, two moves of unchanged code, and a new item. |

The reviewer wrote the repairs in the first table (`e9c4bba`, `f4c38b0`), so someone else read them, with every caller of `WithLeader`. Each is at least as strict as before, and none changes a limit, a workload or a seed, other than to add a case.
Every caller still passes on the refusal or the connection's error that an election causes, so none has come to need a quiet machine. That was checked only by reading.

## The last two changes

The auditor who ran seed 13, and who wrote none of the code, checked these at `0dca629`.

**The client's test of a loss just after a move (`110b280`) is as strict.** The old test required the loss to be handed to the new owner, which was the mechanism that had the race.
The new one requires that a call to the new owner waits for a verdict. It fails on the code before that commit. Unlike the old one, it stops short of the `ErrLost` itself, which `test.TestTheClientNoticesARestoreAfterAMove` covers.

**`TestStockClientsSeeOnlyRedirectsInAResize` (`821a334`) was wrong** to forbid a closed connection after an election, since [that is documented](../docs/reference/commands.md#order-and-overload), and keeps a pipeline in order.
A throwaway test with no resize had leadership pass away and back four times under rueidis. One command failed on a broken connection, and its repeat got the right count.

The new form is as strict about lost and doubled writes, because a repeated `INCR` must still get the exact count. It is as strict about closed connections whenever no former leader is elected again,
which was so in all four runs in which that was counted. With a planted bug that drops a connection at a voter's first redirect to another group, both forms fail. Three limits remain:

- The allowance is one count for the whole fleet and the whole run. So on a starved machine an election that closed nothing could excuse a connection that the resize closed.
- It can still fail wrongly. By reading, a voter also closes such connections at its first election, which is not counted. (The throwaway test saw one close as `connection reset by peer`, so at the auditor's advice that now counts as `EOF` does.)
- With rueidis, neither form noticed a planted bug that closes the connection gracefully just after such a redirect. The client probably meets that close while it refreshes its map. That was not confirmed, and the other clients were not tried.

## The Go client's losses

`client.TestALossFoundJustAfterAMoveStillStopsTheNewOwnersCalls` required that the new owner's call waits for another verdict. Losses are now kept by hash slot, so it requires `ErrLost` itself.

## `EXEC` after a refused `WATCH`

Redis runs a transaction whose `WATCH` got `CROSSSLOT`, and Muster now deliberately does not. So the comparison with Redis sends `UNWATCH` after such a `WATCH`,
whose error is still compared. Its seeds and other commands are the same. `frontend.TestAWatchThatWasRefusedFailsItsTransaction` checks the difference.
**When the default load of `muster bench` gained aliases and expiry events,** the fault tests that use it were given `--plain`, so that their load stays as it was. They are `TestLoadFollowsLeadersOverTLS`,
`TestErrorsStayTrueWhileLeadersAreCutOff`, and the test of the image in `deploy/shipped`. The first two have new twins with the standard load.

## Delayed marks
The simulator called a group settled while a slow holder's datagram was still on its way. In seed 3059037 of `sim.TestRandomWithTightLimits` that mark arrived just afterwards, the group rightly latched, and the referee, which no longer expected to run `recover`, failed. The referee now waits for delayed datagrams before it judges. Its time limit is the same.

## Hashes, lists and feature level 3

- `TestARollingUpgradeAndARollbackUnderLoad` went from the level before the newest to the newest, with `MSET` as the new command. It now runs twice, with the same steps: from level 1 to 2 with `MSET`, and from 2 to 3 with `HSET`.
- `test/hostile` derives an attack from its seed and the table of commands, which has grown. So a seed now names another attack. The default run still has one attack for each command, the old commands have their old targets, and no limit has changed. Its helpers now also clear away a key that is a hash or a list.
- The comparison with Redis has about twice as many shapes of command, so it sends twice as many commands. It sets a key before `GETEX` with `SET` in place of `SETNX`, since that key may now be a hash, for which Redis reports the type before a bad time.
`client.TestCloseFailsCallsInProgress` now wants `ErrClosed` of a later call, where it wanted `ErrUnavailable`. Tests that used `Client.Redis` use `goredis.New`, with the same settings.

## The record of moves as a cache

[The rule changed](record.md), so the tests that required the old one did too.

| test | change |
|---|---|
| `TestAStaleFolderCanNeitherMoveNorRecover` | It required refusals. Under a new name it has the old folder plan a resize and recover a group, and still requires that the group does not take its hash slots back |
| `TestAMoveFinishesAfterItsSourceHasLostEverything` | It waited for `status` to show an unfinished move, which `status` now sees has finished. It checks the folder after `move --finish` instead |
| `TestABackupAndARestoreFollowMoves`, `TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder` | Their moves have no deed, so they are still refused, in other words. The case of a group that is behind the folder is now `TestNothingMovesFromAGroupThatIsOutOfLine` |
| `TestARepeatedOrderGivesARecoveredTargetAnEmptyParcel` | No empty parcel is sent any more. `TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan` has the same faults. The test of a client's write in that case only has a new name. Two mutants of the empty parcel are gone |
| `TestRecoverFreezesAnUnfinishedMoveAgain` | Unchanged, but its operator now hears that the move has finished, so the mutant that freezes nothing is caught by `TestARolledBackMoveDoesNotDisplaceALaterOrder` instead |
| `TestRandomMoves` | It has more faults, and the check `emptied-in-silence`, so every seed takes another path. **The check `conflict` is weaker:** it skips runs with two folders or a lost one, and groups that have been destroyed. There a contradicted order is now right, since `recover` may reopen two moves as one (seed 119 at the time). Every run must still end with each move finished. A parcel from a destroyed group is not delivered late if the folder has been lost or copied, which is a stated limit |
| `TestAParcelOutlastsARollbackOfItsTargetThatNoMarkShows` | It looked at one instant for the source to say "held", which it does not after a batch has gone to a follower, as one in five does. It now waits for that, and requires the rest as before |
| `TestAMoveDoesNotWaitForTheNextPeriodsMark` | It gave the whole move 250 ms, which failed at seed 51, since the simulator sends one batch in five to a follower and the courier then backs off. It now gives each side 100 ms from its step to a holder's acknowledgement. It catches the same mutant. |

## Users' accounts, and waiting for a handshake token

- `loop.TestAFloodIsTurnedAwayAndNobodyElse` and `loop.TestThoseWhoShowACredentialAreNeverTurnedAway` were rewritten for a limiter that waits, on a fake clock. Their floods and their bounds are the same.
- The fake socket of `frontend`'s tests now offers input from inside `Resume`, as the real one does. No assertion changed.
- `test/hostile` writes its floods through a buffer, so that thousands of connections can share one copy. A lone attack's commands and seeds are the same.

## The fixed wait for a busy leader
These in `sim` described adaptive rules that were [deleted on purpose](timers.md), at a price in failover time.

- `TestABusyLeaderIsReplacedSoonAndLessSoonEachTime` allowed 30 ms beyond a wait of 70 ms. It allows the same 30 ms beyond the new wait of 140, and the doubling now begins with the second loss.
  `TestOneSettingDecidesHowSoonALeaderIsSuspected` keeps the old limit of 100 ms, with the setting at 70.
- `TestAStarvedLeaderIsNotReplaced` and `TestALeaderIsNotReplacedInTheBurstThatBeginsItsLoad` have new names and the same stalls.
- `TestAShortStallOfTheWholeMachineCausesNoElection` is weaker: its stall is 130 ms in all, and was 180. The rule that let a follower discount its own stall is gone, and a longer one now causes an election.
- `TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait` could not gather three roll calls if the voter under test began one itself. Its surveys are now held back.

## A client that repeated a write for ever
In seed 5203570 of `sim.TestRandomWithTightLimits`, the simulated client repeated one create for 274 s, which is beyond the two minutes for which an `ID` is remembered. The session expired in between, the create was rightly applied three times,
and the check of expiry events failed. The client now stops after nine tenths of the window, as a real one does, and the write counts as unanswered: it may take effect once. The checks are unchanged.

## The bundle

Tests that copied files to hosts by hand now join the hosts, and keep one behind by holding its folder's lock.

- `TestRotationUnderLoad` has the same load, steps and kills, each with two hosts ahead of three. It now also repeats each step. The wait after a kill leaves out only the new `bundle` check, which that state fails on purpose.
- `TestUsersChangeUnderLoadWhileVotersAreKilled` no longer restarts every voter first to take the passwords file away, since a host never has it. It requires that each change reaches all five hosts, where it required that none had.
- `TestResizeOnHosts` still requires that nothing moves while one host is behind. It no longer requires that `up` refuses a host with no voters, which now waits for some.
- `TestAThiefsOwnEraFencesNoVoter` and `TestFormIsSafeToRepeatEvenWithoutItsRecord` delete the folder's bundle too, which would otherwise undo their edits.
- The test under systemd joins its hosts. Its lasting fault now moves the host's key and join file away too, since `up` would put `fleet.toml` back.

The simulator's `recover` now asks the other groups first. An operator whose folder has been lost or copied confirms no plan that names a silent group, and after ten seconds ends that group's faults.
Its first versions waited without a limit for a dead process or a very slow disk, and several seeds failed for liveness on that. The limits of those checks are unchanged.
- `deploy.TestAHostThatMissedAChangeRaisesATicket` made one voter differ by restarting it after `rotate routes`. Running voters now take those keys too, so the voter starts from a folder that missed a new user.
- `TestAClientThatAloneCannotReachALeaderSaysSo`: such a client is now served through a follower. So the test hides `CLIENT SPLICE` from the voters, as if they were of an older build, for which it needs a fleet without TLS. It requires the same error as before.

## A review of the changes since `2d2e0b2`

A reviewer who wrote none of the code read every change to a test, a checker, a model or a mutant that `2d2e0b2` had, up to `b9d9225`.

| eased without need | how | now |
|---|---|---|
| the simulator's `conflict` | It was off in every run with a copied or lost folder, and for every destroyed group. | It is off only if another order has one of the hash slots at the same epoch, or if the group was destroyed *and* a folder was astray. Of 130 excused answers in 400 seeds, 129 were of the first kind. 1,000 seeds pass. |
| the client that gives a write up | A write that is given up is no longer open, so "every write is answered" could pass though one never would be. | It then sends another write to that key, which must be answered. |
| the busy leader's failovers | The limit followed `Timing.Suspect`, so a raised default would have passed. The third failover had no limit, so the wait could grow fourfold at once. | The limit names 140 ms, and the third may take twice that. The older lower limit of the fourth does not hold for every seed (7 and 21 miss it), and is unchanged. |
| `spec`'s bounds for a move | Three moves with a disaster had gone to `-large`, though they take 6 s. | They always run. |
| the sweeper's grace, and the byte that holds a busy leader's turn | Both tests were deleted, though their code remains. Neither was listed here. | Both are back. |
| the limiter's honest clients | They could now be kept waiting, unnoticed. | No time may pass. |

| weaker, on purpose | why |
|---|---|
| the stall of the whole machine, and the 140 ms; five mutants of the adaptive waits | Their rules were deleted. One of the five, the busy leader's promise of a message, was not listed here. |
| the empty parcel, with two mutants and one of `spec`; the refusals of a stale folder; `spec`'s mutant of the folder's lock | The record of moves is now a cache. `emptied-in-silence` and `the_fleet_can_be_mended` are new, and no disaster excuses them. |
| no late parcel from a destroyed group, and no plan with a silent group, once a folder is astray | Both are stated limits, and mutants of `spec` show that they are real. Runs with one folder have neither allowance. |
| `spec` no longer has three groups with two moves and two disasters | The model has grown, and with one disaster that is already 5 million states. Only the simulator covers it now. |

These are as strict: `test/hostile` (the same lone attacks, limits and checks of replies); the holders (the five that are spread have the same assertions, and the others have a new one);
the alerts (a vanished group is now tried on a real fleet); rotations, users and resizes with the bundle; the comparison with Redis; and the load's `--plain`.

## A folder that was lost after the faults had ended
`sim.TestRandomMoves` loses the operator's folder at a random time, which could fall after the last command of a short run had rebuilt it. In seed 7003604 the final check then compared the groups with an empty record.
The run now waits for that loss before its last command. No check or limit has changed, and a loss that used to miss its run altogether must now be mended. It can no longer strike in the middle of that last command.

## A check of a history that did not end
In seed 7102056 of `sim.TestRandomMoves`, the search for a linearization had not ended after five minutes, since it explored the same state again for every order of writes that led to it. It now remembers its dead ends,
and finds a valid order in 12 s. It accepts and rejects the same histories as before.

## Events that a recovery strands
If `recover` freezes a group's last hash slots, its unread expiry events cannot be read until it has a hash slot again. That limit is documented, and the check of events skips such a run.
In seed 6000224 of `sim.TestRandomMoves` the check did not skip, because another move to that group had been ordered. The folder was then lost, and that move never began. Moves to the group no longer count against the exemption, which is thus a little wider.

## Tests that depended on a quiet machine

| test | change |
|---|---|
| `TestARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst` | Stricter. On a quiet machine it rolled the move back before any voter had its route, so the move was forgotten and never made again. It now waits for the route, and requires the move in the plan |
| `TestAnAliasTokenOutlivesANewKeyAndARestart` | It held a token unused through a rolling restart, and the sweeper rightly revokes one after two seconds. It now uses the token before, and repeats that write afterwards. It still fails if voters forget the old key |

## Consumers that wait, and a sweeper that counts

- `sweeper.TestUnusedReservationsStayAFractionAtAnyChurn` modelled the pacer, and went with it. `TestWorkFollowsWhatThereIsToFree` models the new rule, which lets [more stay unused](many-clients.md#the-sweeper-counts) in a large fleet. The tests on real voters are unchanged.
- `frontend.TestNoCommandTakesANameOutsideThePrefixes` expects `EXPIRED.NOTIFY` to need the role `write`, though it changes nothing.
- `hostile.TestEveryCommandIsSentInAValidForm`: it sent every write with one `ID`, which a command that always has an `ID` was rightly refused. Each write now has its own, as in the attacks.
- `TestTheUnitUnderSystemd`: its hosts had their loopback interfaces down, so two voters on one host could not reach each other. `host remove` then waited for ever if a leader shared a host with a holder of its marks. Every host now has that interface up. No step or limit has changed.
- `server.TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot`: it made one handshake at a time until one was refused, which takes over 50 a second. Under the race detector on a busy machine it ran for minutes. It now makes 32 at a time, with the same bound, and probes at the first refusal as before.

## Aliases after a recovery, and tokens of another key

- The simulator's `isOutOfLine` excused a refused order, and is gone. In its place the simulated operator, like the real commands, orders no move out of a destroyed group that its last rebuild did not find in line. Any other such refusal now fails the run.
- Its recovers after a disaster close the group to aliases, so its rivals for an alias stop there. Their checks were suspended by then. A new check of aliases, which no disaster excuses, runs at every commit of a fleet.
- The audit's `call` no longer repeats a command for ever if its token is of another key. That reply was `ERR`, which ended the call too. The checks are the same.
- The open bug about a group's own key needed an operator to be closed, so its test now has real voters, and forges the same token as a writer.
- The open bug about a session that has come back keeps its test for feature level 3. At level 4 the same steps must now give a refusal.

A second reader checked these by reading. The simulator's excuse is gone, and `move` does refuse a group that is out of line. "May be lost" is true, since the sessions went with the target's disks before the plan was made.
The audit's `call` ends on the same tokens as before. The open bug about a token of another key had become an ordinary test too early, and has a narrower test again.

That reader then changed these:

- The rig's and the audit's operators give `--allow-wrong-aliases`, since their tests recover groups below feature level 4 on purpose. The recoveries and the checks are the same.
- In `frontend.TestAGoodTokenOfAKeyThatAGroupLacksGetsTRYAGAIN` the counters now begin at a number with a letter, as real ones nearly always do. One of its 1,000 tokens had digits alone, and such a token now gets `ERR`.

Another reader checked these two, and found them as strict. The rig gives the flag only when it is demanded, and in the tests of `recover` in `cmd/muster` only three fleets that are held at an old level demanded it.
The tests in `overlap_test.go` confirm plans for emptied and for rolled-back disks without it, so they would notice a wrong demand. The audit always gives it, and would not. Three fleets that had been upgraded from 6876a3c, with emptied or with that build's old disks, did not need it.

## A source that is out of line
In seeds 7003036, 7003277 and 7004276 of `sim.TestRandomMoves`, a group lost all its disks, and was recovered just before another dropped a parcel for it. It then lacked those hash slots, and rightly said that an order to move them on
contradicted what it knew. `muster move` reports that, and `recover` mends it. The `conflict` check now allows that answer from a destroyed source whose map is behind the order. Every run must still end with all groups in line.
- `test/hostile`: it found the leader and then began to count elections, so one in between showed as a wrong reply. It now counts first. Its limits and tries are the same.

## A review of the changes since `b9d9225`

Another reviewer, who wrote none of the code, read the later changes to tests, checkers, models, mutants, the audit and `.ci/run`, up to `1813f4b`.

| wider than needed | how | now |
|---|---|---|
| stranded expiry events (`065743e`) | One such recovery turned off the balance of events for every key, even against an early or a surplus event. | Only missing events are excused, and only if that group ends with no hash slot. That excuses 15 keys in 1,000 seeds. |
| `isOutOfLine` (`bd477df`) | A destroyed source that knew of no move was excused even for a first move, which it cannot be behind. | Only for a later move. Its three seeds pass. |
| the sweeper's model (`4a2daf1`) | It lost the bound of 40% unused, which still holds up to 16 groups, and the case of 50,000 a second. | Both are back for 16 groups. At 50,000 a second the bound is one second's worth, or 50%. |

| weaker, on purpose | why |
|---|---|
| the sweeper's model at 400 groups | The new rule lets about 52,000 stay unused, however few are in use. A sweep takes no time in this model, so only the tests on real voters show that it keeps up. |
| the tests of `CLIENT PACE` and `CLIENT URGENT` (`253b31b`), and of longer rounds on a crowded machine (`20bb10c`) | They were deleted with their code. |
| the earliest time of an expiry (`1813f4b`) | The check was wrong to ignore writes that were never answered. It then allowed more than it had to, and [has been tightened](#the-expiry-that-an-unanswered-write-set). Keys with no such write are checked as before. |
| the folder's loss (`0616f23`) | The test was wrong. Every planned loss must now be mended, but none strikes during the last command. |

| as strict, or stricter | why |
|---|---|
| the previous reviewer's repairs (`b78a0ca`) | Each only adds a demand or narrows an excuse. |
| `TestAStolenOperatorKeyIsReplacedWithNoOutage` (`9a06241`) | The thief's commands must now fail, and the fleet must be healthy with no restart. |
| `TestAHostFromBeforeBundlesAdoptsOnlyItsAuthoritys` (`9a06241`) | The other hosts' certificates must now be gone, and all other files are still compared exactly. |
| the alias token and the rolled-back move (`cdced0a`) | A token is verified as its command is parsed, so a repeat needs the old key too. The move must now be in the plan. |
| the flood of handshakes (`f16df34`), `test/hostile` (`d6acf88`, `e737f3a`), systemd (`c081e32`) | The bounds are the same. An election just before an attack still buys another try only with a measured stall. |
| the audit (`7bed6b5` to `7a68233`) | The old fleets keep their seeds and rates, and gain checks and faults, so each old fault is dealt less often. `STALE` is newly allowed only in fleets that this rule never bound. |
| the search for a linearization (`705193d`) | It skips only a state that has already failed with the same calls remaining, so it accepts no new history. |
| `.ci/run` (`b8ae61d`), the mutants' build (`e68c0b6`), and the renamings | The same steps, tests and mutants run. |

**Seed 235 of `sim.TestRandomMoves` failed, and the test was wrong.** A late copy of an order from a lost folder began a move just after the last command had heard the groups.
The move finished, but the final check compared the groups with a record that could not know of it. If such an order is outstanding, the run now ends as before, waits for the order, and
runs the last command again. No check or limit has changed. Seeds 1 to 2,000 pass. This reviewer wrote that change and the three above (`2809c2d`, `857dbe5`), so someone else read them, and found no check eased.

## The expiry that an unanswered write set
In seed 7025193 of `sim.TestRandom`, a write that its client had given up took effect, with a short TTL. The check of early expiry knew only the answered writes, and failed. It now also counts an unanswered write's TTL, unless an answered write made that very version and set its expiry.

That was wider than it had to be, and is now stricter in two ways. An unanswered write can have set the expiry only after the last answered write that set one, so its TTL counts from the later of their two starts.
And a session that no answered write gave a TTL is now checked too; it used to be allowed to expire at any time. Seeds 1 to 500 of `TestRandom`, 1 to 300 of `TestRandomMoves` and 1 to 200 of `TestRandomWithTightLimits` pass.

## A cursor that went back
Seed 10021007 of `sim.TestRandom` panicked in the check of expiry events. The run was beyond the limits, where that check is suspended, and the disks had gone back to before a `recover`, which renumbers events.
The check turned the lower cursor into a negative index. It now compares without a sign, and demands all that it did before. `sim.TestTheFeedIsReadAfterARecoverIsRolledBack` panics without that.

## Orders that regroup a move
`session.TestAnOrderFromAStaleFolderChangesNothing` expected an order for part of a frozen move to be called a contradiction. The answer is now "frozen", so that case has gone to
`TestAnOrderWaitsForEveryParcelThatHasSomeOfItsHashSlots`, which still requires that it changes nothing. `muster.TestRecoverFindsADeedThatOnlySomeVotersOfAGroupRemember` restarted one voter of each group.
The test that replaces it restarts them all, and loses the folder, before each of two recoveries.

## A failover takes no connection, whoever wins

`client.TestAFailoverNeedsNoNewConnectionToTheNewLeader` waited for a failover that the one follower with a spare connection won. There is now a spare to [every follower](spare-connections.md),
so the test freezes the most preferred one together with the leader, and accepts no dial to whichever wins. It did not yet fail with the old client: see [the review](#a-review-up-to-962f290).

## A review of the last three entries
A reviewer who wrote none of those changes compared each with the check that it replaced.

| change | verdict |
|---|---|
| the expiry that an unanswered write set | Stricter. The new bound is never earlier than the old one. |
| a cursor that went back | As strict. Only an index changed its type, after the check that bounds it. |
| orders that regroup a move | As strict. An order for part of a frozen move must still leave the snapshot as it was. |
| the deed that only some voters remember | **It was less strict.** Every voter had the deed, so a `recover` that asked one voter of each group would have passed. Before the second recovery, four of each five now lose their files of deeds. The test also waited for `deeds.0`, though either of the two files may be written first. |

The reviewer also changed these, and added passes of an alias to the random runs, which sends every seed down another path.

- `sim.TestABusyLeaderIsReplacedSoonAndLessSoonEachTime` failed on 6 of seeds 1 to 60, at its upper bound. [The system was wrong](bugs.md). The third failover must now take two waits and the fourth four, each from 10 ms less to 30 ms more. The third had no lower bound, and the fourth's was two waits.
- `sim.TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain` failed on 4 of seeds 4 to 33, and again the system was wrong. It runs 18 seeds in place of 3, so that it meets that case.

Another reader checked those two, and found them stricter: each bound is the same or tighter, and the seeds include the old ones.

Every other named scenario passed on seeds 4 to 33.

## With the deadline for repeats

- The transcript `greeting` of package `frontend` has `DEADLINE` in the usage of `CLIENT`.
- The body of `sim.TestRecoverOutranksAndWritesOffAnEraThatItCannotSee` is now shared with a test whose group is formed by a clock that is ahead. Its checks are unchanged.

## Shared helpers

Many tests now use [shared helpers](harnesses.md#the-helpers-inside-the-tests). No limit, workload or seed changed. Three things differ:
the waits for `muster status` in `test` also require it to exit with zero, `fleet`'s `wantError` ends a test that it fails,
and Go clients and the load of the rotation tests end in the test's clean-up, in place of a `defer`.

## A host's two new files

A host now keeps `credentials/bundle.head` and `bundle.reserve`. `fleet.TestAHostGetsOnlyItsOwnSecrets` expects them, and `TestAnOperatorCannotStandInForTheAuthority` and
`TestAHostFromBeforeBundlesAdoptsOnlyItsAuthoritys` let them change with the bundle. `status.golden` has the new field `misdirection`, which older builds ignore.

`test.TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem` forked a group with a `recover` that could reach the five live voters, and overlooked them since their names led to copies.
A look now finds them, so `recover` refused and the test failed. It now requires that refusal, and that `status` does not call the group serving. Then it cuts the operator off
from the live voters, and goes on as before.

## With unfinished moves in `status`

- `cmd/muster.TestAMoveThatIsKilledAtAnyStepIsFinishedByRunningItAgain` also demands that `status` names the move that has begun. Its other checks are unchanged.

## A test that passed with its bug

`client.TestALookupDoesNotWaitForTheGroupOfAWrongGuess` allowed 90.5 s, and a client gives up on the wrong guess after 90, so it also passed at 2d2e0b2. It now allows 30 s, and fails there.
- With `-old`, the audit's clients sent `ALIAS ... INHERIT` to voters of `2d2e0b2`, which rightly refuse it, and counted that as a breach. They now wait until the group's last old voter has stopped. No check has changed.

## A review up to 962f290

A reviewer who wrote none of it read every change to the tests, the drills, the simulator and the audit from 12ce355 to 962f290. No limit, timing, workload or seed was eased, and the shared helpers check what the code that they replaced did. These changed:

| test | what was wrong, and what it requires now |
|---|---|
| `client.TestAFailoverNeedsNoNewConnectionToTheNewLeader` | **It passed with its bug.** One clean failover is enough for it, and the client from before ac05237 had one within 12 s, in four runs of four. Each attempt now has a new client, with no connections left from the last, and freezes the follower that the client would ask first. The old client fails three runs of three, and the new one passes ten of ten. |
| `test.TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem` | It was as strict: the cut hides the live voters only from the operator, and is healed before the old checks. `recover` must now also exit with an error. So must `rotate routes` in `TestTheKeysForRoutesAreNotRotatedWhileAGroupIsLatched`. |
| `loop.TestAFloodIsTurnedAwayAndNobodyElse` | It allowed 4 probes of 20 to be lost to [a bug](bugs.md). It now allows none. |

Another reader checked the last two, which only add a demand.

The election of 99af4da was compared with the one before in the simulator, with 400 seeds for each case. The leader was cut off, and one of the two preferred followers had the fault. The figures are the mean and the longest time without a leader, in ms, at a round trip of 70 ms. "Mixed" has two slots on the old rules.

| fault | before | after | mixed |
|---|---|---|---|
| it hears nobody | 788, 4,766 | 589, 2,024 | 622, 3,607 |
| nobody hears it | 735, 4,767 | 290, 328 | 416, 3,605 |
| each of its links is cut one way, by chance | 627, 3,823 | 373, 1,647 | 447, 1,647 |
| its disk has stalled | 857, 4,766 | 298, 1,833 | 480, 3,606 |
| all disks stall in turn | 874, 1,700 | 478, 1,136 | 776, 1,535 |

At a round trip of 1 ms the means are within 3%, though with disks that stall in turn the median rose from 301 to 500 ms.

3c538bb has a price. With every write of a client delayed by 250 ms, it learned of a frozen leader's successor after 25 rounds of its watchdog (10 ms each), against 14 before, in three runs of each. A delay of 100 ms cost nothing. `longestAllowance` bounds this, and it was kept.

## A password that met a split

The audit's operator took the password of `user rotate begin` only if that command succeeded, and ran `finish` regardless. After a split of the bundle it now runs `apply`, as advised, and moves its clients before it finishes.
No check, limit or seed has changed. `muster.TestAUsersRotationIsNotFinishedBeforeItHasArrived` also checks what a second `begin` advises.

Someone who wrote none of them read the changes of 1b4d8b9 to `client.TestAFailoverNeedsNoNewConnectionToTheNewLeader`, and of bd169ae and 962f290 to the audit. The first is stricter, and fails with a client that never uses its spares.
The others change no check, though with `-old` no alias is passed on while a group's last voter is upgraded, even in the manual fleet, which has no old binary.

## A change to the simulator that was taken back

Seed 15090007 of `TestRandomMoves` failed at dedba9d, where a process went on timing its surveys by a slow disk that the run had since mended. We judged the test wrong, and in cb3416b left such disks slow.
A reviewer showed that this had eased it, since the referee allows more time while a disk is slow: that seed passed in 183 s, where its limit had been 100. It also failed 22 of 7,000 other seeds. The next commit to the simulator took it back, and [fixed the system](bugs.md).

The change of the audit's operator in c49e39c was read by a second person. It follows the password that the command printed, and changes no check.

The margin that 04603b3 gave `recover` let the mutant "only a clock outranks a mark" survive its test. That test stays, and a new one with an era further ahead catches the mutant.

## A search for an order that did not end

On seeds 17018412 and 17045391 of `TestRandom` at a3dff32, the simulator's check of linearizability took tens of gigabytes. It now tries answered calls first, and skips an unanswered one that would change nothing.
Both histories then proved to be linearizable. A second person read the change, and found that it gives the same verdict wherever only writes go unanswered. An unanswered read, which proves nothing, is now ignored.

## Feature level 4

A resize needs every voter at the highest level that any offers, and says which that is. The test in `test/collections_test.go` therefore expects
"needs feature level 4" where it expected 3. `TestARollingUpgradeAndARollbackUnderLoad` names level 3 for `HSET`, where it named the newest level.
A second reader checked this: the resize must still be refused, and the upgrade test runs the same levels and commands as before.

## A plan that named a standby

The test of `recover` beside a standby required that a mere plan restart the group, which [was the bug](bug-a-plan-of-recover-restarts-the-group.md).
`TestAPlanOfRecoverLeavesAStandbyAlone` has the same faults, requires that the standby still stands by, and then that the group is whole once the slot's own host is back.
A second reader checked this: the old test did require the bug.
Two scenarios required the state `refused` of a copy that could still be seated later, which [was the bug](bug-a-refused-copy-is-seated-later.md). They are now
`TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits` and `TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies`, and require `waiting` with the same grounds, and that the copy is not ready.
The simulator's demand that a group come to rest accepts that state where it accepted `refused`. It still rejects `waiting` with no grounds.
A second reader checked these two scenarios and that demand. The faults and times are the same, and the old state was a wrong answer. Only the check for advice has gone, since a process that waits gives none.

## A roll call waits for the holders of its marks

These tests required a roll call to go on while its holders were silent, which is [the bug](bug-old-disks-served-while-holders-are-silent.md).

- `TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders` has one holder down, or one slow, within the old time limit. With all five slow it allows 40 s more, and still no operator.
  All five down is now `TestAnHonestRestartGoesOnByItselfWhenTheFixedHoldersReturn`, which also forbids a roll call before they return.
- The simulator's `slipThrough` empties the holders for the roll call and then gives them their disks back, where it had them down. The scenarios that use it are unchanged, and start from the same state.
- `TestAMarkThatIsNewerThanASurveysAnswersRaisesNoAlarm` has one holder down and not five. Its mutant is still caught.
- `TestAMarkThatDoesNotVerifyIsIgnored` forges one holder's mark and not five. `TestAMarkUnderAnotherKeyIsNoAnswer` forges all five, and requires a wait and no latch.
- `TestARollbackWhileTheHoldersAreDownLatchesWhenTheyReturn` forbids the old data to be served, where it required that.
- In `TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss` the holders' own group is restarted by `recover`, since its holders are down. That also begins new subdirectories, which is what the step tests.
- `TestMarksAreWrittenInTurnAndDisturbNothingElse` requires an error from a write with no subdirectory. `TestAFloodOfHoldersRepliesDoesNotPileUpForTheLoop` floods with replies that have no mark, and requires a forged one to be dropped.
- The audit's `restartWithoutHolders` and `slipPastHolders`, and the drill's restart beside frozen holders, require that nothing is served while the holders are paused. After that they require what they did before.
  The drill's holders that lose power are no longer awaited while their own holders are down.
- The random runs draw ten holders in one seed of five, where they drew five, and their referee now binds a roll call to every stored mark, whether or not its holders answer.

A second reader checked these, and the two scenes of the drills. The old tests did require the guess. The only longer limit is for five slow holders, which a roll call must now hear, and the audit and the drills forbid more than they did.
But no test of real voters was left in which a serving group latches when a holder returns, so `TestARollbackThatSlipsPastEmptiedHoldersLatchesWhenTheirDisksReturn` restores that.
A third reader checked that test, and `TestMixedBuildsHoldEachOthersMarks`, by reading. Both are new, and replace nothing. The second leaves out two power cuts in a downgrade by groups, which would fail: that is [an open bug](bug-one-groups-fault-reaches-another.md), with a test of its own.

## Naming the dead

`recover` now [refuses some plans without `--dead`](bug-recover-goes-on-beside-silent-voters.md). The operators of the rig, the drills and the audit pass the flag when the command asks for it, so they confirm the same plans as before.
`TestOnePlanRecoversEveryLatchedGroup`, `TestARetiredGroupThatIsRolledBackSendsItsSessionsAgain` and the test with containers pass it by name. No check has changed.
A second reader checked this, and ran the test with containers, which passed.

## Folders that stay old

`recover` and `restore` now bring their folder up to date. `muster.TestAFolderFromBeforeAGrowNamesTheGroupThatItCannotAsk`, `muster.TestAnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks` and `muster.TestRestoreReadsTheLogsOfALatchedFleet`
are about folders that are behind, so they now split those from the fleet's bundle first, which keeps them from catching up. No assertion has changed.
`status.golden` has the new fields `unlisted_data` and `with_authority`, which older builds ignore.
A second reader checked this. A split folder takes the same path as an old one did, and the assertions, limits and workloads are the same.

`status.golden` later gained `has_served`. The open bug of a group that is added on old disks was narrowed, so its test now uses a retired group. It also requires that the source keeps every session,
and `muster.TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet` that the first case serves nothing.
A second reader checked this. The old case is now a regression test that requires more, and the open one still requires that old sessions are served. The narrowing had missed a group with one empty directory, which is now fixed and tested.

## Events that a recover had stranded

The simulator excused missing expiry events whenever a `recover` had frozen a group's last hash slots. That excuse is gone. `Fleet.Settle` now lends such a group a hash slot,
as `resize` does, and every event is then required.
A second reader checked this, and found it stricter. The workload of `TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiring` was also changed soon after it was written: the first passed with its mutant, and the present one catches that.

## Tokens of the first release

The test that such a token still adds its alias pinned [a bug](bug-computed-token-shares-an-alias.md). `frontend.TestAWriteThatIsRepeatedWithATokenFromBeforeAnUpgradeGetsItsFirstReply` replaces it.
It sends the same two writes in the other order, and so still requires that both forms of a token count as the same arguments.

`frontend.TestAnotherGroupsVoterCannotStoreAReplyWithOnce` now proves its group before it revokes, as a sweeper must. Its assertions are the same.
A second reader checked both: the old test did require the bug, and the new ones are as strict.

## Aliases that are closed after a recovery

Two tests of open bugs now require the right answer: `test.TestAGroupRefusesCommandsOnAliasesUntilARecoverHasRepairedThem` and `test.TestALookupWaitsForARecoveredGroupThatTheClientCannotReach`.
`muster.TestAnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks` recovers a group beside one that is down, so it runs `recover --aliases`, as that command advises, before it requires health. The operators of the drills and the audit do likewise.
No check, limit or seed has changed. `formats.TestConstants` leaves the new field out of the first release's order, whose signature is the same.
A second reader checked this by reading the changes. The two tests require more than before, and the others only gain a step that `status` advises, before the same checks.
That step is a real cost to operators, which the changelog states. The drills take it only if `status` asks for it, so they would not notice a `recover` that failed to make a repair which it could have made. The tests in `test` do.

## Replies that are kept for longer

A group now [leaves feature level 1 as soon as it can](bug-repeat-outlives-the-window.md), so tests that needed five newer voters to stay there had to change. No limit, seed or load did.

- `sim.TestANewFeatureWaitsUntilEveryVoterHasIt`, `TestAVoterCorrectsItsLevelInTheRoster` and `TestAWriteIsRepeatedAcrossTheFirstUseOfANewFeature` form their group at level 1 and upgrade four voters, where they formed it at the newest level. Their checks are the same.
  `TestANewFeatureWorksWithAVoterDownAndAfterARollCall` uses a write of level 3, since level 2 is no longer new to its group.
- `test.TestARollingUpgradeAndARollbackUnderLoad` rolls back to level 1 from four upgraded voters, since a rollback from five is now refused. Its case for level 3 still rolls back from five.
- `muster.TestStatusSaysWhenARollbackIsClosed` makes the same checks one level higher.
- `client.TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused` holds its repeat for 40 s, and the ID now outlasts that. So it also requires that the voter refuses the repeat as late.
- `sim.TestRepliesComeBackFromReplySegmentsThatEarlierSnapshotsWrote` sets the window under which replies are kept for as long as they were by default. Its checks are the same.
- The mutant "a leader's stall counts as log time" names a new test, since the three minutes of its old one no longer outlast an ID.

A second reader checked these. The changes to the simulator's levels and reply segments, to `status` and to the client's repeat are as strict, and the mutants of levels and of reply segments are caught. Two things had been eased:

- **Three tests had been left as they were, and no longer outlasted an ID.** The mutant "a moved reply keeps the source's deadline" survived `sim.TestAResentIDGetsItsFirstReplyAfterAMove`. That test, `TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce`
  and `TestAWriteRepeatedAfterALongOutageTakesEffectOnce` now wait longer by as much as replies are kept longer. That mutant is caught again, and so is that of the stall, by its old test.
- **One rollback from five upgraded voters was lost.** It cannot be restored at level 1, which a group now leaves on purpose, so that case now requires `status` to say that the way back has closed.
  `test.TestOrdinaryLoadLeavesTheRollbackFromTheNewestLevelOpen` rolls back from five, from level 4 to 3. With `MUSTER_FEATURE_LEVEL=1`, the real first release passed `TestMixedBuildsServeUnderLoad`, which rolls back from five too.

`test.TestAnAttemptDoesNotSurviveALongCutInItsClientsKernel` passed without its fix in 5 runs of 60. In the four of those that were traced, a roll call had followed the cut and closed every connection. It now accepts only a reset.

A third reader checked these repairs by reading, and found each stricter. The three waits are longer only by the added memory, the rollback from five is a new test, and a reset is one of the errors that used to pass.

## The proxy's shares

`proxy.TestAllConnectionsWaitWhileTooMuchIsInProgress` spreads its 40 writes over four groups, since [one group may now take only half of the bound](bug-proxy-timeout-starts-late.md). It requires the same number in progress.
A second reader checked this, and it is as strict.

## Samples that must now be well formed

`message.Parse` now [checks every message](bug-a-stored-ballot-crashes-every-coordinator.md). At first it refused an empty `Prepare`, and `formats.TestPeerMessages` then silently left that kind out of its golden file. It is back, and that test now skips only unknown kinds.
The addresses in `routes.TestTheLargestRouteFitsInADatagram` are as long as before, but are now a host and a port, since [others are refused](bug-a-malformed-route-shuts-clients-out.md). No assertion has changed.
A second reader checked this against 6876a3c, and found both tests as strict as they were.

The test of the open bug then sent an entry that does not parse. Its old heartbeat no longer crashes a voter, and is a case of `TestASeatedThiefCannotTripRaftsAssertions`.
A second reader checked this, and it is as strict: the panic comes from the voter's decoding of the entry, and the same entry without its stray byte causes none. The test now also refuses to count a panic of the simulator's referee.

## `CLIENT LOGTIME`

The transcript `greeting` of package `frontend` has `LOGTIME` in the usage of `CLIENT`. A second reader checked that nothing else in it changed.

## Two excuses of the simulator's moves

A batch from a source that has since been lost is now delivered whichever folder recovered it. And a source may be out of line only if its own recovery waited for the parcel of a silent group. Both are stricter.
A second reader checked this, and agrees.

## The audit's verdict, and its long freezes

[The audit's verdict](bug-the-audit-passes-after-lost-writes.md) is stricter in every way, and it has new faults. Replies are now kept for 60 s under its window of 30 s.
Four of its faults froze a process for 35 or 38 s so that IDs would be forgotten, which would no longer have tested anything. They now last 68 s.

Someone who wrote none of it read `e23267d` and `814b235`, and ran the result. **It is at least as strict.** Within the limits nothing is excused, and no excuse covers a rule that already bound the fleets beyond them.
A lost write or a second ready process fails the run unless a `recover` or a known issue accounts for it, the last line names those issues, and the new faults run in every whole audit.
One gap is mended. If a crowded machine let the copy of an answering voter win, that demand was never made, and other faults still reached its rule. It is now a rule of its own, which a run must reach. Another reader checked that change, and found it stricter: the condition is the same, and every fleet that owed the old rule now owes both.
Three limits remain:

- An excuse covers a whole short run beyond the limits, so it would also hide a loss in the other group, or from before the fault.
- The last line names no known issue that is only an outage. The audit lets an operator help three killed voters that move, and lets a restart wait for its holders.
- The `recover` beside three live voters lost writes in the run that was read, but no probe saw two processes ready. So that fault does not show that the audit would see a fork. The outside check [does see it](runs/promises.md).

`TestDeadHostIsOneProblem` and `TestChecks` expect the new check `marks` among those that pass. A second reader checked that nothing else in them changed.

## A refused connection

These required a group to restart on [a bare refusal](bug-a-rejecting-firewall-forks-a-group.md), which was the bug. Each still demands a restart with no operator wherever there is proof of death.
- `TestThreeKilledPodsNeedNoOperator` and `TestPodsNeedNoOperatorOnceTheirOldNodesReturn` have a second group on the same nodes, which gives that proof.
- A drill still kills the same voters, but moves at most two of a group off machines where no voter stays. The others restart on their machines. When the old nodes return last, the pods are moved back to them.
- The audit has one voter on each host. Its move of three to five kills two and sends the rest SIGTERM. The old fault stays beside it, and there and after silent hosts an operator may now help.
  Its three clones behind a rejecting firewall had to fork, and must now latch and serve nothing, within the limits.
- `TestThreeCopiesWhoseOriginalsLookDeadForkTheGroup` is only renamed. The simulator's false deaths now stand for duplicated IP addresses.

A second reader checked these. No limit or seed has changed, and every check of safety is as strict or stricter. The pod tests, the drills and two faults of the audit do demand less of availability:
they no longer require an unaided restart when three killed voters leave machines on which no voter stays. That is the fix's stated cost, and a known issue, and no test could keep the demand without the bug.
The audit has also lost its only fault in which two automatic eras fork. The simulator still has those.

## Since a roll call repeats its messages

| what | the change | why it is as strict |
|---|---|---|
| `sim.TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait` | It waits for three terms, where it waited for three messages. | Repeats of one roll call had begun to satisfy it, and its mutant survived. It again has three roll calls wait. |
| the mutant "a promiser waits though three have given up" | It also removes the new rule that shortens the wait once anyone has left. | Either rule now passes the test, which is unchanged. |
| the mutant "replace waits like any claim" | It names a new test. | Learners that vanish no longer earn their successor time, so the old test, which stays, cannot catch it. |
| `sim.Random` and `sim.Settle` | There are two new faults, and a demand that the group serve beside a disk that still hangs. | They only add. That demand has 100 s of its own, so a run that meets it has longer in all. Seeds take new paths. |

A second reader checked these. The first, third and fourth are as strict: the extra 100 s comes only after a fault that no earlier run had. The second left the rule about three deserters with no mutant of its own,
so `sim.TestPatientPromisersGiveUpOnceThreeOthersHave` now catches its removal alone. No other existing test of slow disks was changed for these fixes.
The open bug of a founder that keeps vanishing is now `sim.TestAGroupRestartsSoonAfterItsFounderStopsVanishing`, which has the same faults and allows 20 s instead of a minute.
A third reader checked that test and the one of three deserters. The first is stricter, and runs three seeds in place of one. The second replaces nothing.

## The only copy of a hash slot that moved twice

Three tests required that `recover` delete such a copy, which [was the bug](bug-recover-deletes-the-only-copy-after-two-moves.md).
- `TestEveryRollbackAcrossTwoMovesKeepsASessionOrListsItsHashSlot` now requires that the session survives in more of its cases.
- `TestRecoverAdvancesToTheLastFinishedMove` recovers the source before the hash slot moves back, and not after. It still requires that a deleted session does not come back from the source's old copy while a later one exists, and now also that there is one owner.
- The test of the command is now `TestRecoverKeepsTheOnlyCopyOfHashSlotsThatMovedTwice`, and requires every session. Another test kept its old checks, for voters at level 3, until [that loss was refused too](#the-end-of-a-shrink-and-copies-that-a-recover-gave-up).

`TestAParcelThatLingersDoesNotDisplaceALaterOrder` makes its parcel linger by silencing the target's holders, since a source whose own are silent now sends nothing. It requires the same of the same state. A second reader checked this, and agrees.
A second reader checked these. The first and the third are stricter. The old `TestRecoverAdvancesToTheLastFinishedMove` did require that the only copy be deleted, which cannot hold together with the fix.
So one thing that it guaranteed is gone on purpose: a session that was deleted while its hash slot was away can come back, in a plan that says that later writes are lost.
The new test keeps the case in which a later copy exists. The old case is now `TestAnOldCopyOfAHashSlotThatWentThereAndBackIsKept`, with the opposite demand.

`TestAParcelThatLingersDoesNotDisplaceALaterOrder` makes its parcel linger by silencing the target's holders, since a source whose own are silent now sends nothing. It requires the same of the same state.
The random runs no longer excuse a roll call with three unsound slots if it forgets nothing, and their holders may have another key.
A second reader checked both, and found that they only narrow an excuse and add a fault. That commit also changed `TestRecordsOfProgressDoNotHoldUpAReplacement`, which was not listed here. It is stricter:
its disks are slower, its writes follow the leader and go on until the replacement is admitted, and its limit is the same.

In the drill's scene "a move is stuck, and its whole source restarts", the target's three dead voters hold the source's marks. The source must now rejoin unaided once they are back, where it had to do so before. The frozen move still has to survive its roll call, and finish.
A second reader checked this: the faults are the same, and the old scene required the guess.

## Four scenarios that had stopped catching their mutants

Each keeps its faults and its checks, and requires more.
- `TestAPromiseBindsWhoeverStartsOnThatStorageNext` also requires that the second era outranks the one that is held up. Since `recover` outvotes one slot's rival history, the write survived even when the promise was not inherited.
- `TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy` also requires that one attempt is enough. It did fail with its mutant, but only after hundreds of copies of a large state, which on a busy machine can outlast the five minutes that `tools/mutants` allows.
- `TestASlowFounderDeliversALargeFounding` allows 600 s where it allowed over 3,000. A founding is now offered until the era has a leader, so a clock that stands still only delays it. On 20 seeds the group served at 277 to 307 s, and with the mutant at 938 s or later.
- `TestAFounderThatStopsLeadingStillSendsTheFounding` also requires that the last promiser has not given up before the handover. A leader now keeps its place while it sends a snapshot, so the mutant delayed the handover until the founding no longer mattered. That mutant is now called "a founding keeps its founder from handing over", and a new one under the old name drops the founding and does nothing else.

A second reader checked these four by reading: no fault, seed or check was removed, three gain a requirement, and the fourth has a shorter limit. That reader did not run the mutants.

## Three tests that failed on a very crowded machine

All three failed once, under the race detector at a load average of about 300. In each the voters had done what the documents say.

- `TestAnUpgradeStopsAtABadFirstHostAndGoesOnWithAGoodBinary` counted four restarts, where the logs show the two that it had asked for. It took a voter that was slow to answer `status` for one that had restarted.
  It now waits until every voter that should run has answered, and requires the same counts.
- `TestCommandsWorkAsInRedis` went on using a connection after a `MOVED`, and that voter closed it on leading again. The end of a connection that has been refused now counts as that refusal, so the part is run again. Any other end still fails the test.
- `TestOutsidersAreRejected` changed a node's TLS settings while the node was starting to serve, which now copies them. It makes the same changes before the node starts.

A second reader checked these three by reading, and found them as strict. The counts of restarts are the same, and a voter that stays silent now fails the test where it could pass for a restarted one.
A part of the comparison with Redis is still run again only if the leader's role or term has changed, so a connection that a steady leader closes still fails it. The outsider is as willing as before, and the checks are the same.

## A restore that was resumed during a roll call

`TestAnInterruptedRestoreServesNothingHalfRestored` failed once, under the race detector at a load average of 700. It restarts both groups, and went on as soon as one said that it was closed for a restore and neither served.
The other was still in its roll call, so `restore` could not tell that it was part of the interrupted restore, and rightly offered a new plan. The test now also requires each group to say that it is closed. Nothing else in it changed.

A second reader checked this, and found it as strict. The new wait comes after the two seconds in which no voter may answer, so those still cover the restart, and every later check is the same.
It also demands more, since before only one of the two groups had to say that it was closed. The old test was wrong to expect a plan to know the state of a group that was still in its roll call.

## The referee's refusals in a shared directory

Seed 84000356 of `TestRandom` failed with `refused-counts`. A voter's manifest was damaged, so a second process in its directory could not read the seal, and was refused.
The voter then wrote its seal again from memory and rejoined, as promise 4 requires, but the referee had marked the whole directory as refused for good.
It no longer does so while the slot's seated voter is another process that is running in that directory. Once that has died, the next claim marks it as before.
`TestAVoterRebuildsItsDamagedDirectoryThoughAnotherProcessWasRefusedThere` is that case.
A second reader checked this, and found the old check wrong: that scenario fails with it. The exception can apply only while a live voter's own directory lacks its seal, and a process that has said that it is refused is still held to that.

## A parcel that lingers, and a freeze that a founding applies

- `TestAParcelThatLingersDoesNotDisplaceALaterOrder` had a rebuild beside a silent source finish the first move, which no longer happens. It now records that move as finished directly. The state and the checks are the same, and it catches both its mutants.
- Seeds 87000640 and 87010108 of `TestRandomMoves` reported one session as carrying an alias in two groups. The check remembered each group as of its last entry with writes, and the source's freeze had been applied by a founding.
  It now also looks at a group after every other entry, and when the leader of a new era sends a batch before its first commit. It excuses nothing more.

A second reader checked both by reading. The scenario still has a parcel in a serving source, a record that has its move as finished, and the same requirements. The check of aliases keeps its condition and every look that it took before, and each new look reads a group's real state.

## A holder reads its disk before it answers a survey

`TestAHolderSignsItsReplyToASurveyAndToNothingElse` now waits for the replies, which no longer come within the call. It requires the same of them. A second reader checked this by reading: a signed reply is sent before the plain one, so none is missed.

## Writes that wait on their way to the proxy or a voter

- At `881d730`, the test of repeats that wait outside the proxy began to read the reply to its last write. The harness requires that the proxy holds no memory at the end, and an unread reply still counted. No fault, time or check was changed, and it gained one: that reply must be `OK`.
- That test showed an open bug, and is now `TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait`. It allows one second of uncounted waiting, where the symptom was 220 s, and has three more cases. Its cut link now has the address of another machine, since only such a link can be cut.
- In `TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt`, two cases that had to be served must now be refused: a write just after the `PING` that ends a long silence, and one whose first bytes came behind a read and whose last came a lifetime after the silence began.
  Either may have outlived its ID. A new case requires that a write one second after the `PING` is served.

A second reader checked these three. The first two are as strict or stricter. The third demands a refusal where it demanded service, which is the fix's recorded cost, and its other cases are unchanged.

## The audit's writes with no outcome

`TestTheCheckerCatchesDoctoredHistories` had the case "a write with no outcome", which had to break "every reply is a documented one". The audit then left that session unjudged.
The documents allow a write to end in `ErrUnknown`, so the audit [now judges the session](bug-the-audit-skips-sessions-in-doubt.md), and fails on an `ErrUnknown` that has no documented cause.
The same forged record must still be caught, now as a write that was turned away and yet is seen. An undocumented reply still breaks the rule when it arrives. Writes that the audit cuts short by abandoning a fleet no longer break it, but the missed limit that caused that has already failed the run.

A second reader, who wrote none of it, read that change and two later ones: one in eight of the Go client's hurried writes now stays in doubt, and a transaction's repeat is no longer compared with a first attempt that had no outcome.
**The audit is as strict about saved writes and about reads that find a session, and slightly more lenient about nulls and failed conditions.** The three places that abandon a fleet each record a breach, so the two excuses for abandoned calls hide nothing.

That reader compared the checker with a search that tries every order, on short histories in which a third of the writes were in doubt. It accused none of 300,000 honest ones. Of 103,104 forged ones that had no order, it caught 100,284.
Each of the rest was wrong only in a null or a failed condition: 2,651 needed two or more such answers, which is the stated limit, and 169 needed one. That second limit had not been stated, and now is.
Leaving writes in doubt on purpose exposes their sessions to both, where before every such write was repeated until it had an outcome. `audit.TestTheCheckerAgreesWithAnExhaustiveSearch` keeps the comparison.

Both limits have [since been closed](bug-the-audit-skips-sessions-in-doubt.md). That test used to leave nulls and failed conditions out of its search, and now includes them, with the same seeds.
`audit.TestTheVerdictExcusesOnlyARecoverOrAKnownIssue` has the same cases and outcomes, but its breaches, its `recover` and its known issues now belong to group 0, since the verdict tells the groups apart.
A further reader checked those two changes and the audit's new `recover`, by reading, and found each stricter. More forged histories must be caught, an excuse needs the breach's own group, and a needless demand for `--allow-wrong-aliases` now fails a run.
Another reader checked that test with five faults planted in the checker. It caught three, and `TestASessionWithAWriteInDoubtIsStillJudged` caught the other two, in which a doubt takes effect before it is sent, or twice. Its model has no expiry, and it forges only the times of calls.

None of this can fail CI by chance. CI runs only the proxy's fleet, which reaches none of the changed code, and the new unit tests have fixed seeds and no clock.

## Unconfirmed refusals

- The test that showed a trial's disks forgetting their refusal is now `TestDisksOfATrialThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard`. It has six cases in place of one, and also requires a latch that outlasts a restart, and that the originals then restart by themselves.
  The copies restart with no firewall that rejects, as in `endTrial`.
- The thief of `TestOpenBugOneForgedRefusalLatchesAnHonestRestart` and `TestAForgedRefusalIsForgottenOnceTheVoterIsSeated` also forges the seat's revision, as a real ruling has one. A ruling without it is no longer stored, so both would have passed for no good reason.

A second reader checked both, and they are as strict.

## A seated thief's malformed entry

The test of that open bug has become the case "cut short" of `TestAMalformedEntryIsRefusedAndTheGroupGoesOn`. It sends the same entry, no longer excuses the promises, and requires that all five voters stay seated.
The front end's test backend now also panics if a follower would refuse what it is asked to propose.
A second reader checked this: the entry and the wait are the same, the new test demands more, and the change to the backend only adds a check.

## Idle TLS connections

The test of that open bug is now `TestIdleConnectionsKeepLittleOfTheirLargestCommand`. It allows 8 KiB for each connection, where the symptom was 26, and its commands are also answered. It leaves no budget for spare capacity, as thousands of other connections would.

A second reader found that as strict as the open bug's test, and then replaced the fix, so that TLS's buffers are charged and no longer freed. The test is now `TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold`.
It has the same connections and commands, and allows twice the charge and 2 KiB. The test of an unfinished record that survives shrinking became `TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed`,
and `TestAnUnfinishedTLSRecordIsCharged` became `TestTheRoomThatTLSKeepsIsCharged`, with the same limits.

A third reader checked these. The last two are as strict. The first is not, in bytes: it allows a connection about 40 KiB where the old one allowed 8, since that memory is now charged and not freed.
What keeps the voter within its limit is now that test and `TestTheRoomThatTLSKeepsIsCharged` together. The first had no bound on the charge itself, so it would have passed any use of memory that was reported. It now allows 20 KiB.

## A nameless client's `watch`

`TestANamelessIoredisIsKnownByItsGreeting` now writes `WATCH` in capitals. In lower case it is refused whatever the greeting, so the test would no longer show which greetings are recognized. Its greetings and expectations are the same.

A second reader checked this, and found it as strict. The lower case is covered by a test of its own.

## Empty or old disks need `--dead`, and a grow admits its groups

- `TestEmptiedGroupIsNeverFormedAgain` and `TestARestoreRevivesGroupsThatHaveLostOrRolledBackTheirDisks` now name the groups whose disks they have emptied or rolled back. They check what they did before.
- The three tests of a repair of aliases that waits empty five disks, so their `recover` now has `--dead g0`.
- `TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead` required that five empty disks at IP addresses need no `--dead`, which was the bug. It now requires the flag at every kind of address.
- The tests of an added group that latches wait for the new wording of its evidence. The rig's `Enlarge` names its grow, as `muster resize` does.
- The open-bug test of a retired group expected the later of two refusals by `resize`. Its successor expects the earlier one, and also requires the group to latch.
- The open-bug test of an unfinished grow deleted the hosts' notes. Its successor also does, and requires the group to restart, whichever build began the grow.
- `TestOpenBugFormStartsAFleetAfreshIfEveryDiskAndTheRecordAreLost` now deletes the notes that its voters leave, since it stands for pods. `TestVotersThatNeverJoinedRememberTheForming` is its old case, and requires a refusal.

A second reader checked these against the old tests, and found each as strict: only a flag or a wording has changed, or a test now requires what it used to show to be false.

## A resize beside an unadmitted group

`TestVotersWithNoHostsFolderServeNothingFromBeforeARollback` accepts either of the two refusals of `resize`, since which one comes depends on whether its plan has learned of the old moves. It now also requires a refusal when it has.

A second reader found that as strict. Both refusals leave the group unstarted, the later checks are the same, and three other tests still require the first wording.
But that commit also deleted two tests, which was not listed here. One required a restart by [a rule that was withdrawn](bug-added-group-latches-after-an-upgrade.md), and is now a test of that open bug.
The other, `TestAnOlderBuildsDisksFromBeforeARollbackServeNothing`, is true without the rule and guards against its return. **It is restored,** and passes.

## The drill `rollback`

Its scene "an honest restart while the holders are frozen" [expected the wrong state](bug-rollback-drill-counts-on-frozen-voters.md) if three voters had restarted on other machines. It now requires a latch there, brings those voters back, and then requires all that it did before. Its seeds, placements, load and limits are the same.

A second reader found the old expectation wrong, since no voter can tell three silent addresses from three that are paused. But the new scene no longer required voters that had left to rejoin by themselves at the thaw, as the old one did.
That is restored: the scene now requires the latch and that rejoining, and then freezes the holders again, restarts the group in place, and requires all the rest.

A third reader compared that scene with the one at `5f72bf2`, by reading, and found it as strict. If fewer than three voters leave, its steps are the same. Otherwise only the expected state differs, and rightly, since promise 5 requires the latch.
The ban on serving and the unaided rejoining still apply to the voters that left, and the wait for the holders is then required in a second freeze. No limit, load or seed has changed.

## A refused process that may succeed its voter

For a while [such a process said `waiting`](bug-a-refused-replacement-is-seated-later.md), and about 25 tests, the drills and the audit waited for that word. A second reader undid the change, and they all wait for `refused` again, as they did before.

- `TestACopyOfAnUncommittedSealStaysRefused` now also requires that the first ruling is final, and `TestACopyOfALearnerOnSupersededStorageIsHeldOff` is new. The random operator also names a learner's copy that waits. A second reader checked these, which only add to what is required.
- The check `refused-counts` gained a rule: a process that has said `refused` takes no part without an order. That rule now spares one whose reason says that it may succeed the voter, and one whose directory was changed under the slot's live voter, which writes it again.
  Seeds 82000117 and 82000388 had failed on the latter, where promise 4 requires what the rule forbade. The older rule, about storage that was refused for good, is unchanged.
- `TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut` caught its mutant on only 7 seeds of 30, and no longer on the three that it runs. It has a third case, in which the refused process always speaks last, and which catches it on 19.

Another reader checked these, and replayed both seeds. The old rule was wrong: in each, the slot's voter wrote its log and seal into the shared directory again, so the process took part on current storage.
The exception was wider than that, since it also held if that voter died before it noticed the change. It now needs the voter to have given up its key, and both seeds pass with it at `0f5fbd44`. The third case only adds to its test.
The rule still spares a process that says that it may succeed the voter, which is [an open bug](bug-a-refused-replacement-is-seated-later.md).

A further reader checked the condition about the key, by reading, and found it stricter. It needs all that the old exception did, and also that the voter has taken a new key.
It is now judged when the process takes part, so it could also spare one that was refused before the directory changed. But the rule never applied to that one, since its storage is no longer what was refused.

## Slow founders, and thousands of starts

- The test that showed two promisers taking turns is now `TestASlowFounderIsGivenLongerThoughTwoPromisersAlternateInASlot`. It has the same fault and the same two minutes, on three seeds and in two slots, and then settles the group.
- The test that showed a learner's seal being left out is now `datadir.TestThousandsOfStartsDoNotHideTheSealOfAnInterruptedLearner`. Its directory has the learner's log as well, as a real one must before the group seats that learner. The 9,000 starts and their order are the same.
- Two mutants survived the new rules, so two scenarios gained a case, and lost none. `TestASlowFounderIsGivenLongerThoughARivalKeepsChangingItsAddress` also has a rival in the founder's own slot.
  `TestTheLeaderOfATrialThatHasEndedCondemnsNoDisk` also has a trial with an earlier era, and now catches "a leader of an older era is believed alone", since a leader that a `recover` has deposed refuses nobody.

A second reader checked these. The faults and limits are the same, and each scenario requires at least what it did.

## Writes wait for their marks

- The simulator's check `false-mark` required that some process had applied a marked entry. A leader now marks an entry before it applies it. So the check also accepts an entry that is held, of which it requires what it does of an applied one: that three current voters have synced it.
- `slipThrough`, which several rollback scenarios use, empties the holders 20 ms after it kills the group, and not in the same instant. A mark is now nearly always on its way, and one that arrived afterwards rightly latched the group, where the scenarios need the rollback to slip through.
  `TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark`, `TestARollCallWaitsForTheLastHolderThoughFourHaveAnswered` and `TestAnUnsignedAnswerOfNoMarkLetsNoRollCallGoOn` wait in the same way before they spoil the holders' disks. No survey has begun by then.
- `TestOpenBugForgedReceiptsLetUnmarkedWritesGoOn` became `TestAForgedReceiptSavesNoWrite`, with the same forgery and two more. It begins once the group has logged that its holders sign.
- `TestOpenBugAGroupDoesNotRestartBesideHoldersThatWereDowngraded` became `TestAGroupSavesWritesAndRestartsBesideHoldersThatWereDowngraded`. All ten holders are downgraded, and they now prove it, as real ones do.
- The third case of `TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites` has a new name and the same steps. It always had one neighbour, which was down.

A second reader checked these by reading. None changes a limit or an assertion, and the 20 ms only let a scenario's own set-up take effect. The downgraded holders' proof is taken for granted in the simulator, and the real one [had a hole](bug-no-restart-beside-downgraded-holders.md).

- The audit excused any loss after a rollback "from a moment ago". It now requires a latch, unless the group's log says that its wait had lapsed. A new fault pauses the other group first, and is the one that meets the known issue.
- `TestOnlyAuthenticPayloadsAreDelivered` passes its keys to a function that used to be a method.

A third reader checked those two by reading. The second has the same datagrams and expectations. The audit is stricter than it was, but one lapse excused every later rollback if its leader went before it ended. It now counts only a lapse of the present leader's.
A fourth reader checked that, and found it stricter. The part of the log that can excuse a loss only begins later, and it still ends before the old disks are started. Each leader logs its own lapse, so no true one is missed.

## An old voter's refusal of a question

The test of that open bug is now `TestAnOldVotersRefusalOfAVerdictFailsNoCall`. It has the same faults and calls, and any error now fails it.

A second reader checked this, and found it stricter: only the excuse for the error is gone.

## The mutant in which every entry waits

Since reads go on past a held entry after ten seconds, `TestAGroupWithNoWriteWaitingServesReadsWhileNoMarkIsStored` no longer caught it. That test is unchanged, and the mutant now names the new `TestAnEntryThatOnlyMovesLogTimeWaitsForNoMark`.

Three more mutants name new scenarios, since later fixes had moved the seeds of their old ones off the cases that caught them: `TestALeaderThatWasPausedDuringASyncSoonLeadsAgain`,
`TestRecordsOfProgressDoNotHoldUpTheCorrectionOfALevel` and `TestARecordOfProgressDoesNotSpoilAHandover`.

A second reader checked all four, and found them as strict. The old scenarios are unchanged and still run, and the mutants make the same edits.

## A known issue beside another group's `recover`

The audit's verdict now names a known issue even if a `recover` also excuses the breach. A second reader found that as strict: the same runs pass and fail, and only the last line says more.

## A search asks the followers of other groups

The test of that open bug is now `TestASearchAsksTheFollowersOfAnotherGroupToo`. It has the same fleet, and demands within 20 turns the question that the old one looked for in 1,000.
A second reader checked this, and found it stricter. It also has a second fleet, and demands every voter of the other group.

## The mutant in which a deposed leader is believed

Since a manifest records where its writer was seated, a voter has two ways to see that a leader is deposed, and the mutant that removed only the log's survived. It now removes both, and its test is unchanged.
The manifest's rule has a mutant of its own. The log's rule alone matters only on a disk that an older build wrote, and no test had that case. A second reader found this change weaker.

The manifest's rule has since given way to [a quorum round](bug-a-sleeping-leader-condemns-a-damaged-disk.md). So that mutant removes only the log's rule again, and the same test catches it.
The three mutants of the manifest's rule went with it, their scenarios are unchanged, and the new rule has mutants of its own.
A second reader checked this. The three removed mutants changed code that no longer exists, and no scenario of theirs was changed.

## A closing has an ID

`CloseAliases` takes the closing's ID, so the tests that call it pass one. Their checks are unchanged.
`TestALossyRecoverClosesAliasesUntilTheirRepair` takes the recovery that it calls repaired from the leader's status, as the command does, and checks that it has the group and era that the test used to give.

A second reader checked these by reading, and found them as strict.

## The source of a parcel goes first

- The test of that open bug is now `TestASourceKeepsAParcelThatIsTheOnlyCopyAfterAnotherMove`. It has the same moves and loss, and demands the session. In the old one a receipt that was on its way could drop the parcel before any plan, so the new one waits for that receipt to be lost, and requires that the parcel is still held.
- `TestAPlanDoesNotPromiseAParcelThatItsSourceCanDrop` demanded a warning. `TestAPlanCountsOnAParcelThatItsSourceCanDropOnlyIfThatGoesFirst` has the same two plans, and demands that the source be recovered first instead.
- `TestRecoverKeepsAnOvertakenParcelButNotBesideATargetThatMayComeBack` now also confirms the plan without `--dead`, and requires that nothing changes.
- The test of the open bug with two folders is now `TestTwoFoldersDoNotLeaveATargetWaitingForALostParcel`. It has the same faults, demands that no third `recover` is needed, and adds a target with no leader.
- The mutant in which a move lapses once a founding has discarded its pieces survived, since the rule for two folders also covers one. It now removes both rules, and its test is unchanged. The new rule has a mutant of its own.
  A second reader found that weaker, since no test then showed that the older rule is needed. It is, when the target is silent. The mutant again removes that rule alone, and `TestASilentTargetIsNotLeftWaitingForAParcelThatItsSourceHasLost` catches it. The two older tests share their faults with it through a helper, and are otherwise unchanged.
- The simulated operator recovers such a source first, and does not confirm a plan that keeps an old copy beside a sound group with no leader. It also recovers a serving source whose parcel a plan has counted on, and orders no new move from it meanwhile.
  That source may answer that the move contradicts what it knows, but only while it holds an overlapping parcel. Any other group that is out of line without having been lost still fails a run.

A second reader checked these by reading. The four tests have the same faults, and each demands more. The simulated operator does only what the real command does or advises.
That is more help than a run used to get, for a source that a plan has counted on and for a group with no leader beside an old copy, and so is the one new answer that `conflict` accepts. No check of the clients has changed.

## A repair of aliases no longer guesses

The ranking of sessions is gone, and its test with it. `aliases.TestASessionLosesAnAliasOnlyIfItAloneCanHaveGivenItUp` has all eight cases of the new rule, and `admin.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached` its inputs.
Where the old test demanded a guess, the new one demands that nobody loses. The two tests of open bugs in that package are replaced by five on real voters, in `cmd/muster/contest_test.go`.
The test of the revived token is now `session.TestAFloorIsNotLoweredPastATokenThatWasRevokedMeanwhile`. It revokes a token in the same gap, with the writes that the repair now makes, and demands a refusal.
`TestARepairOfAllGroupsAfterAKilledRecoverTakesNoAliasFromALiveSession` is unchanged, but that its killed `recover` is now a helper.

A second reader checked these by reading, and found them as strict: each old case that demanded a guess could take a live session's alias.
Another reader checked the table of cases, the revived token and that helper, by reading. The old table required guesses, one of which was the bug, and the new one covers every input of the rule. The other two are as strict. That reader did not read the four tests on real voters.

## A recovery below level 4 stays in doubt

- In `admin.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached`, the rosters of groups that were recovered at level 4 now carry the note that such a founding makes. The expected doubts are unchanged, and two cases without the note are new.
- The open bug of a group that is upgraded before its repair became one of those cases, and a test on real voters.
- `formats.TestConstants` leaves the new field out of its order of the first release, whose signature is unchanged. The other golden files gained the new fields.
- The audit's operator gives `--take` when a repair asks for it. No check changed.

A second reader checked this by reading. The expected doubts are the same, and the open bug's case now requires the doubt that it lacked.

## Three of the simulator's excuses are narrower

No fault, limit or check was removed, and every seed runs as before until a check fails or an operator steps in.

- A roll call with three unsound slots ended the judging of clients. They are now judged to the end if it is automatic, and the group has two neighbours whose holders have not been restored, since every answered write then has a mark.
- When any group of a fleet was destroyed, the referee of the first group stopped too, since it also judged the clients. Only the clients' checks and the destroyed group's referee stop now.
- A fault of one holder excused the marks that every holder owed to a survey, and the restore of one excused all that were stored. Each now excuses only that holder's.

The mutant in which an uncommitted install deletes a source's copy now breaks the rule that replaced its own. Its test is unchanged.

A second reader checked the three excuses by reading, and found each narrower. Every check that moved from the referee to the clients has the same condition, and is suspended in no case in which it was not before.

## Three seeds in which the simulator was wrong

All are of `TestRandomMoves` at `d293baa6`.

- **89011031.** A power cut kept only the second of a file's two renames, so it had two names, but `memfs` still counted one link. Removing one name then truncated the file.
  The real `RemoveGradually` truncates only a file that has no name left. `memfs` now counts both, and the power cut is as harsh as before (`memfs.TestAFileThatAPowerCutLeavesWithTwoNamesSurvivesTheRemovalOfOne`).
- **89011224.** The check `refused-counts` already forgot what a process had said, once an operator's order had given the slot to another process in its directory. But it noted the same status again at the next claim, though no leader had refused that storage since.
  The failing process had itself been named by `replace`, too. The old status now counts again only after a leader has sent that process another refusal. The check of the storage itself is unchanged.
- **89014344.** A plan ended a move without its source, since the target had the only copy. A late copy of that order then reached the recovered source, which did nothing and said that it contradicted what it knew.
  That is true, and no command would send the order again. The check `conflict` now accepts that answer, only from a destroyed source, and only for a move that a plan has ended in that way.

A second reader checked these by reading. The first mends the model of the disk, and changes no check. The other two each widen an excuse, by one case in which the answer is true, and neither touches a check of the clients or of the storage.
Another reader agreed, and narrowed the second: the excuse now also ends as soon as the status gives other grounds, or none.
A further reader checked that by reading: every run that failed the check before still fails it.

## Three open bugs of `recover` and of a deposed leader

- The tests of a forged recovery number and of a voter with a damaged log became ordinary tests with the same steps, and the first also required that the repair reopens the group.
- `TestAServingSourceUnpacksTheParcelThatAPlanCountedOn` grew from two cases on three seeds to sixteen on two. The open bug of hash slots that were to come back became four of those cases.

A second reader checked these, which had not been listed here. The first two are stricter. The third has the same requirements and one more, but had dropped a seed and the fleet of two groups in which that open bug showed. **Both are restored.**

## Stock clients on a starved machine

`TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize` forbid [the refusals that an election causes](crowded-tests.md#what-is-left). Two replacements were built, and **both were undone, so the tests are as they were.**

- The first accepted a refusal that an election or a wait of a second explained. A second reader showed that it was not as strict: with every parcel delayed by 1.5 s, the old test of a resize failed for two clients of three, and the new one passed.
- The second also required one run in five with no refusal at all. That is running a test again until it passes, and it would hide a fault that slows only some runs.

`test/hostile` only says more when an attack causes an election.

## Idle TLS connections, again

`TestIdleConnectionsKeepLittleOfTheirLargestCommand` is back, with the same connections, commands and limit of 8 KiB, since the loop frees TLS's buffers again. It now also holds the charge to that limit.
`TestAnIdleConnectionKeepsLittleBeyondWhatItsHandlerIsTold` keeps its limits, and runs with the freeing turned off, so that it still tests the charge. `TestRecordsAndKeyUpdatesThatComeInPiecesAreFollowed` now has the buffers freed whenever they can be.

A second reader checked this against the test as it was first written, and it is as strict. The test of records fails if either buffer is freed while it holds part of a record or of a key update.

## A backlog in full packets

The test of that open bug is now `TestABacklogWhosePacketsEndWithWholeCommandsDoesNotHideItsAge`. It has the same commands, packets and gaps, and its wire now says that the packets are full, as a real socket does. The write follows in the same stream.
The old case, in which the voter does not know them to be full, still fails, and is the first of `TestOpenBugABacklogThatComesInShortPacketsCanHideItsAge`. `TestABacklogOfEqualCommandsDoesNotHideItsAge` shares the helper, and still passes without knowing the packets' size.

A second reader checked this. The old case is kept as an open bug, the new tests fail without the rule, and the test of equal commands still catches its mutant.

## A good token of a key that a group lacks

The test of that open bug is now `TestAVoterThatHearsNoOtherKeySaysThatItCannotTellAGoodTokenFromAForgery`. It has the same steps, in which the voter hears nothing from the fleet. The reply there is still an `ERR`, as the same steps demand for a forgery, but must now say that the voter cannot tell.
`TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked` has the case of a real fleet, and allows no `ERR` in ten minutes.

A second reader checked this, and found it weaker: the test now accepted the very `ERR` that it had reported, and a real voter can still give it. Its steps and its symptom are back, as the first case of `TestOpenBugAGroupThatLacksAKeyCannotTellAGoodTokenFromAForgery`.
That reader also changed one line of `TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked`, which demanded `TRYAGAIN` for one token without capitals for ten minutes. That is what a made-up token looks like, and a forgery must get `ERR`.
The line now uses a new such token each second, and the repeated one is the second case of the open bug's test.

A third reader found the old line wrong, but the new one more lenient than it had to be, since it never repeated such a token. Each is now repeated for all of its ten seconds.
A further reader checked that: the test makes as many calls, demands the same reply of each, and now covers repeats too, so it is stricter.

## A refused copy is not rebuilt

Two tests required [that bug](bug-a-refused-copy-is-rebuilt.md): that a copy which had been refused took the slot once its voter died.

- The case "on a copy that would be rebuilt" of `TestARefusedProcessThatMaySucceedItsVoterSaysSo` is now `TestACopyThatWasRefusedIsNotRebuiltUntilAnOperatorNamesIt`, which has the same faults and demands the opposite.
- `TestAFleetMayOptInToRebuildingSupersededStorage` demands that its refused backup stays refused after the voter's death. It then starts a second old backup, and demands as before that the group becomes whole with no operator.

A second reader checked this. The old tests contradicted the promise that a refused copy is never ready, "even after the original dies", which made no exception for this setting. The setting still rebuilds a backup that has met no live voter, in a handoff and in a roll call, and the tests of both are unchanged.

## A fleet of two groups saves no unmarked write

These required that a group with one neighbour saves writes while that one is silent or slow, which [lost data](bug-a-fleet-of-two-saved-unmarked-writes.md).

- Ten scenarios need such writes in order to test something else: that a parcel is kept, that a rolled-back era is noticed, or that the feed survives. Each now sets `AllowUnmarked`, the simulator's `unmarked_writes = "allow"`, and is otherwise unchanged.
  They are `TestAFinishedMoveIsOpenWhileItsSourceHoldsTheParcel`, `TestATargetWaitsForTheParcelThatASilentSourceMayHold`, `TestAParcelThatLingersDoesNotDisplaceALaterOrder`, `TestAParcelOutlastsARollbackOfItsTargetThatNoMarkShows`,
  `TestAParcelIsKeptUntilTwoFixedHoldersHaveTheMark`, `TestAMoveFinishesThoughLaterMarksOvertakeEveryReply`, `TestARollbackAcrossAFinishedMoveLatchesEitherSide`, `TestOneBackupRestoredTwiceIsNotTakenForOneEra`,
  `TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt` and `TestTheFeedIsReadAfterARecoverIsRolledBack`.
- `TestWritesAreRefusedWhileNoMarkIsStored` required that writes go on at first. It now requires that none is saved even then, and that the leader says that it refuses writes before the next is sent.
- `TestFormingAGroupDoesNotWaitForHoldersThatHaveNotStarted` keeps its limit for forming, and now also requires five ready voters and a read. It starts the holders before its load.
- In `TestARollbackOverTheVeryLastWriteLatches`, the outage before "the only neighbour has come back" now holds a write, where it used to save one.
- `TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue` has no background load, since a leader that holds a write keeps its place, and the test needs leadership to go round. Its own writes are the same, and it now also requires that none is logged.
- `TestARollbackThatSlipsThroughLatchesThoughAWriteIsHeld` now requires the latch within three seconds, since a later leader would pass the write and latch anyway.
- Nine tests with real voters write to one of two groups while the other is down or stores no marks, in order to test a move, a command or the client. Each now sets `unmarked_writes = "allow"`, and is otherwise unchanged.
  They are `TestASourceHoldsItsParcelUntilAHolderHasStoredTheTargetsMark`, `TestAFrozenMoveFinishesWithoutTheOperatorOrEitherLeader`, `TestTheStatusDoesNotGiveAwayAMovesOrder`, `TestTheKeysForRoutesAreNotRotatedWhileTheHoldersStoreNoMarks`,
  `TestAMoveThatWasFrozenUnderAReplacedKeyFinishes`, `TestAFrozenMoveThatOnlyAReplacedKeyProvesNeedsTheOperatorsWord`, `TestOpenBugAMoveOutOfARecoveredGroupWaitsForItsTargetsUpgrade`,
  `TestAGroupThatIsDownFailsOnlyItsPartOfABatch` and `TestAWriteThatOnlySomeGroupsHaveAppliedIsNotCalledUnapplied`.
- The set-up of `TestHostRemoveRenewsNoKeyWhileTheHoldersStoreNoMarks` and `TestAnUpgradeDoesNotBeginWhileTheHoldersStoreNoMarks` saved writes to make a new mark. It now tries one, and requires that it is not saved.

These pinned the outage behind a held write, which is [now narrower](bug-a-held-write-stopped-a-whole-group.md).

- The test that no voter is ready behind a held write is now `TestVotersAreReadyBehindAHeldWriteAndItsLeaderCanStillStop`. `TestAVoterIsNotReadyPastAChangeOfSeatsThatItHasNotApplied` guards the new rule.
- `TestNobodyIsToldOfAWriteUntilItsMarkIsStored` still requires that no reader sees the write, and that readers are told why. The refusal is now `TRYAGAIN`, since other reads go on.
- `TestNoReaderSeesASessionExpireUntilThatIsMarked` lets the leader repeat its mark before it requires that the session is gone. The read used to wait for that, and is now answered at once from before the expiry.

`TestARepairBesideAMoveThatHasNotBegunRevokesTokensInOneWriteAGroup` failed twice on a crowded machine, when its client was rightly told that its reservation in the wiped group was lost. A new client now presents the old token. The checks are the same.

A second reader checked this by reading every change. The old tests needed writes that are now rightly refused, and no limit or seed has changed. The mutants that were removed were of the lapse, which is gone.
With "allow", those scenarios no longer showed what a move does beside silent holders by default, so `TestAFreezeThatHasBeenPassedSendsNoParcel` and `TestAnInstallThatHasBeenPassedIsNeitherServedNorBelieved` now do.
Another reader checked the tests with real voters, by reading. Each needed a write that the fix rightly forbids, and none has lost a check or had a limit changed. The two whose set-up saved writes now also require that such a write fails.

## A hung voter that has absurd timers

`TestThePromisesHoldWhateverTheTiming` demands that a group recovers once its processes have sensible timers. But the demand that it serve beside a disk that still hangs came first, and left that one process running with its own.
In seed 89102981 it led with a heartbeat of five seconds, a hundred times the usual, and took about 95 of the 100 seconds allowed to step down. That demand is now left out if the hung process has the absurd timers of that test.
The demands that follow it are unchanged.

A second reader checked this by replaying the seed, and agrees that the old check was wrong. But the first change also left the demand out in the other random tests, whenever the adversary had given the hung process timers that were merely wrong. It is made there again.
Another reader checked that: only the absurd timers now spare a run, so the other random tests make the demand as they first did. Seed 89102981 passes.

## A refusal that crosses an order for the same directory

The check `refused-counts` spares a process whose refusal is overruled, because an operator has named another process in its directory. In seed 88301251 of `TestRandomHandoffsPastHeldWrites` the refusal came 80 ms after that process had begun to join.
The named process was seated and died, and the other restarted on that storage, which was by then the slot's own. So a refusal is now also overruled if it is sent while the named process is the learner. The check of the storage itself is unchanged.
A second reader checked this by replaying both seeds under the old check, which was wrong. In each an order had been given for that very directory, and the process then started on storage that the order had made the slot's own.
The exception ends with the next refusal that is sent once the named process is no longer the learner, so it was kept as it is.

## A true alarm over an entry that nobody had applied

In seed 88400036 of `TestRandomWithTightLimits`, all five disks went back over an entry that was committed but still waited for its mark, and holders were restored too. The roll call went ahead, and the group rightly latched when it heard of that entry's mark.
The referee called that a false alarm, since it had counted only applied entries when it judged that the roll call lost nothing. It now accepts the report if the roll call had more than two unsound slots, and founded its era short of that very entry.
The run then counts as beyond the limit, though its clients are still judged. Only runs that would have failed at that report are affected.

A second reader checked this by replaying the seed with and without the change, and agrees that the old check was wrong. The exception needs a committed entry that the era really lacks, so a false report still fails.
After it the referee's other checks are off for that run, just as after any roll call beyond the limit that marks guard.

## A late first refusal

`TestOpenBugALateFirstRefusalMisreportsTheVotersOwnDirectory` is now `TestALateFirstRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood`, since [the bug is fixed](bug-a-late-refusal-misreports-the-voters-own-directory.md). It has the same steps, and then also requires that the next refusal is reported rightly.

`TestABarInTheVotersOwnDirectoryKeepsNoRestartOut` used that very bug to get a bar into the voter's directory. It now alters the late ruling so that it looks fresh. It still waits until the directory is barred, and makes the same demands after that.
A second reader checked this by reading and running it, and found it as strict. The product still writes the bar, the test cannot go on without it, and both restarts are required as before.

## The audit's rollbacks beside a silent group

In a fleet of two groups, a write now waits for its mark however long the other group is silent. The audit's fault "five backups restored over writes that the paused other group missed" repeated one write until it was saved, which would now never end.
It sends that write once, and an acknowledgement is a breach. The load goes on as before. That fault and the rollbacks by a moment no longer have a known issue to excuse them, so any loss without a latch fails the run.
One case of `audit.TestTheVerdictExcusesOnlyARecoverOrAKnownIssue` named that issue, and now names another.

A transaction that a reader saw, whose reply was lost in a kill, and which a `recover` then lost, gets `CONFLICT` when it is repeated. The audit took that for a refused write that had been applied.
If the first attempt had no answer, that is now a breach of "an ID takes effect once", as it is for other writes. It still fails the run unless that very group was recovered from lost disks or met a known issue. No whole audit has run with this change.

A second reader checked this, by reading. The rollbacks are stricter, since their excuse is gone. The change for transactions is more lenient, but only for one whose first attempt had no answer, and only in a group whose losses are excused anyway.
Another reader checked this, and staged the case on real voters. A voter cannot tell such a repeat from a new write, so the audit's own client needs the excuse. It is now given only if the whole group died, or a plan was confirmed, during that very call.
The Go client has no such excuse, and [was wrong](bug-the-client-calls-a-lost-write-unapplied.md). The audit accepts its new `ErrUnknown` only if a plan was confirmed during the call, the fleet has lost writes on purpose, or an older build is running.

Another reader checked both by reading. The excuse for the audit's own client only gained a condition, so it is stricter. The allowance is needed, takes only that one error and only of a write, and leaves the write to be judged as one in doubt.
It is wider than the rule in one way: it would accept a needless `ErrUnknown` after a `recover` that lost nothing. The audit cannot easily tell which of its plans ran at feature level 4, so `test.TestAWriteInDoubtGetsItsResultAfterARecoverThatLosesNothing` now demands the result there.
`test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost` has one more case, and two of its steps are now methods, with the same statements.

A further reader read that change, and every other change to the audit since `bb773e1`. The new `ErrUnknown` is a documented answer, and its write is still judged as one in doubt. The one order for all answers and the excuses by group are stricter than before.
A write that is no longer [repeated after its window for IDs](bug-the-audit-repeats-a-forgotten-id.md) stays in the record as one in doubt, so that change is as strict too.
Three parts were weaker than they were meant to be, and are now tightened.

- The one write beside the silent group went to a fixed voter, so a follower's `MOVED` passed the check. It is now sent on until it reaches the leader.
- The audit's operator sometimes recovers a group during that fault, which excused any loss in that group. In that fault a `recover` now excuses nothing.
- The operator chose between two sessions with one alias whenever a repair asked. That question is now a breach, unless the fleet has lost writes on purpose.

Another reader checked these three, by reading the diff. Each only adds a condition or removes an excuse, so each is stricter. The second sets a flag for good, which is safe since such a fleet has only that one fault.
The first takes any outcome but `MOVED` or a failure to connect as the leader's, so a follower's `CLUSTERDOWN` or a broken connection still passes it, as before.
A second reader checked these three, by reading. Each only adds a demand or removes an excuse, so all are stricter. None has a unit test, and two gaps remain.
Any refusal but `MOVED`, or a lost reply, counts as having reached the leader. And that fault's fleet is still marked as losing writes on purpose, so a false `ErrLost`, a fall in the Go client's own counters or a question about an alias would pass there.

## A dead host by name

`TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters` and one case of `admin.TestChecks` each require one thing more, and nothing less.
A second reader checked this by reading, and saw the case of `admin.TestChecks` fail without its fix.

## The drill's stuck move

`TestShortDrills/resize` failed once on a crowded machine, because its source never froze. The scene killed three of the target's voters, recorded a move, and relied on `move --finish` to send the order.
That command rightly sends none once the target has latched, which is two seconds later. With a delay of three seconds before the command, the scene failed in the same way. The source's marks were not late.
The drill now sends the recorded order itself, as other tests of frozen moves do. It still requires that `move --finish` fails and that `status` says that the move is stuck, within the same time. With that delay, all four such scenes pass.
A second reader checked this, and found it as strict. The move, the faults, the checks and their limit are the same, and an order that is refused fails the step.

## Forms below level 4 are in doubt

In `admin.TestARepairDoubtsEveryHashSlotThatALossMayHaveReached`, the sound groups are now formed at level 4, and every expectation is the same. The groups that they were before are rightly in doubt, which the former open test now requires.
The random model of repairs also has groups that were formed below level 4, and recoveries from empty disks below it, and twice the seeds. Its checks are the same.

A second reader checked this by reading, and found it as strict. No expectation was dropped, the old fixtures now require more doubt, and the model keeps its checks over more seeds.

## A loss that only the folder shows

The open test of a retired group was renamed, with the same check, since a shrink no longer leads there. Its helper `doubtsOf` also takes the folder's notes. A second reader checked this, and found it as strict.

That bug is now closed, and the test is `admin.TestALossThatNeitherADiskNorTheFolderShowsTakesNoAliasFromALiveSession`. It asked only whether the moved session was in doubt. It now requires what that was for, that the repair names no loser, whichever session has the reservation.
The test of the refused shrink on real voters also requires the refusal to warn about the rollback.
A second reader read both, and found them stricter: the first now judges the choice itself, and the second only adds a demand.

## The audit's repeats through the Go client

The audit [no longer repeats a write after its window for IDs](bug-the-audit-repeats-a-forgotten-id.md), where nothing is promised, and judges it as a write in doubt. Its deadlines, load and choices are the same.
Each repeat within the window is made and judged as before: `audit.TestTheAuditRepeatsNoWriteAfterItsWindow` requires a breach from a store that forgets an ID early.
A second reader checked this. The old loop was wrong, since it repeated outside the promise. The window counts from the first call that may have been applied, a write that was certainly refused is still repeated without limit, and one left in doubt must still fit the history. So it is as strict.

## Five mutants that survived

No mutant was changed, and each test keeps its steps and its checks.

- `TestAForgedReceiptSavesNoWrite` forged receipts only for entries that the leader had applied. That was enough while the wait for a mark lapsed, but a held write lies beyond those. It now also forges receipts for a held write, and requires that it stays held.
- In `TestASourceThatGoesBackUnnoticedHasNotSentItsParcel` the freeze itself is now held, so there was no parcel to send. It has two more cases, in which the source has a parcel and no mark: unmarked writes are allowed, or a new leader passes the freeze.
- `TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked` and `TestAMadeUpTokenGetsERREvenWhileAnotherKeyIsHeard` did fail with their mutants, but named no check, which `tools/mutants` requires. Their shared message now names one.

A second reader read these three changes. Each only adds steps, cases or words, so each test is at least as strict.

## The set-up of a refused grow

The set-up of `TestARefusedGrowLeavesNoMoveOfTheLostTimeInTheRecord` moved into a helper, which an open bug's test shares. Its steps and checks are unchanged.

A second reader checked this, by reading the diff. The same statements run in the same order, so it is as strict.

## Repeats across a restore

- The open bug's test of a program's own repeat was split. Its half on `restore` is now `test.TestAProgramsOwnRepeatGetsTheFirstReplyAfterARestore`, which requires the first replies, after a move too. Its half on `recover` is unchanged, under a new name.
- The open bug's test of a move after a `recover` below level 4 is now a case of `test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost`, with the same steps. It requires `ErrUnknown`.

A second reader checked both. They keep their steps, and now require the right answer where they showed the wrong one. The first excuses a repeat that comes after the window of two minutes, as the promise does.

## The body of `TestRandomWithTightLimits` has a name

Commit `b96d5b2` moved that body into the function `randomWithTightLimits`, so that one seed of it could be replayed. A second reader compared the two: the three statements, their order and the number of seeds are the same, so it is exactly as strict.

## No signal to pid 0

Three tests of `cmd/muster` [now wait for a voter's pid](bug-a-test-kills-its-own-process-group.md) before they kill it.
A second reader checked this by reading, and found them as strict. The power cut still gathers all five pids before its first signal, and no check or limit has changed.
That reader made `TestResizeUnderUp`, `TestMovingAVoterAsTheRunbookSays` and `TestAMoveByHandThatGivesAZoneThreeVoters` wait likewise for the pids that they probe with the null signal. Their checks are unchanged.
Another reader checked that edit, and found it as strict.

## The audit allows `ErrUnknown` after a roll call and a move

The audit requires that each `ErrUnknown` has a cause that the documents allow, and they now allow [one more](bug-a-move-hides-a-recover-from-a-write-in-doubt.md). It accepts that error's text only in a fleet that moves hash slots, and only if some group began an era during the call.
Without this, `-fleets resizing -duration 80s -only 'kill three to five|kill five, start four'` failed on 19 such calls, and on nothing else.
That is less strict than before, by the cost of that fix. It does not check that the write's own hash slot moved. The write is still judged as applied once or never.

A second reader read this, and agrees that **it is less strict about availability,** and as strict about lost and doubled writes. The allowance could go again if the client asked the hash slot's former group what began its era. That has not been built.

**That allowance has been removed,** since [its cause is fixed](bug-a-roll-call-and-a-move-leave-a-write-unknown.md). A second reader found nothing of it left in the audit.

## The restore of a whole fleet

`TestTheClientNoticesARestoreOfTheWholeFleet` now [freezes the whole fleet while it copies the disks](bug-a-test-copies-a-running-fleet-disk-by-disk.md). Its other steps, its checks and its limits are unchanged.

A second reader agrees that it is as strict. The copies still lack an acknowledged write, and the client must still report that loss, with no latch. The voters are frozen one after another, but none is woken until all are copied, so no copy has a mark that its group's copies lack.

## Two true conflicts between moves

The simulator [failed two runs in which a voter rightly refused an order](bug-the-referee-rejects-true-conflicts.md). Its operators now rebuild the record after a `recover` before they order a new move, as the real commands must.
Its check of conflicts now also excuses an order that was made before a plan, if the record that its source was then given has another owner at the order's epoch, or leaves out that it is finished. No order that is made after the plan is excused by that.

A second reader agrees with the first change. A real `move` holds both of the folder's locks until it ends and a `recover` needs one of them, so the simulator had done what no operator can.
**The second is less strict, and a little wider than it says.** The excuse is given when the plan is made, even if that is never carried out. It never ends, and it would cover a later order with the same source, hash slots and epochs, or one of the plan's own moves.
It excuses only the answer "conflicting", which changes nothing. Every move on record must still finish, and the checks of owners and data are unchanged. In 1,200 fresh seeds of `TestRandomMoves` it excused no answer, and covered none of a plan's own moves.

**That excuse has since been narrowed.** Each such order is now judged at the entry that commits it. It is excused only if its source's map then shows that it can neither begin nor is over, and if the entry changes neither the owners of its hash slots nor whether it has a parcel.
So a plan that is never carried out excuses nothing, and the excuse ends with the contradiction. A plan's own moves are left out, and so is an order that an operator makes again.
With a source that was altered to keep a parcel for the order that it refuses, both scenarios fail this check. What is still excused is a true answer, which the old check called false.

A second reader of the narrowing finds it **as strict as at `b96d5b2`, but for an answer that is right:** `keyspace.Conflicting` is defined as just this case. The referee judges it from the source's own map, so a wrong map is left to the checks of owners, which are unchanged.
That reader saw both scenarios fail with a source that keeps a parcel for the order. With one that calls a finished order conflicting, five random runs had failed this check within 40 seeds. With no such change, seeds 6101 to 6500 of `TestRandomMoves` pass.

## The restore of a backup from below level 4

`TestOpenBugABackupFromBelowLevel4HasWritesWithoutTheirIDs` is now `TestABackupFromBelowLevel4IsServedOnlyOnceNoWriteInItCanBeRepeated`, since [the bug is fixed](bug-a-backup-from-below-level-4-has-no-ids.md). It has the same steps, with the shortest window of IDs, and requires that no group is opened while a repeat may come.
The audit may pick such a backup for its last restore. If the plan says that it would be delayed, the audit waits until the backup is old enough, and then restores it within the same limits as before. That delay is a breach in a fleet that has had no voter below level 4.

A second reader saw the test fail without the wait. The audit's wait excuses no wrong answer and lengthens no limit, but it means that the audit never carries out a delayed restore. With `6876a3c` as the old build and the first backup picked by hand, the audit waited, restored it, and broke no rule.
Its new breach is weaker than it sounds: every fleet that upgrades or runs on machines is exempt, however late its backup was made.

## The audit's minute and a repair of aliases

The audit gives a group a minute to have five ready voters, and that includes the operator's `recover` and the repair of aliases. A repair needs every group, and the audit's own faults [kept the others down for 33 s of that minute](runs/promises.md#the-audit-that-ran-out-of-time), so no store could have been sure to pass.

The limit is still a minute, and still includes the repair. The faults and their overlaps are the same. The group's clock now stands still only while all of these hold:

- the audit's operator is carrying out its `recover` or repairing its aliases, and the latest probes found all five of its slots ready;
- another group is between the start of a fault and its settling;
- the latest probes found fewer than three of that group's slots ready.

So a group that is merely slow or overloaded excuses nothing, and nor does one that is down with no fault. The group that is down is judged by its own minute. A group that only awaits a repair is ready, so two groups cannot excuse each other.
After a repair the voters are probed again, as before, if the minute is not over. The report counts the time that was excused. `audit.TestARepairIsExcusedOnlyWhileAFaultKeepsAnotherGroupDown` has the conditions.
A first version excused nothing during the repair with which `recover --confirm` ends. It **failed** a run of the resizing fleet with seed 4801, three faults and 1,500 operations a second, at load averages of over 700.
One group was excused 29 s, but not the first repair's wait for the same storm, and took 97 s. The other took 64 s with no group down for most of it: its plans took 5 s each, and its last `recover` 32 s with the repair. That second breach is not excused now either.
The same run with the present version, at load averages of about 600, broke no rule, and 26 s were excused. It did not reach four rules, which need other faults.
The outage itself is now [a known issue](bug-a-repair-of-aliases-needs-every-group.md).

A second reader read both versions. **This is less strict about time,** by the cost of that known issue, and as strict about lost writes and wrong answers. A repair that never ends still fails, and no group is excused before its five voters are ready.
It excuses a little more than is said above. A probe that times out counts as not ready, so a group that is very slow during a small fault counts as down. And whatever else delays the command is excused during that time too.

## The audit's repeats, and its fault beside a silent group

The Go client [now keeps a program's own repeat in doubt](bug-a-repeat-counts-as-new-after-a-restore.md) after a `recover` that may have lost its ID. So that the audit still gets an answer to judge, it makes further repeats of such a write through its second client.
That `ErrUnknown` is allowed if a plan was confirmed since the write's first unanswered call began, where it used to be since the present call began. The other causes are still judged by the present call alone.

The main load, and the deletion of a session with an alias, now leave a write in doubt once its window for IDs has ended, as the other calls of the Go client [already did](bug-the-audit-repeats-a-forgotten-id.md). A later attempt would be a new write, whose answer says nothing of the first.

The two gaps in [the fault beside a silent group](#the-audits-rollbacks-beside-a-silent-group) are closed, and both changes only add demands.
Its one write counts as having reached the leader only if that voter said that it led both before and after. And its fleet is no longer marked as losing writes on purpose, so a false `ErrLost`, a fall in the Go client's counters or a question about an alias is a breach there.

A second reader agrees that the last two changes only add demands, and ran that fault, which broke no rule. **The new `ErrUnknown` is an allowance,** of the size that the client's documents now give it: it still needs that error's text and a plan since the write was first in doubt.
A write that is left in doubt is still judged as applied once or never. Only a repeat after the window is no longer made, and nothing was promised of that.

## The end of a shrink, and copies that a `recover` gave up

- The case of a shrink has left `TestOpenBugARollbackLosesWritesWhoseHoldersAreNoLongerListed`. It only told the simulator that a leader's map was stale, which [the fix](bug-a-shrink-retires-the-only-holders.md) prevents outside the simulator. A test with real voters takes its place.
- The test of a voter without hints, and the open bug's test of a group with exactly half, are now cases of `server.TestALeaderDistrustsGroup2AfterAShrinkWhateverItsHints`. The map in the log is there the whole one, as the command now makes it.
- The test of the warning "Old copy not kept" now requires that the plan is refused, as `TestNoPlanGivesUpTheOnlyCopyInAGroupBelowLevel4`. It replaces the open bug's test for that level too.
- A test required that a `recover` at level 3 lists and deletes the only copy. As `TestRecoverDeletesNoSessionsThatAnOlderBuildCannotKeep`, it requires a refusal, and every session after an upgrade.
- `TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes` used that deletion to leave hash slots unserved. It now moves ten that have no session, which may still be given up. Its other steps and its checks are unchanged.
- The case of a parcel's target has left `TestOpenBugRecoverGivesUpAParcelThatIsTheOnlyCopy`, and `TestAParcelThatIsTheOnlyCopySurvivesTheRecoveryOfItsTarget` requires that the session is kept.

A second reader checked these. The three that now require a refusal or a kept session are stricter, and each of the tests with real voters was seen to fail with its fix taken out.
The table of maps has each case that the deleted rule needed, with the map that the command now logs, and the test with real voters fails if the command does not log it.
`TestRecoverDoesNotWaitToListHashSlotsThatNobodyServes` is as strict: it still fails if the repair does not refuse hash slots that nobody serves.
One check had gone with the old test at level 3, which was the only one to require the plan's line "Deleted". The test of unserved hash slots now requires that line, though only with a count of no sessions.
That reader added a first step to `TestRecoverOfAParcelsTargetKeepsTheOnlyCopyForItsOwner`, which requires a refusal while the owner is down, and left the rest as it was.

## A `recover` that waits for another group

The simulator gave a `recover` 100 s, even if [another group's faults held it up](bug-the-referee-hurries-a-recover.md). That time now counts from the end of those faults, with the allowance for slow disks that the end of a run has always had. This is a longer limit in those runs, and only in those.

A second reader finds it **less strict about time, and as strict about everything else.** The allowance is a thousand syncs, so up to 50 minutes, though the disk has been mended. It also covers any later `recover` of the run that begins within it.
A `recover` that never ends still fails. In 1,200 fresh seeds of `TestRandomMoves`, 20 of 705 recovers had the longer limit, and none of those took more than 48 s. So it hid nothing there.

**That limit has since been replaced.** A `recover` has its 100 s, and no allowance for disks. Its clock stands still only while its plan is being declined for want of another group, whose faults have been ended during this `recover`, and which has no leader.
It stands still for 100 s at most, so that group must come back too, and nothing carries over to a later `recover`. In seed 92103317 at `7e522c6` the `recover` takes 102 s, of which 81 s are not counted.
This is still longer than the first limit in such runs, by time in which the command is meant to refuse.

A second reader of the new limit finds it **as strict about the `recover` itself, and still a little less strict about the other group.** The time that is left out is time in which the command [is meant to refuse](../docs/internals/moves.md), and the whole can no longer exceed 200 s.
But the referee does not ask why the other group has no leader, nor whether its disks were slow. So that group may now take up to 200 s over an election after its faults have ended, where 100 s failed the run. No check of safety has changed.

## The clients stop for a slow disk in any group

At the end of a run the simulator stops its clients for a group with a slow disk. In a fleet [that worked only for the first group](bug-the-referee-keeps-a-slow-disk-under-load.md), and now works for each. The limits are unchanged.

A second reader finds it **less strict about load:** the clients now stop in more runs, and stay stopped while the later groups settle. So no run requires a voter with a slow disk to catch up under load, as was already so for a single group.
That reader replayed the seed. Its voter needed almost 3 s for a sync, and two syncs for each of the simulator's tiny files of replies, so its checkpoint could not keep up. Switching off [the new rule for checkpoints](bug-large-spares-fill-the-disk.md) when the faults ended did not help it.

**The change is kept, and narrowed.** The rule is older than this fix: `6876a3c` already stopped the clients of a single group, and of a fleet's first, after 20 s. It called the same function for the other groups, to no effect.
Nothing can make a disk catch up with a load that is faster than it, and the other four voters served throughout that seed. So the rule stays, for each group alike.
But the clients need not stay stopped. If they were stopped for a later group, they now go on as soon as that has five ready voters, so the remaining groups and the moves settle under load, as they did before. The scenario requires both halves.

A second reader of the narrowing finds it **less strict than at `b96d5b2` in one way only:** a later group with a slow disk, if it has not recovered within 20 s, finishes without load. The first group always had that rule. That reader found no document for operators that grants it.
The time limits are unchanged, and everything after that group is again judged under load.

## A restore that asks who keeps an alias

A restore now stops if it cannot tell which session should keep an alias. In a fleet that has been below feature level 4, the audit then passes `--allow-wrong-aliases`, which gives the restore that it checked before. In any other fleet the question is a violation.
The test of the open bug expected the guess, and `TestARestoreLeavesTheChoiceBetweenTwoSessionsThatBothAwaitARepairToTheOperator` replaces it. See [the bug](bug-a-backup-before-the-repair-misplaces-an-alias.md).

A second reader found the new test stricter, and saw it fail with the fix taken out. The audit is as strict: it checks the same restore, and a question in a fleet that has never been below level 4 is a new way to fail. It never tries `--keep`, which only the tests cover.

## A watched key that has moved

`TestATransactionWhoseWatchedKeyHasMovedGetsANullAndNoRedirect` requires `MOVED` for a second `WATCH`, and its connection is one of go-redis, which [now gets `TRYAGAIN`](bug-go-redis-takes-a-redirected-watch-for-success.md).
The connection now gives another library's name first. The test's steps and checks are otherwise unchanged.

A second reader found it as strict. It still requires the null reply, the `MOVED` and the unchanged balance, though no longer on a connection that calls itself go-redis.

## redis-benchmark and a leader that is elected again

`TestRedisTools` needs one run of `redis-benchmark` with no change of leader, and already ran it again if it met an unknown leader. It failed once when a leader lost its term and won the next, since that voter then closes each connection on which it has refused a command.
The benchmark is now also run again after a closed connection, but only if some voter's term has risen meanwhile. The run that counts must pass the same checks as before.

A second reader found that it excuses one more failure than before, and only beside an election, where the documents say that the connection is closed. A connection that is closed with no rise of a term still fails the test, and one whole run must still succeed.

## A refusal that arrives after the survey

Since [a refused copy makes no promise](bug-a-refused-copy-promises-a-roll-call-with-a-higher-term.md), `TestARefusalThatArrivesAfterTheSurveyStopsTheRollCall` no longer reached the recheck. It has a second case, in which the coordinator does not say what it has weighed.

A second reader finds it as strict. The first case is unchanged, and the test still catches the mutant that takes the comparison out of the recheck.

## A move that has left no trace

**Seed 93103187 of `sim.TestRandomMoves` failed, and the referee was wrong about that run.** `two-owners` required that no epoch ever fall, though [a move that nothing remembers](../docs/internals/moves.md#the-record-of-moves) is documented to be undone.
The script avoids that case by destroying only one group once a folder is astray. But the other group's adversary had rolled that one back too. The referee would have excused this at that group's next roll call, which had not yet come.

The referee now forgets an epoch of a hash slot when a `recover` is planned, and only if all of these hold:
- A folder has been lost or copied.
- The group that served the epoch is not the one being recovered. It was heard, has no leader, and has three or more unsound slots.
- Neither the folder nor any map, parcel or deed that the plan was given has that epoch or a later one. The referee reads these itself, without the production merge.

The epochs before it still count, and so does that one if it is served again. So a real second owner still fails the run, which [the test of the open bug](bug-a-group-heard-on-the-wrong-disks-is-a-second-owner.md) relies on.
`TestAMoveThatHasLeftNoTraceEndsWithOneOwner` fails without the change.

A second reader finds it weaker only in that case, and otherwise the same: until an epoch is forgotten, the new comparison equals the old. Of 87 scenarios with several groups, only the two new ones forget an epoch, and none of 300 seeds of `TestRandomMoves` did.
It is a little wider than it need be. It forgets when the plan is made, though the founding may never follow, and also for hash slots that the recovered group never had.
