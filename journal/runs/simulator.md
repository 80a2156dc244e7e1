# Earlier searches of the simulator

[The long checks of level 7](the-long-checks-of-level-7.md) have the latest.

## With witnesses, up to 737668c3

The aim was 100,000 fresh seeds on the last commit. The search had only the idle time of a crowded machine, for two hours, and reached 40,660 in all, of which 6,400 were on that commit.
They lie between 200,000,001 and 200,060,000. A whole search of this mixture would take about 20 CPU hours. A profile showed no single cost worth removing.

| commit | seeds | failures |
|---|--:|--:|
| `92c72579` | 13,630 | 1 |
| just before `ad449005` | 13,880 | 3 |
| just before `ec53ccbf` | 3,920 | 0 |
| `ec53ccbf` | 1,950 | 0 |
| `89e6f375` | 880 | 1 |
| `737668c3` | 6,400 | 1 |

| seed | cause |
|---|---|
| 200027632 | [a late founding forgot epochs](../bugs/a-late-founding-forgets-epochs.md), which could give a hash slot two owners |
| 200017930 | [a grow waited for a record that was never made](../bugs/a-grow-waits-for-a-record-that-was-never-made.md) |
| 200022264 | [a founder gave up on an abandoned record](../bugs/a-founder-gives-up-on-an-abandoned-record.md) |
| 200035255, and by its symptoms 200042411 | [a slow voter plans without a former witness](../bugs/a-slow-voter-plans-without-a-former-witness.md), which is open |
| 200043930 | [an unfinished shrink holds up a grow](../bugs/an-unfinished-shrink-holds-up-a-grow.md), which is open |

All six came from `TestRandomWithWitnesses` and the tests with moves, so give those more of the next search.

| test | seeds | CPU seconds each |
|---|--:|--:|
| `TestRandom` | 11,120 | 0.31 |
| `TestRandomWithWitnesses` | 7,800 | 0.71 |
| `TestRandomWithTightLimits` | 5,040 | 0.32 |
| `TestRandomWithLargeLogs` | 2,070 | 0.64 |
| `TestRandomMoves` | 1,900 | 2.71 |
| `TestRandomEnrolment` | 1,680 | 0.42 |
| `TestRandomRollbacksOfWitnesses` | 1,680 | 0.46 |
| `TestRandomRollCallsWithStrayMessages` | 1,660 | 0.36 |
| `TestRandomRivals` | 1,640 | 1.09 |
| `TestRandomWithEvents` | 820 | 0.60 |
| `TestRandomFaultsWhileTheWitnessesStayAway` | 820 | 1.25 |
| `TestRandomHandoffsPastHeldWrites` | 820 | 1.34 |
| `TestRandomSearches` | 800 | 0.65 |
| `TestThePromisesHoldWhateverTheTiming` | 600 | 0.98 |
| `TestThePromisesHoldWithWitnessesWhateverTheTiming` | 600 | 2.08 |
| `TestRandomOnDisksOfTheDocumentedSize` | 410 | 1.80 |
| `TestRandomRestores` | 400 | 0.44 |
| `TestRandomMovesWithEvents` | 400 | 3.58 |
| `TestRandomSearchesDuringMoves` | 400 | 3.43 |

**Mutants.** All 566 ran at `92c72579`. Eight survived and one did not build, and all nine [are now caught](../changed-tests/scenarios-that-let-mutants-survive.md).
"A slow founder loses its time" was also reported as a survivor, most likely for its timeout. Alone, it was caught in four minutes.
At `737668c3`, 574 of 575 had finished when the run was stopped, and 3 survived that had been caught before the rounds' timing changed. More seeds now catch two.
**"A leader is blamed for hold-ups that all share" still survives.** It can only cost time. A scenario that needs luck to meet its rule should force that instead.

**Repeatability.** The whole simulator ran twice, in two processes, just before `79770565`. All 4,536 runs of `play` had the same digest of every message and system call.
Its one real timeout is Porcupine's second, and a history that runs out of that is skipped. It takes 38 CPU minutes, and passes at `737668c3`.

## Without marks

These ran on six builds from `d5aef322` to `d4f29764`, the first just before it landed. They shared four cores of a crowded machine with other tests, for 55 minutes. The aim was 50,000 seeds, and they reached 10,850.
Each batch was `go test -tags full ./internal/lab/sim -run '^NAME$' -kind witness -seeds FROM-TO -timeout 0`, with seeds from 7000001 to 7010550, and 7100001 to 7100300.

| test | seeds | CPU seconds each | failures |
|---|--:|--:|--:|
| `TestRandomWithWitnesses` | 4,800 | 0.61 | 5 |
| `TestRandom`, with a lone witness | 4,600 | 0.24 | 0 |
| `TestRandomRivals` | 1,150 | 1.02 | 0 |
| `TestRandomRollbacksOfWitnesses` | 300 | 0.35 | 0 |

All five were groups that stayed latched after losing a record, once the simulator had begun to drive the real `recover`. Three were [a bug](../bugs/a-record-at-a-former-witness-stopped-recover.md), and two [a fault of the referee](../changed-tests/the-simulator-without-marks.md).
Seeds 7008598 and 7008618 are that bug: they fail at `dce9c378`, and pass there with only its fix.

With [quick restarts](../a-quick-restart.md), seeds 9400001 to 9400240 of both `TestRandomWithWitnesses` and `TestRandomRivals` passed.

## While the testers' bugs were fixed

The code changed throughout, so these do not stand in for a search of the final code. The five seeds from 89200001 had failed at `3305dc2`, among 12,000.

| commit | seeds | failures |
|---|--:|--:|
| `b96d5b2` | 27,400 | 1 |
| `7e522c6` | 21,960 | 3 |
| `d700426` | 36,400 | 1 |
| `c0b8690`, and two just before `be97d9b` | 7,760 | 0 |
| `813ab6f` | 13,140 | 0 |
| `34be90c` | 34,780 | 3 |
| `eefda3c` | 10,700 | 1 |

| scenario and seed | cause |
|---|---|
| `TestRandomMoves`, 89210366 | [a refused copy promised a roll call](../bugs/a-refused-copy-promises-a-roll-call-with-a-higher-term.md) |
| `TestRandomWithTightLimits`, 89200661 | [late marks kept a leader whose disk hung](../bugs/late-marks-keep-a-leader-whose-disk-hangs.md) |
| `TestRandomMoves`, 89209415 | [a parcel was deleted beside a silent target](../bugs/a-counted-parcel-is-deleted-beside-a-silent-target.md), and [an old copy was sent at a refused epoch](../bugs/an-old-copy-is-sent-at-a-refused-epoch.md) |
| `TestRandomMoves`, 89204207 and 89211303 | [the referee rejected true conflicts](../bugs/the-referee-rejects-true-conflicts.md) |
| `TestRandomOnDisksOfTheDocumentedSize`, 92008720 | [large spare files filled a disk](../bugs/large-spares-fill-the-disk.md) |
| `TestRandomHandoffsPastHeldWrites`, 92150912, and `TestRandomMoves`, 92424744 | [two orders to replace a voter undid each other](../bugs/two-replace-orders-undo-each-other.md) |
| `TestRandomMoves`, 92103317 | [the referee hurried a `recover`](../bugs/the-referee-hurries-a-recover.md) |
| `TestRandomMoves`, 92105198 | [the referee kept a slow disk under load](../bugs/the-referee-keeps-a-slow-disk-under-load.md) |
| `TestRandomMoves`, 93103187 | the referee was wrong, but [an open bug](../bugs/a-group-heard-on-the-wrong-disks-is-a-second-owner.md) lies one step further |
| `TestRandomWithTightLimits`, 93111117 | [a slow follower synced hundreds of small entries](../bugs/a-slow-follower-syncs-hundreds-of-small-entries.md) |
| `TestRandom`, 93117494 | [a deposed leader was believed on old answers](../bugs/a-deposed-leader-is-believed-on-old-answers.md) |
| `TestRandom`, 8689 | [a voter's own directory was called foreign](../bugs/the-voters-own-directory-is-called-foreign.md) |

## While the review's last bugs were fixed

35,860 fresh seeds between 89,000,001 and 89,038,000 were run, and eleven failed. There were 16,540 with moves, 9,000 of `TestRandom`, 3,960 with tight limits, 2,500 with stray messages,
1,400 on small disks, 1,400 with reads past a held write and 1,060 with random timing. The code changed throughout, so this does not stand in for a search of the final code.

| commit | seeds | failures |
|---|--:|--:|
| `bb773e1a` | 10,000 | 3 |
| `d293baa6` | 5,000 | 5 |
| `233b42e7` | 5,000 | 1 |
| `25c39efb` | 5,000 | 0 |
| `ac0eef88` | 2,860 | 0 |
| three, just before `10ed1933` | 6,000 | 2 |
| `10ed1933` | 2,000 | 0 |

| scenario and seed | cause |
|---|---|
| `TestRandomMoves`, 89003243 | [a move was finished on an uncommitted install](../bugs/an-uncommitted-install-finishes-a-move-from-a-lost-source.md), which could delete the only copy. Its fix uncovered [a parcel that was never delivered](../bugs/a-joined-parcel-is-never-delivered.md) |
| `TestRandomMoves`, 89005031 and 89013114; `TestRandomWithTightLimits`, 89007723; `TestRandomFaultsWhileReadsPassAHeldWrite`, 89011953 | [a deposed leader's refusal was believed](../bugs/a-deposed-leader-condemns-a-retired-process.md), so a process that said `refused` was seated later |
| `TestRandomOnDisksOfTheDocumentedSize`, 89019930 | [a dead learner held off its own restart](../bugs/a-dead-learner-holds-off-its-restart.md) |
| `TestRandom`, 89033439 | [a promiser on a full disk waited for minutes](../bugs/a-promiser-on-a-full-disk-waits-for-minutes.md) |
| `TestRandomWithTightLimits`, 89033721 | a voter was ready past a held write, in an era that had applied nothing. It came with the change by which a fleet of two groups waits for its marks, and also fails at `3f0ee456` |
| `TestRandomMoves`, 89011031, 89011224 and 89014344 | [the simulator was wrong](../changed-tests/three-seeds-in-which-the-simulator-was-wrong.md) |

A smaller search of moves found [one more bug](../bugs/old-pieces-reopen-a-move-that-a-plan-ended.md), in seed 88200015.

Three of the referee's excuses [were narrowed](../changed-tests/three-of-the-simulators-excuses-are-narrower.md) from `e6fce56a` on. Before that, 5,000 seeds were run with a reckless operator and ten holders in every one.
They had 942 roll calls beyond the limit after which clients were still judged, and none failed. That variant is not in the repository.
Two wide excuses remain. In a fleet, owners are not judged after a roll call beyond the limit, since [a rollback that no mark shows](../bugs/rollback-that-no-mark-shows.md) is open.
And clients are not judged once a group has been destroyed, since its `recover` loses writes by design.

## Before those

After the fixes that followed the review of `6876a3c`, 20,770 fresh seeds between 80,000,001 and 80,021,000 were run, and none failed. There were 10,500 of `TestRandom`, 5,250 with tight limits, 2,940 with moves,
950 on small disks, 950 with stray messages and 180 with random timing. Earlier searches found about one failure in 100,000, so this one was too small to show that none is left.

| commit | seeds |
|---|--:|
| `230c1a1` | 990 |
| just before `10eb665` | 2,000 |
| just before `fef2c2a` | 2,000 |
| `fef2c2a` | 6,000 |
| `a45edae` | 8,000 |
| `c4c07b1` | 1,780 |

Another 2,000 seeds at `230c1a1`, and 2,000 at `fef2c2a`, had far more copies, drains, power cuts and operator's orders than usual, and also passed. That variant is not in the repository.
No seed at `230c1a1` found [the bug of a deposed leader](../bugs/a-deposed-leader-condemns-recovered-disks.md), which that commit has. A script did.

At `dbacdc9` four seeds failed. [The first three](../bugs/README.md) were bugs, and in [the last](../changed-tests/README.md) the referee was wrong. Replay one with `make replay SEED=N SCENARIO=NAME` at that commit.

| scenario and seed | what the referee saw |
|---|---|
| `TestRandom`, 3093165 | a directory that no fault had harmed was reported as damaged, with one file missing, just as a paused voter was copied |
| `TestRandom`, 3122291 | a learner was still far behind after 29 simulated minutes |
| `TestRandom`, 3142215 | the group had not settled after 35 minutes, and one voter was still waiting for a roll call's founding |
| `TestRandomWithTightLimits`, 3059037 | a group that the simulator had rolled back latched, and the referee expected it to serve. The referee may be the one that is wrong |

At `368a6e6`, on a 32-vCPU Xeon 2.3 GHz virtual machine:

| run | result |
|---|---|
| both random tests, seeds 1 to 45,000 | no violation, in 22 minutes on 10 cores |
| every named scenario, seeds 1 to 40 | passed |
| the scenarios of forks and older eras, seeds 1 to 600 | **one failed**: seed 370 of `sim.TestWithManualRollCallsNoNumberOfCopiesForksTheGroup` |
| `go run ./tools/mutants` | all 34 were caught |

That failure was a fault in the scenario. When it had passed its own checks, its clean-up happened to kill all three originals and confirm a `recover` on their copies,
which is beyond the limit and loses what the plan says. It did so once in about a thousand seeds, at `57386da` too. Since `a8afd20` it stops one copy first, is
still judged to the end, and passes 5,000 seeds.

## All the searches in brief

| commit | seeds | failures |
|---|--:|---|
| four, up to `d999194` | 262,700 | 13: seven bugs, and six faults of the referee |
| `12ce355` | 100,000 | two |
| about `ac05237` | 100,000 | none |
| `99af4da` | 100,000 | one: a slow voter waited too long in a roll call |
| `575c445` | 73,000 | one: a learner's copy was not told that it was refused |
| `dedba9d` | 100,000 | two: a late latch, and a fork beyond the limit that went unnoticed |
| `cb3416b` | 54,250 | 22, from a change to the simulator that was taken back |
| `a3dff32` | 100,000 | one: a promiser's wait outlasted a slow disk. On two more the checker ran out of memory, and they passed once it was mended |
| six, from `230c1a1` to `c4c07b1` | 20,770 | none. This is a fifth of a search, and [includes small disks and stray messages](simulator.md) |
| nine, from `bb773e1a` to `10ed1933` | 35,860 | eleven, [of which three were faults of the simulator](simulator.md) |
| ten, from `3305dc2` to `eefda3c` | 164,140 | fourteen, [of which five were faults of the simulator](simulator.md) |
| `0874e16` | 79,460 | one, [since fixed](../bugs/a-process-with-the-leaders-name-strands-clients.md). This is not a whole search |
| six without marks, up to `d4f29764` | 10,850 | five, from [one bug and one fault of the referee](simulator.md#without-marks). This is a tenth of a search |

All the mutants, of which there are over 500, were caught at `0874e16`.
