# One outside checker, of three
<!-- topic: the code -->

`edbca18c` had three programs that checked the promises from outside: `tools/audit` (8,485 lines), `tools/promises` (6,550) and the recorder in `journal/scripts` (4,255, and 360 more in a tester's patch).
Each had its own Redis client, launcher, faults and judge. Independence from the drills justifies one. With three, each new feature was checked by one at most, and no fault of one ever met the clients of another.

| option | why not, or why |
|---|---|
| keep the audit | It had the most faults, but no searches, feeds, timers, users or numbered promises, and kept no record to judge again |
| keep the recorder | It had the best model of commands, but needed root, was outside the build, and had no tests |
| **keep `tools/promises`** | Its verdict comes from a saved record, which it also falsifies to test itself |

The older scenarios of `tools/promises` keep their loads, faults and seeds. What only the others had went into new ones, most of which have a *wide* load: every kind of client of all three.
Where the others' clients judged their own replies, the new ones mostly write calls of an existing model into the record. So one search for an order (`order.go`) replaces the audit's two checkers and the recorder's.
All names below are in `tools/promises`.

## The audit's fleets

| was | is |
|---|---|
| `auto`: named hosts with late names, no TLS, both groups and both witnesses harmed at once, backups, a restore | `pods`, with `pods-replies` for its closing faults and `pods-rollbacks`, `service` and `witness-troubles` for its exclusive ones |
| `manual` | `pods-manual` |
| `resizing`, with a third group that suffers too, and returns on old or empty disks | `pods-resizing`, by `resizing` in `rounds.go` |
| `sparse` | `pods-idle` |
| `spliced` | `splice-follower`, `splice-leader`, `repeat-at-a-frozen-group`, `attempt-at-a-cut-off-leader`, and the older `late-go-repeat` |
| `hosted` and `secured` | `machines`, which has TLS |
| `proxy` | `proxy`, and `proxy-freezes` for its two long freezes |
| the thirteen `beyond` | the thirteen `lose-*`, in the same order (`beyond.go`) |
| `-old`: an upgrade in service from `939c3e24` | `upgrade` and `upgrade-mixed`, from `edbca18c`, and `migrate`, from `939c3e24`. The product has lost `hold`, `waive` and the latch at mixed levels, so their steps went too |

## The audit's faults

| was | is |
|---|---|
| the 43 of `withinLimits` | the 43 of `podFaults`, with nearly the same names. `byOperator` and `afterRollCall` stand for `mayNeed` |
| `withinManualLimits` | "three clones behind a rejecting firewall", and "start five backups", in `pods-manual` |
| `witnessFaults` | `witnessPodFaults` |
| `closing` | `replyFaults` |
| `exclusive` | the first three and last two of `rollbackFaults`; "halt a witness", the same "until it is dropped", and "halt both witnesses" of `serviceFaults`; "rebuild a witness" of `witnessTroubles` |
| `essential`, which even a short run had | every run uses the whole deck |
| `machineFaults`, `changeMachines`, `splitBundle`, the rotations, backups from a second folder | the same in `machines.go` |
| `proxyFaults`, `longFreeze`, and the four trials on a calm fleet | the same in `programs.go` |
| `insist`, which kills a command twice | `persist` |
| `tryBeside`, `servesNewClients`, `areDead`, `choicesIn` | `endRivalry`, and the same names |
| `misbehave`, `prepare` | `misbehave`, `tryLimits`, `plantStandingSessions` |

## The audit's rules

| rule | promises | is checked by |
|---|---|---|
| `saved`, `linear`, `growth` | 1, 2, 37 | `judgeOrder`, `judgeLog`. Values have noise, of which every byte is checked (`padded`) |
| `savedSince`, `unlisted` | 27, 28 | `judgeMarkers` |
| the parts before and after a loss, and what a loss excuses | 2, 37 | `lossOf`, `judgeAround`, `banUntilRecover` |
| `majority`, `noCopy`, `latches`, `noticed`, `receipted` | 1, 3, 5, 23, 121 | `judgeBans`, `expectState`, `judgeRefusals`. `banGroup` covers the Go client |
| `oneHolder`, with a later era of any slot, and witnesses | 3, 29 | `judgeProbes` |
| `notSeated`, `reachable` | 15, 36 | `cloneAnswering`, `endRivalry` |
| `rejoins`, `mends`, `threeSuffice`, `independent` | 4, 18, 20, 122, 133 | `settle`, `aid`, `startThree`, `haltWitness` |
| `told`, `noAlarm` | 69, 70 | `judgeSilences`, `translate` |
| `certain` | 43 | `judgeRefusedValues`, `judgeLog`, and `pipeSessions`, which sends a refused ID with another value |
| `once`, and `TOOLATE` | 40, 41, 114, 115 | `rawWay`, `judgeRepeats`, `judgeLateIDs` |
| `whole`: accounts under `SESSION.ATOMIC`, `WATCH` and `Commit` | 57, 58, 247 | the model of cells, with `updateUnderWatch` and `commitToCell` |
| `wrapped`, `counted` | 45, 59 | the same, with `cellsByCommands` and `cellsWithoutIDs` |
| `inOrder` | 47 | `findOrder`, `judgeLengthsInPipelines` |
| `gated`, `finishes` | 104, 109, 110, 117, 170 | `mixed`, `tryLimits`, `persist`, `upgradeTo` |
| `backedUp` | 106, 107 | `takeBackup`, `restoreBackup`, `judgeRestored` |
| `notEarly`, `notEarlyIdle` | 49 | `state.lapse`, `mayHaveLeft`, `deadlineOf`, `timeIdleGroup` |
| `reported`, `consumed` | 51, 73 | `judgeExpiryFeeds`, `judgeSequence`, `judgeExpiry` |
| `oneAlias`, `findable`, `unswept` | 52 to 55 | an alias as a register, with `contendForAlias`, `holdAliases` and `lookUpThroughGo` |
| `listed` | 56 | `judgeListings` |
| `spliced`, `outlived` | 64, 115, 237 | `outliving` |
| `travels`, `merged`, `loggedIn` | 134, 101, 78 | `rollBackMove`, `splitBundle`, `translate` |
| `bounded`, `answered`, `noCrash` | 60, 46, 120, 35 | `tryLimits`, `parse`, `judgeDoubts`, `spawnIn` |
| `proxyOnce` | 81 to 83 | the model of cells, with `playWithCells` |
| `proxyLists`, `proxyScans`, `proxyBarrier` | 84 | `listByProxy`, `listBetweenWrites` |
| `proxyFinishes`, `proxyShutsDown`, `proxyTells`, `proxyStays` | 81, 88, 85, 35 | `hangUpDuringFailover`, `shutDownUnderLoad`, `loseWritesUnderReaders`, `restartProxy` |
| `duties` | | a scenario's `due` |
| the tests of doctored histories, doubts, the proxy's lies, excuses and the operator | | `sessions_test.go`, `cellmodel_test.go`, `excuses_test.go` |

## The recorder

| was | is |
|---|---|
| `plain`, `moves`, `resizes`, `disks`, `disks-moves`, `clocks` | `overlaps`, and `overlaps-` with each of those names |
| `-long`, and `-loops -sick` | `overlaps-long`, `overlaps-ext4` |
| `plainFaults`, `diskFaults`, `sickDisks`, `wrongClock`, `suspend`, `powerOff`, clients that pause or only read | `plainOverlaps`, `diskOverlaps`, `sickDisks`, `clockFaults`, `powerOff`, `rage` |
| `pause-40s`, `drain` | `pause-40s-three-leaders`, `drain-hosts`. The older `pause-40s` and `drain` stay |
| `rollbacks` | `rollbackFaults`, `cloneAnswering`, and "kill two, swap their disks" |
| `service`, `hosts-back` | the same |
| `witnesses` | `witness-troubles`, `witness-disks-ext4` |
| `known-third-witness`, `known-dark-host`, `known-cloned-hosts` | `witness-third-restarts`, `dark-host`, `cloned-hosts` |
| `known-new-addresses`, `known-hosts-restored`, `known-silent-copy` | the older `new-addresses`, `lose-every-disk`, `supersede` |
| the patch's `upgrade` and `mixed` | `upgrade`, `upgrade-mixed` |
| the model of cells, `cellEvents`, `repeats`, `watch`, IDs as UUIDs, promise 248 | `cellmodel.go`, `cells.go` |
| lists: lengths that show no lost or unsent write, pipelines with no IDs, `READONLY` at every process | `judgeLog`, `pushWithoutIDs`, `patientReader` |
| `ttl`, `clock`, two timers and a handover | `prolong`, `timeLongTTLs`, `setAlarm` |
| the feeds: owners, values, a selected prefix, a consumer that is not concurrent | `judgeSequence`, `judgeFeed` |
| listings, searches and counts by all three ways, amid churn | `listings.go` |
| aliases by commands, with `UNALIAS`; `OWNER.FENCE` by commands; lookups | `aliases.go`; `fenceByCommands`; the older `useLookups` |
| readiness: patient probes, one incarnation a process, no refusal with no copy | `patientProbe`, `judgeProbes`, `Pristine` |
| SIGTERM ends a voter in 40 s; the Go client is back in 15 s, and ends a call within 3 s of its context | `stop`; `expectGoClientServed`; `translate` |
| the proxy on a Unix socket, with `--dir` | the scenarios that have `socket` |
| the patch's `manyStep`, `dateStep`, `longPipeStep`, `tenantStep` | `writeManyWithAliases` with the older `takeOver`, `setDate`, `sendLongPipeline`, `listAndFenceSlowly` |
| its 18 forgeries | `forgeries`, `wideForgeries` |

## What differs

[A second reader](changed-tests/the-merge-of-the-outside-checkers.md) found more that had been eased, and put it back.

- **Early timers.** The recorder set up to five clocks wrong and excused nothing, though promise 141 covers two. That probably raised its 13 unexplained alarms. The judge now excuses a timer or date that goes by the wall clock, only if three of its group's were wrong at once between its setting and its firing.
- **Records.** A run that does not pass keeps its record, even after a panic. One alarm of the recorder was never explained, for lack of that.
- **The window of IDs** is 30 s in all but three scenarios. Most fleets of the other two had the default of 120 s, which their runs seldom outlasted.
- **Passwords** are always on. The audit turned them off with TLS, and now only TLS is off.
- **Faults come in rounds.** The audit's groups each went at their own pace. A repair of aliases therefore needs no excuse for another group's fault.
- **Load.** A wide load makes about 3,000 calls a second, as `.ci/deep` had the audit do. The audit's default was ten times that, and `-ease` below 1 goes only part of the way.
- **Not ported:** the recorder's `-no-ids` and `-control`, which only showed a limit or left a trigger out, the tests of the audit's own resending, and the one that compared its checker with a simulation.

## The loose scripts

`journal/scripts` also had about a hundred testers' scripts, which nothing ran. `edbca18c` has them. By the known issues, three still showed a bug, though none was run again until [the second reading](changed-tests/the-merge-of-the-outside-checkers.md), which found a fourth.
Two moved to `test/openbugs`. The third, a rollback across a shrink, already had a script there.
