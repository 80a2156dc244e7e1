# Earlier audits

These are the audits up to `0dca629`, as they were written then: "the final code" is that commit. [The audit's page](../../docs/evidence/audit.md) has the latest.

## The promises

`tools/audit`, which is now [part of another checker](../one-outside-checker.md), tries to prove the documents wrong from outside. It starts real voters, loads them, harms them, records what every
client sent and got back, and checks that record against each promise. Its Redis client, process control and checker share no code with Muster.
It also drives the shipped Go client, and puts what its calls return into the same record.

**Within the stated limits it saw no lost write and no wrong answer**, in 116 million operations under 1,402 faults. The [last run](#runs) was on the final code.
The auditors found ways in which the Go client could fail to report writes that an operator's recovery had lost. [Those are fixed](#what-was-found).
The simulator's last search, of 120,000 seeds, had [four failures that were then still open](../../docs/evidence/simulator.md#what-has-been-run). None of them showed a lost write or a wrong answer.

    go run ./tools/audit -seed 5     # 8 minutes and 15 GB of disk; needs ip and nft, but not root

Add `-old BINARY` to begin on the first release, 47451f2, as all the [runs](#runs) but the first did.

### How it attacks

Three fleets of two groups run at once: one that restarts by itself after losing a majority, one that waits for an operator (`roll_call = "manual"`), and one that
keeps growing to three groups and shrinking again. Every voter has a network namespace of its own. The processes of a slot share one name, which is often
seconds out of date, and which some clones never get.

Each group is offered 15,000 operations a second (`-rate`; half that while resizing) on 2,000 contended sessions, in pipelines, and a quarter as many again through the Go client.
Values average 1.3 KB, and a few are 1 MiB. Other clients use transactions, aliases, listings and expiry events, and hostile ones send noise, heavy commands and unread pipelines.
Every two seconds a new Go client saves one session and falls silent, while hash slots move and groups restart. Two more create and look up aliases.
Whatever runs at any address, even if paused, cut off or a clone, is asked for `/readyz` and for a busy session many times a second.

A fourth, *sparse* fleet meets the same faults with few clients. The Go client makes most of one group's calls. The other group is idle.

| kind | faults, mostly aimed at the leader |
|---|---|
| killed | one to five voters; at random during handoffs and roll calls; five, of which four come back |
| paused, cut off | for seconds; for 40 to 250 ms, about as long as a fast election; one way; a leader that is deaf, or has only reads to answer |
| cloned | by a slow copy, by hard links, or in the same directory; beside a live, paused or cut-off original; three at once |
| new addresses | one to five voters restart at other IP addresses; five while their old hosts are silent; a voter and its clone both on 0.0.0.0 |
| old disks | two of five; a superseded one; three, four or five that lack saved writes, and then the real ones again |
| bad disks | wiped, corrupted or swapped; and under a live voter deleted, swapped, overwritten or full; damaged files of remembered replies |
| overload | pipelines of 6,000 commands, ordered and unordered, while three followers stall |
| upgrades | from the first release, or from `--feature-level 1`: three voters, a rollback, then all five, with kills at mixed levels |
| `resize`, `move` | throughout one fleet's faults; each command is killed up to twice and run again; the third group returns on old or empty disks |
| `backup`, `restore` | backups are taken during the faults. One is restored at the end, while the command and some voters are killed |
| all together | a storm of kills, pauses, cuts and clones with no time between them |

Before the restore, all voters are killed and restarted, and every session is read back.

### Each promise

Every write is resent until its outcome is known, and every success has a version, so a session's writes have only one possible order. The checker therefore does not have to search for one.
The counts are from seed 3 on `6814f40`, unless a row names another. Every row held, then and in the last run.

| promised | how it is judged | checks |
|---|---|---|
| **1.** a saved write survives | each success must follow from the one before it, and be there after the last restart | 3,639,905 |
| **1.** only on a majority | a cut-off minority, which clients still reach, must answer nothing and never be ready | every reply, and 33 probes |
| **2.** linearizable | every read and failed condition must fit that order in real time, through either client, and across moves | 7,651,395 |
| **3.** one process a slot | no incarnation is ready when asked after its successor was, and none has two processes | 131,655 |
| **3.** a superseded copy is refused | a woken original, an old backup or a swapped disk must say `refused`, serve nothing and never be ready | 991 |
| **3.** a copy strands no client | while it runs, a new client must be served from every name | 44 |
| **4.** a restart rejoins | five voters must be ready within a minute, with no operator wherever the documents need none. So a false alarm of a rollback fails here | 270 |
| **5.** doubt latches the group | a missing slot, two empty disks or three silent incumbents must give `recovery-required`, and nothing may be served | 3,352 |
| **5.** so does a rollback | the same, when three to five disks lack writes that were saved three seconds before the crash | 1,229 |
| **5.** `replace` and `recover` mend it | and lose nothing, with at most two unsound slots | 49 |
| "not applied" is true | after `MOVED`, `TRYAGAIN`, `CLUSTERDOWN`, `ErrUnavailable` or `ErrOverloaded` the write is sent again with its `ID` and a new value, which gets `ERR` if the first was applied. No reader may see a failed transaction | 346,404 |
| `ErrLost` reports a loss | a Go client keeps incrementing a counter, and may read a lower value than it saved only after that error | 12 losses |
| `ErrLost` also reaches a client that was idle | its one session may be missing after a restore only if it got that error first | 182 losses in seed 9 |
| `ErrLost` reports nothing else | no call may return it until writes are lost on purpose | 1,751,866 |
| an `ID` takes effect once | writes are sent again, up to the last millisecond of the two minutes, also after a move, and must get their first reply | 93,497 |
| versions and fences only grow | across deletes, expiries, failovers, roll calls, moves and a restore | 3,494,594 |
| a transaction is all or nothing | `SESSION.ATOMIC`, `WATCH` with `EXEC`, and `Store.Transaction` move amounts between accounts, whose sum must never change | 134,826 |
| a new command waits for five upgrades | no transaction may be applied while a voter has feature level 1 | 60,960 |
| `resize`, `move` and `restore` can be resumed | each must finish within three minutes, despite the faults | 18 |
| a restore brings back the backup's time | each session must be as it was at some instant of the backup, and no read may find a group half restored | 11,137 |
| a pipeline runs in order | runs of commands on one key, spread over several rounds | 2,317,193 |
| expiry is never early, and always an event | no null, create or event before the TTL has passed; an event for each expiry, and for nothing else | 212,986 |
| expiry is not early in an idle group either | a session is left alone for up to 13 s, through the faults, and must still be there 200 ms before its TTL ends | 22 in seed 9 |
| an alias has one session, and leads to it | twelve clients reserve, revoke, release and look up eight aliases | 67,692 |
| a listing has each session once | 20,000 sessions, paged so slowly that cursors meet failovers; at least once while resizing | 135 listings |
| `INCR` counts every success | it never falls back, and is ahead by no more than its `UNKNOWN`s | 103,669 |
| the size limits | the longest key, owner, value and `ID` work, and one byte more gets `ERR` | 48 |
| no undocumented reply, and no crash | every reply, and every process | 7,575,584; 866 |

### What was found

| finding | now |
|---|---|
| The Go client's `Lookup` dropped `ErrLost` when it guessed the key, and then returned the older state. A call with several steps could hide that error behind another. This was found by reading | fixed: `client.TestALookupThatGuessesReportsALossInTheSessionsGroup`, `client.TestAnotherErrorOfTheSameCallHidesNoLoss` |
| A client writes a session, its hash slot moves, and an earlier backup is restored. The client then reads the old value with no `ErrLost`, because it has never written to the new group. This was tried by hand | fixed since: `test.TestTheClientNoticesARestoreAfterAMove` |
| A restarted voter is killed before it is seated, and comes back at another IP address. The leader waits for the dead process first, so the group has four voters for up to 21 s. It serves meanwhile | fixed since: `sim.TestALearnerThatRestartsElsewhereDoesNotWaitForItself` |
| A running `muster backup` locked the fleet's folder, so `recover --confirm` failed until the backup ended or was stopped | fixed: `test.TestRecoverDoesNotWaitForABackup` |
| After a power cut, the voter that had founded the new era became leader and handed over to the preferred voter. It then stopped sending the founding's snapshot to the others. The slowest voter waited out its timeout, and was ready after 11.5 s. The group served meanwhile | fixed: `sim.TestAFounderThatStopsLeadingStillSendsTheFounding` |

[Earlier runs](#the-first-release) found a leader that crashed and a group that failed to restart. Both are fixed.

### Beyond the limits

Each run also goes past [the limits](../../docs/evidence/promises.md#the-limit-that-they-share), on fleets of their own. Even there the latches, the transactions and `ErrLost` must hold, and they did.

| fault | what happened |
|---|---|
| all five disks restored from copies a few seconds old | The group latched and served nothing. `recover` then lost the newer writes |
| the same, while the other group, which holds its marks, was paused | The group served the old state, and latched once the other group woke |
| both groups' disks restored | Both served the old state and **nothing latched**. Only the Go client noticed |
| three clones, their originals behind a firewall that rejects, and the other group paused | Two eras served at once. When the firewall went both latched, and `recover` kept one |
| all five disks wiped | Nothing was served until `recover` started the group empty |
| all five directories taken from under live voters | Nothing was lost: each wrote its memory back |

### Runs

All were on a 32-vCPU Xeon 2.3 GHz virtual machine, on ext4, beside other work that kept it full for much of the time. Seeds 1 to 4 and 7 to 13 ran at `-rate 6000`, and the others at the default. The counts leave out the fleets beyond the limits.

| commit | seed, duration | faults | operations | result |
|---|---|---|---|---|
| `6022d04` | 1, 60 s | 76 | 3,272,020 | failed by [the audit's own mistake](../audit.md#what-went-wrong) in resuming a restore; every other row held |
| `277e452` | 2, 200 s | 157 | 6,901,948 | held |
| `6814f40` | 3, 240 s | 148 | 7,556,631 | held |
| `29b716c` | 4, 240 s | | | no verdict: [the audit itself crashed](../audit.md#what-went-wrong) |
| `8bd1907` | 4, 60 s | | | no verdict: the audit's own client misread a redirect, and hung |
| `13e50c6` | 5, 160 s | 101 | 23,633,781 | held; every row was reached |
| `13e50c6` | 6, 110 s, with `-only` the six faults that seed 5 had not dealt | 50 | 10,845,107 | held; those faults do not reach the rows for a minority and a rollback |
| `7fd2818` | 7, 100 s | 81 | 8,011,970 | held; every row was reached |
| `175d114` | 8, 150 s | 108 | 7,580,674 | held; every row that it then had was reached |
| `506dffc` | 9, 150 s | 140 | 8,907,299 | held; every row was reached |
| `9ce1149` | 10, 150 s | 136 | 7,492,025 | held; every row was reached |
| `a1ef1df` | 11, 150 s | 128 | 10,817,953 | held; every row was reached |
| `6bc309e` | 12, 150 s | 135 | 10,085,443 | held; every row was reached |
| `0dca629`, the final code | 13, 150 s | 142 | 10,872,656 | held; every row was reached |

Seeds 5 and 6 were run by a second auditor, who wrote neither Muster nor the audit. Between them they dealt every kind of fault, though not to every fleet.
Their longest wait for five ready voters was 33 s. Seeds 6 and 7 had [stricter listings and readers of events](../changed-tests/the-audits-own-changes.md).
A third auditor ran seed 7 once, after a change to when a slow leader hands over. It was too short to deal every kind of fault.
A fourth auditor ran seeds 8 to 11, and [added](../audit.md#what-seed-8-did-not-reach) the sparse fleet, the silent clients and the Go client's aliases after seed 8. Their longest wait for five ready voters was 26 s.
A fifth auditor ran seed 12 once, and checked that each of the five promises has its rows in the audit's verdict. The longest wait was 23 s.
A sixth ran seed 13 once, after the last fixes. The longest wait was 16 s.

The checker can fail: `go test ./tools/audit` falsifies an honest record in 35 ways, and each is caught by the right rule. So were [broken builds](../audit.md#broken-builds).

### Not covered

- **Power cuts.** A killed process keeps its page cache, so this audit cannot tell a synced write from an unsynced one. The [simulator](../../docs/evidence/simulator.md) can, and so can [the runs below](#power-cuts).
- Several machines, wall-clock jumps, TLS and users for clients, RESP3, tags, `OOM`, encrypted backups, and `superseded_storage = "rebuild"`.
- The Go client's `Reserve`, `TakeOver` and `Consume` under faults, and plain commands other than `GET`, `SET` and `INCR`. The tests of `client` and `test` have those.
- Damaged files of remembered replies during a resize or a move.
- A null or a failed condition names no version, so it is checked against every write and read, but not against other nulls.

### A review of the code

Someone who had written none of it read every change to the product from `09afd13` to `31bff0b`, against the promises, the design and the threat model.
That found no way to lose a saved write, read stale state, apply a write twice or count two processes for a slot. It found two bugs, which were reproduced and then fixed:

- If an address came to lead to a voter of another group, the Go client reported `ErrMaybeLost` though nothing was lost (`client.TestAVoterOfAnotherGroupReportsNoLoss`).
- In a small group, a follower that took over two minutes to store a snapshot was sent new ones for ever (`sim.TestOneSnapshotIsEnoughHoweverLongItTakesToStore`).

Two suspicions were tried on real processes, once each, with throwaway scripts. Six connections pipelined 188,459 writes while the leader was paused 98 times: every acknowledged write was there afterwards,
no redirected one was, and no connection had a write applied after a refusal. And a client that set the pace and did not keep to it made the voters use 2.6 times the processor time,
about as much as one that sends large requests, so [SECURITY.md](../../SECURITY.md#what-users-share) now states that. The first release's part in a mixed group was checked only by reading.

The review also found, by reading, two races in which the Go client could fail to report a lost write. Those were mended in `1dcbc4a`, with unit tests; neither was reproduced on a running fleet.

Another reader checked that commit, and showed with a unit test that one call could still slip past the report just as a hash slot changed groups. `110b280` mends that.

The sixth auditor read the last three changes to the product, and found no fault in them. The audit does not aim at these cases, so they rest on that reading and on their own tests.

- **`110b280`.** The client now keeps a write whose hash slot has just left, so the new group must judge it before any call for that hash slot is sent.
- **`cdb0036` and `0e11eb8`** change only when a leader proposes to abandon a learner. A learner has no vote, and the roster refuses that step once the incumbent is retired. So neither can make two processes count for a slot, or lose a write.
- **`replace` still overrides a hung learner,** but may take longer. Once four learners in a row have given way under one leader, it waits 160 s, which is more than the command's default `--timeout` of two minutes.

That auditor also [checked the two tests](../changed-tests/the-last-two-changes.md) that were changed with them.

## Seeds 14 to 20

They were on eight cores of a busy 32-vCPU Xeon virtual machine, on ext4, with `-rate 3000` or less. From seed 16 on, `-old` began two fleets on `2d2e0b2`. The counts leave out the runs beyond the limits.

| commit | seed, fleets | faults | operations | result |
|---|---|--:|--:|---|
| `d6f7495` | 14, the first four, before the newer clients were added | 105 | 6,082,650 | held |
| between that and the next | 15 to 17, some fleets, as they were added | 66 | 2,527,158 | held; one other attempt ended when the audit itself crashed |
| `f1f59f3` | 19, all | 218 | 8,214,506 | **failed:** a slot stayed vacant for a minute, behind the lock of a resize. No answer was wrong |
| about `fa50b47`, which fixes that | 19, hosted | 27 | 1,024,354 | held |
| `efb9e87` | 20, all | 267 | 9,060,459 | **failed:** one group took 72 s to recover, since `recover` could not get that lock. No answer was wrong |
| `042cd5c`, which fixes that | 20, all, but no damaged files of replies | 204 | 5,292,041 | **failed:** two groups stayed latched, since `recover` could make no plan. No answer was wrong |
| about `bb1be20`, which fixes that | 20, only storms, in two fleets | 24 | 297,114 | held |
| `d999194` | 20, all | 261 | 9,014,467 | held |

These were of the proxy's fleet alone:

| commit | seed, duration | faults | operations | errors; no reply | result |
|---|---|--:|--:|--:|---|
| `a4e73ac` | 2, 280 s | 117 | 1,648,523 | 11,882; 98,771 | held |
| `7715163` | 3, 160 s | 74 | 2,132,002 | 7,002; 45,836 | held |

## TLS, clocks and frozen groups

These runs were of some fleets only, with `-rate` from 1,000 to 3,000, on an overloaded 32-vCPU virtual machine. They used work in progress between `04603b3` and `99af4da`, with the fixes as they were made.

| fleets, seed | faults | operations | result |
|---|--:|--:|---|
| secured, 1 | 12 | | **stopped by hand:** `resize` waited for a voter whose slot had been given back during a round of moves. Fixed |
| secured, 1 | 16 | 415,395 | held, but every `muster upgrade` was refused, so the audit now insists on one |
| secured, 2 | 25 | 697,043 | **failed:** the audit's operator did not run the `muster apply` that a split advised. It now does |
| secured, 2, 3 and 4 | 72 | 2,603,384 | held |
| spliced, only the freeze of all five, before and after [the fix](../late-repeats.md) | 2 | 16,438 | **before, an increment counted twice.** Both also failed since Go clients rightly gave up on writes, so they now only read meanwhile |
| spliced, 1 | 28 | 187,983 | held |
| auto and resizing, 31, with wrong clocks | 78 | 2,315,213 | held |
| resizing and secured, 33, with restless leaders | 43 | 751,597 | resizing held, through 1,212 handovers. **Secured failed:** a learner had no snapshot after a minute, probably since each new leader begins it again. Not changed |
| proxy and hosted, 32, with `-old` | 70 | 2,532,687 | proxy held. **Hosted failed:** `host remove --gone` waited for ever, and the audit sent `INHERIT` to old voters |
| auto, hosted and secured, 32, with `-old` | 75 | 2,390,163 | **failed:** the first fix of that wait was too narrow, and auto sent `INHERIT` to its last old voter |
| the same, after the second fix of the wait | 75 | 2,812,909 | held. The audit's own mistake in auto was mended only afterwards |

Two binaries were made with `go build -overlay`, and not kept. In one, each process's wall clock changed every two seconds, to as much as ten minutes behind or 30 days ahead.
In the other, a leader handed over at one heartbeat in eight.

Two scripts, also not kept, found nothing. One kept groups of 8 MiB full through 35 faults and a resize: 22,502 writes got `OOM` and left no trace, and the 10,395 that succeeded were kept.
The other followed 150 inherited aliases through a growth, a sweep, a shrink, a restore, and a rollback of both groups across moves with `moves.json` lost.

## The last whole runs

[The audit's page](#runs-with-marks) has their counts. All three failures were in the secured fleet, and none gave a wrong answer.

**Seed 20 at `575c445`.** `user rotate begin` met a split bundle, so it printed the new password and exited with an error. The audit's operator dropped that password. The next `begin` said to run `finish` first, which locked
the clients out for about 21 s: 846 calls of `Consume` were refused, and 24 writes had no known outcome. `c49e39c` corrects that advice and [the operator](../changed-tests/a-password-that-met-a-split.md). There is still no command that takes back a `begin`.
Seed 20 then held, but met no such split. So the secured fleet was run alone with more frequent splits and rotations. It met two, and held through 17 faults and 273,322 operations.

**Seed 47 at `1df5d6f`.** One folder removed a user while cut off, and then merged a voter's move from the usual folder. That folder began a resize at the same moment, and its `apply` said that both operators had changed the voters' addresses,
though only it had. The first merge had listed what it took in as its own change. The audit's operator never passes `--keep`, so the resize was refused for three minutes. A merge now lists only what differs from every parent.
A first start of seed 47, at `c49e39c`, was stopped after 30 s with no verdict, in order to audit the newer commit.

**Seed 47 at `88fa8d1`.** The resize now finished. But `Consume` ended with `WRONGPASS` 16 times, first nine seconds after the final restart of all machines, and 33 other calls were refused too. The password had been in force at all ten voters since 203 s.
Two removed hosts were running again from their old folders, and at least one had been revoked before that password was made. Probably a client that sought a leader asked one of them, and took its refusal as final. The record does not say which address refused. Since `9b27d7d`, a client believes a refusal only from most of a group's voters.

**Seed 47 at `a3dff32`.** It was run once, from a clean clone and with the same load, by someone who had written none of the code. Every promise held, through 305 faults and 10,136,736 operations.
The secured fleet removed six machines and ran `user rotate` 30 times, and no Go client's call failed on a refused login. A seed does not fix the timing, so this supports that cause without proving it.

The three commits up to `a3dff32` were also read, and nothing in them was found to endanger a promise. The simulator mends disks exactly as it did before `cb3416b`, and seeds 15090007, 47000361 and 47000397 of `TestRandomMoves` pass. Three small things remain:

- A claimant ignores an error when it rewrites its manifest to time its disk. Later rewrites then fail at once, so it reports a quick disk until a survey or a join gives it a new subdirectory.
- A client does not forget a voter's refusal when that voter later accepts the same login, so refusals that are up to about 90 s old can count toward the majority.

## Power cuts

Someone who had written none of Muster cut the power of its machines at 13e50c6. **No saved write was lost, no answer was wrong, and every group came back with no operator.**

Two fleets each had five four-core virtual machines and one client machine, with TLS, and data on ext4. A cut killed every process on the machine without closing its connections, and discarded its unsynced
writes. As a control, each machine kept appending to a file without syncing it, and that file was empty after all 158 cuts of a machine. The client ran both of these throughout, with `--spread` for the second fleet:

    muster drill record --rate 3000 --clients 4 --for 230s     # judged afterwards by muster drill check
    muster bench --rate 20000 --writes 500 --reads 500 --duration 230s --keep

| fleet | length | cuts | saved writes traced | operations found linearizable | `bench` answers, none wrong | `bench` calls that failed | longest gap |
|---|---|---|---|---|---|---|---|
| 4 groups | 205 s | 14 | 84,638 | 266,425 | 3,901,630 | 454,021 | 11.7 s |
| 4 groups | 230 s | 10 | 111,480 | 352,137 | 4,612,142 | 234,178 | 9.6 s |
| 6 groups; moves, then a resize to 2 | 205 s | 14 | 72,877 | 223,388 | 3,626,602 | 859,315 | 13.9 s |
| the same | 230 s | 10 | 123,892 | 374,000 | 4,392,445 | 574,904 | 12.7 s |

The cuts took [one, two, three or all five machines](scale-plain-load.md#power-cuts). Once in each fleet all five were cut again 2 s after their start, during recovery. Twice in each, two were cut and the other three 5 s later,
so that only three disks had the latest writes. No superseded process reported ready. Calls failed because 30 of the 48 cuts took every group's majority on purpose.

Eleven cuts fell inside a `muster resize`, which finished by itself both times, in 110 and 155 s. The first ended after the load, so only the second has a read-back from the finished fleet.

While a majority was down, the other voters logged `recovery required` as an error, though that ended by itself each time the machines came back. They now log a warning until every slot has a process.

These cuts do not tear a 4 KiB block, and any sync saves all renames; `storage.TestPowerCutAtEveryOperation` cuts at finer points. The machines kept their addresses, and no disk was copied or replaced.

### The cuts repeated

Another auditor repeated this on one fleet of four groups, after storage, restarts and catching up had changed. The load and the checks were the same, and so was the verdict.
The control file was empty after all 54 cuts of a machine.

| commit | length | cuts | saved writes traced | operations found linearizable | `bench` answers, none wrong | `bench` calls that failed | longest wait for a machine's voters |
|---|---|---|---|---|---|---|---|
| `175d114` | 330 s | 16 | 225,461 | 679,614 | 6,731,258 | 105,859 | 11.5 s, which is [fixed](#what-was-found) |
| `876207e` with that fix | 200 s | 6 | 133,725 | 403,047 | 4,177,425 | 49,944 | 6.5 s |

Nine cuts took one machine, four took two, four took three and five took all five. Some came while a machine was catching up after 43 s without power, or was being seated again, or during a roll call.
Machines were cut about half a second apart, so in six of the larger cuts their voters were first stopped at one instant with `SIGSTOP`. Calls failed only while a majority was down.

At `7a68233` there were 22 more cuts, while the fleet was resized 16 times between four groups and five. The checks traced 148,147 saved writes, found 453,290 operations linearizable, and checked 4,098,455 answers.
Nothing was lost or wrong. 153,226 calls failed, and the longest gap was 7.8 s.

## Security

There have been two audits, each by someone who wrote none of the code. [SECURITY.md](../../SECURITY.md) has the threat model.

### The second audit

It read, at `277e452`, what had been added since the first release: users and prefixes, transactions, marks, parcels and moves, routes with
hash slots, backups and restores, alias tokens, feature levels, pings, the fleet page's handler, the manifests and the new files. Each credential
was taken as stolen in turn. The attacks ran at `1ff5d52` against real processes on loopback, on a busy 32-vCPU virtual machine.
Those that need a password ran on a fleet that asks for none, as the default user. Each figure is from one run of a throwaway script, with a flood of 3 s, and a stall is the slowest
`PING` to the leader. The tests keep the attacks. The auditor made the fixes too, and nobody else has attacked them.

| attacker | attack | before | after | test |
|---|---|---|---|---|
| a move's source's `gG.key`, and `hints.key` | copies the signed order from the status, and sends an empty parcel | **the target installs it**, so the real one would be dropped | refused | `test.TestTheStatusDoesNotGiveAwayAMovesOrder` |
| `hints.key` | revokes a forged alias token with a huge number | **the group's next move stays frozen**, since its target refuses the parcel | it finishes | `session.TestAForgedRevocationDoesNotHoldUpAMove` |
| `hints.key` | floods a leader with forged marks | it stalls for over 30 s and is deposed | 6 ms | `server.TestAFloodOfHoldersRepliesDoesNotPileUpForTheLoop` |
| `hints.key` | sends unsigned parcels of 4 MiB on 200 connections | the leader grows to 4.1 GiB and is deposed | they are not read. With a group's key too, up to 395 MiB and 28 ms | `server.TestOnlyAGroupsKeyHasAParcelReadAndOnlyAFewAtOnce` |
| the default user | sends unsigned orders of 2 MiB on 4 connections | the leader stalls 1.7 s, grows to 1.4 GiB and is deposed | 4 ms and 43 MiB. Short orders on 100 connections: up to 15 ms and 344 MiB | `server.TestOnlyTheOperatorCanHaveALongOrderRead` |
| any user | sends `HELLO` with 340 `AUTH`s on 200 connections | the leader stalls 1 s and is deposed | 26 ms | `frontend.TestOneCommandRereadsTheUsersOnce` |
| a writer | piles up consumers in a target, move by move (on the store alone) | a piece of 5 MiB, too long for a backup or a parcel | the pieces are divided | `session.TestAdoptedConsumersMakeNoPieceTooLong` |
| a voter that has been taken over | waits for `muster status` (by reading the code) | it is sent the default user's password | not once the fleet has a named user | `fleet.TestCommandsKeepTheDefaultPasswordFromVoters` |

One more finding was fixed later. A user with a prefix computed a collision of the hash that finds remembered replies, and another user's `SESSION.CREATE` got `ERR`.
[That hash is now SHA-256](../reply-ids.md) (`session.TestAWriteToOneKeyCannotTakeTheIDOfAnother`).

These were not fixed, and SECURITY.md states them:

- **Users can [hinder each other](../../SECURITY.md#what-users-share).** Reproduced: having another's alias token revoked, failing another's `WATCH` of an absent key, and adding an alias without reserving it.
- **A thief with the keys of a move's target** can take the parcel and have the source drop it, and a thief who makes a backup or a restore connect to it can
  [read or replace its sessions](../../SECURITY.md#moves-and-backups-after-a-theft). Both were found by reading the code, and were not tried. They have [since been fixed](../bugs/a-stolen-folder-poses-in-a-move-or-a-backup.md).

No way was found for a user to read or change a key outside its prefixes, or for someone with no credential to use any of the new paths. That rests on reading,
on the existing tests, and on 20 s each of `FuzzConn`, `FuzzDatagram`, `marks.FuzzParse` and `session.FuzzPiece`. Pings are heeded only from a seated voter. The manifests were read, and not run on a cluster.

### The first audit

An auditor who wrote none of the code read the paths from each port to the voter at `992aea2`, and attacked real processes on loopback and
in a network namespace. The fixes end at `2e23ae7`. The machine was a 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work, and each
figure is from one run of a throwaway script; the tests named here keep the attacks.

#### Found and fixed

None of these lost a saved write or gave a wrong answer.

| attacker | attack | at `992aea2` | at `2e23ae7` | test |
|---|---|---|---|---|
| no credential | 50 connections send blank lines, which were not counted as commands | the leader stalls 5.8 s and is deposed | 9 ms | `frontend.TestUnauthenticatedClientGetsLittle` |
| no credential | 3,000 unfinished TLS handshakes on each port | a voter grows from 25 to 386 MiB | to 185 MiB | `loop.TestAnUntrustedHandshakeIsLimitedInLength` |
| no credential | idle HTTP connections | an operator's survey is cut off | it is not cut off | `server.TestUnauthenticatedConnectionsCannotCrowdOutAnOperatorsSurvey` |
| no credential | `/readyz` | its reason names paths and addresses | the reason needs the password | `server.TestOnlyThoseWhoMayReadTheStatusLearnWhyAVoterIsNotReady` |
| password | `POST /v1/survey` in a loop, after all five voters are killed | no roll call in the 20 s that it was kept up | serving in 0.3 s | `server.TestASurveyNeedsTheOperatorsPermitForThatVoter` |
| password | 20 `SCAN`s with a costly `MATCH` over 1 KiB keys | the leader stalls 13 s and is deposed | 10 ms | `session.TestACostlyFilterEndsAPageEarly`, `frontend.TestScansCountAsTheWorkThatTheyAre` |
| password | tags, owners or `ID`s added to a full store, with a limit of 1 MiB | 125 MiB of tags, and no bound | 2 MiB | `frontend.TestNoCommandSwellsAFullStoreWithoutEnd` |
| password | reads of 128 KiB each (by reading the code) | each weighs as one small read | they are weighed by their size | `frontend.TestLargeOrCostlyReadsFillAShare` |
| password | `ID`s chosen to collide (by reading the code) | one hash chain, on all five voters | buckets are keyed by process | `session.TestAClientCannotChooseItsRepliesBucket` |
| a slot's certificate | an empty disk, bound to the incumbent's IP address in another network (simulated) | takes the seat of a live, idle voter | challenged and refused | `sim.TestBindingALiveVotersAddressInAnotherNetworkTakesNoSeat` |
| `hints.key` | forms a fleet of its own with that key | a group's clients are sent to it, also after it has gone | the true leader overrules it | `routes.TestLeadersOverruleRoutesFromAnotherFleetWithTheSameKey` |
| `hints.key` | leads the sweeper to a reply of another shape (by reading the code) | a panic | an error | `sweeper.TestAReplyOfAnyShapeIsSurvived` |

#### Found, and fixed later

These fixes were tested by their own author. A second reader has checked them against the promises, but has not attacked them as a thief would.

| attacker | attack | before | after | test |
|---|---|---|---|---|
| a slot's certificate | trusts an authority of its own too, and forms a newer era with four invented voters | real voters are fenced | a report from one slot is not believed | `test.TestAThiefsOwnEraFencesNoVoter` |
| the same | admits a restarting voter, calls the roll with it, or leads as a newer voter (simulated) | each is believed | none is | `sim.TestOneCertificateAdmitsNobody`, `sim.TestOneCertificateFoundsNoEraWithARestartingVoter`, `sim.TestOneCertificateLeadsNobody` |
| `hints.key` | gives another group's route | that group's clients are misdirected | it lacks that group's signature | `routes.TestOnlyAGroupItselfCanSayWhereItIs` |
| no credential | replays a TLS hello on 1,500 connections to a loaded leader | write p99 of 2 s, 8 of 12 probes fail, and it is deposed | 6 ms, and none fails | `server.TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot` |
| no credential | sends small TLS records without end (by reading the code) | the loop decrypts them all | at most twelve before the password | `server.TestTLSRecordsAreLimitedOnlyBeforeAuthentication` |

#### Found and not fixed

- **One stolen certificate can latch its group**, by reporting a fork, again and again until the authority is rotated. `recover` then loses nothing
  (`sim.TestOneCertificateCanLatchAGroupUntilRecover`). From reading the code, the unmodified binary with a false clock is enough; that was not tried.
  It is left so, because a real fork may be seen by only one process. See [the journal](../peer-reports.md#a-fork-needs-one-witness).
- **A roll call believes all five slots.** While a group has lost its majority, one stolen certificate can hold up its restart or offer an invented
  log, and at any time it can keep a restarting voter waiting. This was found by reading the code, and was not tried. See [the journal](../peer-reports.md#what-is-left).
- **A group's key can misdirect that group's clients.** And once a route has been overruled, news of that group's later elections takes five seconds
  longer to spread, until a roll call or a restart of the whole fleet.
- **A flood from many addresses** is bounded in processor time, but turns most newcomers and some probes away. See [the journal](../floods.md).

#### Tried, and held

| attack | test |
|---|---|
| a superseded voter's disk and credentials, with an operator's key of the thief's making: `replace`, `recover` and `form`, given to real voters and to the thief's own | `test.TestAThiefWithAVotersFolderCanOrderNothing` |
| another group's or fleet's certificate; a copy of a live voter's; many links from one | `peer.TestOutsidersAreRejected`, `peer.TestACopyOfACertificateDoesNotGetTheOriginalsMessages`, `peer.TestOneCertificateCannotHoldManyLinks` |
| noise on the three TCP ports and the UDP port; hints under another key | `test.TestNoiseOnAnyPortDoesNoHarm`, `routes.TestOnlyTheFleetsKeyIsHeard` |
| no TLS or no password off loopback; by hand, also with `--bind 0.0.0.0` | `server.TestAVoterThatIsKnownOffLoopbackDemandsTLSAndAPasswordByDefault`, `server.TestOnlyProbesGetByWithoutTLSAndAPassword` |
| looking for secrets and subscribers' data in logs, metrics, status and profiles, also after damage | `test.TestNothingThatAVoterTellsHoldsASecretOrASubscribersData` |
| the modes of credentials, and of data written under umask 0 | `test.TestOnlyItsOwnerCanReadAFleetsSecretsOrData` |
| what each pod's Secret holds | `kube.TestEachPodHasItsNameAndOnlyItsOwnKey`, `kube.TestOperatorCanOrderButNobodyCanCertify` |
| `muster page` under another host name; by hand, also `..` in paths and `POST` | `page.TestOnlyLoopbackNamesAreServed` |

#### Fuzzing

These were all the targets in the tree. Each ran for 30 s at `bc9597b` and again at `2e23ae7`, and none failed. That is a smoke test, and no more.

    go test ./internal/PACKAGE -run '^$' -fuzz '^TARGET$' -fuzztime 30s -parallel 2

| package | target | what it parses | inputs in the second run |
|---|---|---|---|
| `frontend` | `FuzzConn` | a client's bytes | 257,120 |
| `peer` | `FuzzHello` | a peer's hello | 17,059 |
| `peer` | `FuzzFrames` | a link's frames | 494,428 |
| `voter` | `FuzzParseMessage` | a peer's message | 608,619 |
| `routes` | `FuzzDatagram` | a routing hint | 1,020,050 |
| `session` | `FuzzLoader` | a snapshot | 346,939 |
| `storage` | `FuzzFile` | a file on disk | 252,987 |
| `storage` | `FuzzFrameBody` | a record in one | 24,542 |

## From nothing

Each run was in a fresh clone, on the same 32-vCPU machine while other work kept it full. The tests have grown since the first of these commits.
"2 cores" is by `taskset`.

| what | where | commit | result |
|---|---|---|---|
| `go run ./cmd/muster up --groups 3` | 2 cores, empty module and build caches | `852d47e` | first write saved after 80 s, downloads and build included |
| then `go test ./...` | the same | `852d47e` | passed in 391 s |
| `.ci/run` | 32 cores | `3925eb9` | passed in 305 s |
| `.ci/run` | 32 cores; five small packages' results were cached | `354b6cc` | passed in 274 s |
| `.ci/run` | 2 cores | `ecb4718` | passed in 1,031 s |
| `.ci/run` | a bare Debian 12 from `debootstrap`, with Go; it installed every Debian package itself, but was given `ioredis` and the Go modules | `852d47e` | passed |
| `go run ./cmd/muster up --groups 3` | 2 cores, empty module and build caches | `ea21cdf` | serving after 90 s, and saved a write |
| then `go test ./...` | the same | `ea21cdf` | passed in 367 s |
| `.ci/run` | 30 cores | `ea21cdf` | passed in 306 s |
| `go run ./cmd/muster up --groups 3` | 2 cores, no root, empty module and build caches | `1dcbc4a`, `821a334` | saved a write after 79 s each time |
| then `go test -timeout 40m ./...` | the same | `1dcbc4a` | **one test failed**, which [was wrong](../changed-tests/the-last-two-changes.md) |
| then `go test -timeout 40m ./...` | the same | `821a334` | passed in 20 minutes; tests of outside programs that are missing skip |
| `.ci/run` | 30 to 32 cores, with a warm build cache | `41c94e9`, `6bc309e`, `0dca629` | passed in 1,364, 1,119 and 1,068 s |

Not every run passed. These and repeated runs, some with syncs delayed by `strace`, found the following, all mended:

- `/readyz` said 503 for a healthy voter whose check was under way as leadership was handed over.
- The load generator's retries came back in step, and its test failed.
- The example SMF's lease was too short for syncs of 1.5 s. It now holds, though on such a disk the demonstration still overruns its three minutes.
- The index of replies allocated too often in a small store, and failed `frontend.TestNothingIsAllocatedPerCommand`.
- `session` imported `syscall`, which the test of imports forbids.
- Three tests of `internal/serve/server` assumed that no election or slow sync would fall between two steps. With syncs of 1.5 s, forming a group can still
  take longer than the 30 s that they wait.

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
[drills](drills.md) and the [simulator](../../docs/evidence/simulator.md#what-has-been-run). Log time stands still in an outage, so the default run may end before it sees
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


## Findings before 6876a3c

Audits before `6876a3c` found these. None lost a saved write, and all are fixed, like [earlier ones](audits.md). The last one's [cause is only probable](#the-last-whole-runs).

| finding | how | test |
|---|---|---|
| A shrink published the `fleet.toml` that it had planned at its start. That dropped a new host's zone, and could put voters back on a removed host | by reading | `muster.TestAShrinkPutsNoVoterBackOnAHostThatWasRemovedMeanwhile` |
| With any voter's credentials, `ONCE` could store replies under any key, and so take its owner's IDs and its group's memory | by reading | `frontend.TestAnotherGroupsVoterCannotStoreAReplyWithOnce` |
| A resize that waited for a dead host kept the lock that `host remove --gone` needs, so a group stayed at four voters | by the hosted fleet | `muster.TestAResizeThatWaitsForADeadHostGivesWayToItsRemoval` |
| A `move` to a latched group, retried in a loop, kept that lock from `recover` | by the resizing fleet | `moves.TestAMoveThatCannotBeginKeepsNoOtherCommandFromTheLock` |
| `recover` could make no plan while the name of the voter with the best log led to a copy of it | by storms of faults | `recovery.TestRecoverHearsAWinnerWhoseNameLeadsToItsCopy` |
| After an interrupted move of a voter, `resize` gave wrong advice | by the hosted fleet | `muster.TestAResizeSaysHowToFinishAVotersMoveFirst` |
| A repeat that waited for a frozen group was applied twice | by reading | `sim.TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce` |
| A slot's return to its old host made `resize` or `host remove` wait for ever | by the secured and hosted fleets | `muster.TestASlotReturnsToAHostThatItHasLeftOnlyByName` |
| `user rotate begin` advised `finish`, though clients had not moved | by the secured fleet | `muster.TestAUsersRotationIsNotFinishedBeforeItHasArrived` |
| After one merge of a split bundle, the next reported a false conflict, and changes waited for `apply --keep` | by the secured fleet | `fleet.TestAddressesThatAMergeOnlyTookInConflictWithNoLaterChange` |
| One process's `WRONGPASS` failed a Go client's calls | by the secured fleet | `client.TestOneProcessThatRefusesTheLoginFailsNoCall` |

## Runs with marks

Seed 9102 ran at `-rate 1500` on nine crowded cores. The rest ran with `-rate 1500 -duration 150s`, and with the voters' data in memory. The first five and seed 4108 shared a crowded machine with 32 vCPUs, and the others had at least twelve to themselves.
The counts omit runs beyond the limits. [The journal](promises.md#bugs-that-the-runs-found) says how each bug was fixed.

| commit | seed | fleets | faults | operations | result |
|---|---|---|--:|--:|---|
| `c025013` | 3402 | all, in two runs | 261 | 6,385,410 | passed, with four known issues |
| `7a83da2` | 3407 | automatic, hosted and secured, with `-old` at `6876a3c` | | | **hung:** a resize [left aliases closed](promises.md#bugs-that-the-runs-found), which `010d681` fixed |
| `e32e85b` | 3411 | automatic, with only that upgrade and its rollback | 2 | 123,035 | no rule was broken, and seven were not reached |
| `881d730` | 3511 | resizing, proxy, spliced, hosted, secured, and beyond the limits | 103 | 1,279,775 | **failed:** a `recover` and a shrink took too long, and 128 sessions had a write with no outcome. [The journal](promises.md#what-was-never-explained) says what is explained, and what is not |
| `881d730` | 3511 | automatic, manual and sparse | 58 | 2,563,274 | **failed:** a `recover` took too long, and 403 sessions had a write with no outcome. The manual fleet met only the upgrade |
| `f476f18` | 3613 | all, on an idle machine | | | **failed:** one `recover` kept the lock from another, and a transaction got `REVOKED` during a `recover`. [The journal](promises.md#bugs-that-the-runs-found) has both |
| `c6ae198` | 4105 | all | 278 | 6,604,483 | passed, with four known issues |
| `88f5e7d` | 4107 | automatic, hosted and secured, with `-old` at `6876a3c` | 90 | 3,559,493 | **failed:** in a mixed group, [an old voter's refusal reached two calls of the Go client](promises.md#bugs-that-the-runs-found) |
| `1726916` | 4108 | resizing, sparse and hosted, for 60 s | | | **failed:** a `recover` during a move [repaired aliases for too long](promises.md#bugs-that-the-runs-found) |
| `ab43af7` | 4202 | all | 257 | 5.8 million | passed, with three known issues |
| `28e1c9b` | 4301 | all | 265 | 5,857,245 | passed, with four known issues, of which [it named three](promises.md#mistakes-of-the-checks) |
| `4db05de` | 4302 | automatic, hosted and secured, with `-old` at `6876a3c` | 99 | 3,005,598 | passed, with one known issue |
| `d293baa` | 4405 | all | 247 | 5,799,668 | passed, with four known issues |
| a draft of `10ed193` | 4417 | all | 246 | 5,853,208 | **failed** on one breach after a lossy `recover`, [probably by its own mistake](promises.md#mistakes-of-the-checks) |
| `1e90483` | 4603 | automatic, hosted and secured, with `-old` at `6876a3c` | 91 | 3.5 million | passed, with one known issue |
| `a44f422` | 4801 | all | 248 | 6,134,573 | **failed:** the resizing fleet's repair of aliases [outlasted the audit's minute](promises.md#the-audit-that-ran-out-of-time), while other groups were down. It named three known issues |
| `6e9dff6` | 4805 | resizing, on a crowded machine | 33 | 434,649 | passed, with one known issue |
| `370d348` | 6301 | automatic, hosted and secured, with `-old` at `6876a3c` | 96 | 3,319,275 | passed, with one known issue |
| `eefda3c` | 6303 | all, in two runs | 289 | 6,503,084 | **failed** on [one breach after a lossy `recover`](promises.md#a-refused-transaction-that-a-reader-saw). It named three known issues |
| `862c347` | 9102 | all, with `-old` at `939c3e2` | 185 | 3.8 million | **failed:** two fleets [ran out of time](promises.md#the-audit-on-nine-crowded-cores), and the audit was wrong once |
| `862c347` | 9102 | manual and resizing | 49 | | **failed:** both passed those faults, and ran out of time later |

At ten times that rate, on a crowded machine, the automatic fleet **failed** twice at `483c899`, because [a `recover` took too long](promises.md#what-was-never-explained).
At the usual rate it then **failed** at `3c0ec41` on saved writes and linearizability, because it [repeated some writes after their `ID`s had been forgotten](../bugs/the-audit-repeats-a-forgotten-id.md). Once the audit was mended that seed passed, though no write then stayed in doubt for so long.
The likely cause of seed 4417's breach was later staged on real voters. Their reply was right, but [the Go client passed it on as a definite failure](../bugs/the-client-calls-a-lost-write-unapplied.md), which is fixed.

The earlier verdict judged the next runs, which used `-rate 3000 -duration 180s`, and `-old` at `2d2e0b2`. [Older runs](#seeds-14-to-20) had three failures.

| commit | seed | faults | operations | result |
|---|---|--:|--:|---|
| `575c445` | 20 | 293 | 9,589,802 | **failed:** the advice of `user rotate begin` locked clients out |
| `c49e39c` | 20 | 292 | 9,637,043 | held |
| `1df5d6f` | 47 | 304 | 9,942,583 | **failed:** a false conflict of bundles blocked a resize |
| `88fa8d1` | 47 | 296 | 10,155,398 | **failed:** `Consume` got `WRONGPASS` |
| `a3dff32` | 47 | 305 | 10,136,736 | held |

## The power cuts at 575c445

A killed process keeps its page cache, so only a real cut tests a sync. At `575c445`, five four-core virtual machines lost power **19 times** in four minutes: one machine five times, two four times, three four times, and all five six times.
A cut discarded whatever had not been synced. As a control, each machine kept appending to an unsynced file, which was empty after all 55 restarts.
Twice, three machines were cut 5 s after the other two, so that only they had the latest writes. Once, all five were cut again 2 s after their start.

The fleet had four groups, and used TLS. A sixth machine ran:

    muster drill record --rate 3000 --clients 4 --for 290s     # judged by muster drill check
    muster bench --sessions 5000 --rate 15000 --writes 500 --reads 500 --duration 275s --keep

**No saved write was lost, no answer was wrong, and every group came back with no operator.** These checks are Muster's own: they traced 126,748 saved writes, found 403,662 operations linearizable, and checked 3,442,667 answers.
280,825 calls failed, and ten of the cuts took every group's majority on purpose. The longest gap in a group's writes was 9.8 s, counting the time without power.
Such cuts tear no 4 KiB block; `storage.TestPowerCutAtEveryOperation` cuts at finer points. [Earlier cuts](audits.md#power-cuts) also fell during resizes.

## The reviews of stolen keys

[SECURITY.md](../../SECURITY.md) says what each credential allows, and what a thief can still do. Two reviews [stole each credential in turn](../stolen-keys.md) from a running fleet, used it, and followed the remedy.
The second, on `12ce355`, also tried forged and old bundles, wrong clocks and full disks. It found five faults, all since fixed. The worst was that `muster rotate routes` lifted a rolled-back group's latch, so that it **served an old value**.
[Two earlier audits](audits.md#security) attacked every port and the other credentials.
This audit only read what a voter's credentials, the users' shares and storage that is set aside newly allow. That found the flaw in `ONCE` above.

## What the audit found in the proxy

[Earlier](audits.md#seeds-14-to-20) it found that **a frozen proxy could apply a write twice**, and reading found two ways to hide a rollback. [All are fixed](../proxy.md#an-audit).

## The checks of each promise

The counts include the runs beyond the limits.

| promised | how it is judged | checks at `c025013` |
|---|---|--:|
| **1.** a saved write survives | each success must follow from the one before it, and be there after the last restart | 3,489,156 |
| **1.** only on a majority | a cut-off minority must answer nothing, and never be ready | every reply, and 99 probes |
| **2.** linearizable | every read and failed condition must fit that order in real time, through either client, `Batch` and `GetMany` | 6,299,996 |
| **3.** one process a slot | no incarnation is ready after its successor was, and none has two processes | 355,209 |
| **3.** a superseded copy is refused | it must say so, serve nothing and never be ready | 1,272 |
| **4.** a restart rejoins | five voters must be ready within a minute, with no operator wherever the documents need none. A repair of aliases counts, except while a fault keeps another group down | 358 |
| **5.** doubt, or a rollback, latches the group | it must say `recovery-required`, and serve nothing | 5,242; 2,219 |
| "not applied" is true | the write goes again with its `ID` and a new value, which gets `ERR` if the first was applied | 568,198 |
| an `ID` or `ONCE` applies once | repeats must get the first reply, and hashes and lists must be as their one writer expects | 172,238; 350,749 |
| also through a frozen splice, or after a long cut | a held-up write must not count twice | 2; 2 |
| `ErrLost` reports each loss | a Go client may read less than it saved only after that error | 473 |
| a transaction is whole | accounts must keep their sum | 420,466 |
| every expiry is an event | for a consumer that polls, and for Go clients that wait for notices | 227,170; 111,787 |
| an alias leads to its one session | clients fight for a few, pass them on in transactions, and hold others while the sweeper works | 497,150; 29,867 |
| a restore brings back the backup's time | each session must be as it was at some instant of the backup | 24,584 |

## Runs with witnesses

| commit | seed | fleets | result |
|---|---|---|---|
| a draft of `09f9305b` | 1 | resizing, with only the faults of witnesses, on five crowded cores | **failed:** a shrink did not end within three minutes, since its orders dwindled as the group emptied. `ec82ec77` mends that |
| `e78b29de` | 9401 | automatic and manual | **failed by its own mistake:** it sent clients to a witness, and gave up when they were not served |
| `e78b29de` | 9401 | hosted and secured | **no verdict:** its checker crashed on the number of a witness that had moved to a data voter's port |
| `27666f47` | 9401 | automatic, manual, resizing, spliced, and beyond the limits | **stopped, with no verdict,** since the mutants had starved it. The manual fleet had run out of its minute, with each command taking 8 s, and a grow had not ended in three |
| `cd75f8a4` | 9401 | manual, resizing, hosted and secured, for 60 s, beside the outside check and two Kubernetes clusters | **failed,** after 72 faults and 671,790 operations, with no breach of data. The manual fleet ran out of its minute in a repair of aliases. And 558 replies were undocumented: those printed were `ERR` to a `GET` in the hosted fleet, probably from a witness's voter that had moved to a data voter's port |
| a draft of `9cfaedf7` | 9401 | manual, for 60 s at 1,500 a second, on two crowded cores | passed, with 102 faults and 1,680,533 operations |
| the same | 9401 | hosted, likewise at 2,000 a second | **failed:** [a shrink crawled](../bugs/a-hot-hash-slot-shrinks-every-order.md) |
| `9cfaedf7` | 9401 | the same | **failed:** it did not see all voters ready, though [their logs show that they were](../changed-tests/the-audit-probes-its-machines-at-once.md) |
| `b32bd314` | 9401 | the same | passed, with 5 faults and 174,970 operations |

**A slow repair of aliases.** In seed 9201, the last run with marks, `recover --aliases` waited for another repair, and was killed at 60 s. In seed 9401 one that followed a finished repair was too, and its stacks showed it listing sessions, and not stuck on a lock.
By reading, a repair that finds no group closed revokes tokens one hash slot at a time (`RevokeTokens` returns false), which takes some 70,000 writes for two groups. The audit starts one if any voter, even a laggard, still shows the closing. [That repair is now fast](../bugs/a-repair-with-no-closed-group-takes-minutes.md). The `ERR` was [the product's fault](../bugs/a-moved-witness-takes-a-data-voters-port.md) too.

**The audit's operator** named a witness as `--dead` whenever `recover` asked, though it might only be paused. [It now waits](../changed-tests/the-audit-names-only-dead-witnesses.md).

## Seed 9501

Each fleet ran by itself, with `-old` at `939c3e24`, `-rate 1500 -duration 60s` and its data in memory, on two or three cores. **No one commit has passed every fleet.** None showed a lost write or a wrong answer within the limits.

| commit | fleets | result |
|---|---|---|
| `8061fab3`, three at once on four cores that another audit shared | secured | **failed,** starved: an upgrade took some 20 s a host, so five were never ready within the minute. It also broke the rule of `ONCE`, [by its own mistake](../changed-tests/an-abandoned-write-is-in-doubt.md) |
| the same | proxy | **failed:** no rule broke, but no `SCAN` finished |
| the same | automatic, resizing | **stopped** as starved, with no verdict |
| `8061fab3` | manual, resizing, hosted, sparse, spliced, beyond | passed. The first five had 189 faults and 2,558,566 operations |
| the same | automatic | **failed:** a witness latched, since [two overwritten disks were noticed too late](../bugs/an-old-copy-over-a-busy-log-goes-unnoticed.md) |
| `791258ae`, mostly beside the whole CI | secured, proxy, sparse, spliced, beyond | passed. The first four had 69 faults and 527,893 operations |
| the same | hosted, resizing | **failed:** [a command that was killed as it ended refused its repeat](../changed-tests/commands-that-are-killed-as-they-end.md) |
| the same | manual | **failed,** probably starved, at load averages up to 900. A plan of `recover` took up to 14 s, one confirmation met the other group's lock, and one timed out. Two more waits then ended with the abandoned fleet |
| `791258ae` with those fixes, beside the CI | hosted | passed, with 13 faults and 393,525 operations |
| the same | resizing | **failed:** no rule broke in 53 faults and 351,818 operations, but "a minority answers nothing" was not reached |
| the same | automatic | passed, with 93 faults and 2,491,647 operations. Live disks were overwritten twice |

**Unexplained:** in the resizing fleets the Go client gave `ErrOverloaded` eight or nine times as often as it succeeded, and in a manual one five times. The audit repeats hurried calls, and the cores were full.
The audit also sets `MaxCalls` to 80 on purpose, and a call beyond that fails at once.

## Seeds from 9601

Each fleet ran by itself, with the flags of seed 9501. The early runs had three cores.

| commit | seed | fleets | result |
|---|---|---|---|
| `870371d0` | 9601 | resizing | passed, with 39 faults and 304,199 operations |
| the same | 9601 | manual, on cores that the outside check shared | **failed,** with no breach of data in 55 faults and 610,868 operations: `recover` did not mend a group within the minute. See below |
| the same, with no excuse for a repeated command | 9604 | secured, hosted | passed, with 22 faults and 571,797 operations |
| `32278a6f` | 9611 | automatic, secured | passed, with 111 faults and 2,697,581 operations |
| the same | 9611 | manual, with the cores to itself | passed, with 113 faults and 1,431,026 operations |
| `c6019fc4` | 9620 | **all nine,** together on 21 cores | **passed,** and reached all 50 rules. The eight within the limits had 349 faults and 5,485,405 operations |
| `737668c3` | 9621 | **all nine,** likewise | **passed,** and reached all 50 rules, with 364 faults and 5,433,712 operations in those eight |

**The manual fleet's minute.** Three starved voters took 12 s to read their logs. Five of the next seven calls of `recover` gave up on their survey, and advised a longer `--timeout`.
By reading, late answers lengthen a survey up to 10 s, while the audit's `--timeout 15s` leaves it 7.5. We did not find what those surveys were waiting for, though both witnesses suffered faults meanwhile. The audit is unchanged.
