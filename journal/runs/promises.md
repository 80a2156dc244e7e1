# Checking the promises from outside

A review of `6876a3c` listed 112 promises, from the customer's brief and from these documents, and wrote an outside check of them.
After the fixes, someone who had written none of the code repeated that check, [the audit](../../docs/evidence/audit.md) and the review's reproductions of 110 bugs. Another such reader [repeated all three](#the-last-runs) on `881d730`. A third repeated the check and the audit [on cores of their own](#on-twelve-reserved-cores). This file has every run, failed ones too.

**Kills, pauses, cuts and restarts gave no lost write and no wrong answer.** Writes were lost only in two of the README's [known issues](../../README.md#known-issues):
a rollback that no other disk remembers, and voters that an operator wrongly names as dead. **Some promises of availability that held at `6876a3c` are now broken,** as the price of refusing to guess.

The outside check is not in this repository. Its Redis client, process control and checker share no code with Muster. It runs each voter as a process in a network namespace of its own, with TLS,
and records each call, made directly, through the Go client or through the proxy. It searches each key's calls for one order, and asks every process for `/readyz`. Each run also forges an honest record, to show that it can fail.

Up to seed 3511, all runs shared 32 cores with other work, at load averages of 100 to 700, and up to 1,600 in the large drain. Apart from the first run and the reproductions, the voters' data was on a file system in memory. So they say nothing of syncs, and little of speed.

## Promises that are broken

This is the state at `671e265`. The README's known issues have further cases, which these runs do not provoke.

| promise | what breaks it | at `6876a3c` |
|---|---|---|
| A saved write survives, no client sees older state, the store does not guess, and a node on an old disk catches up first | All the disks of a fleet go back together. Until `0f5fbd4`, three disks that went back by 150 ms beside two laggards did too. [No mark shows that](../bug-rollback-that-no-mark-shows.md) | broken, and also while the holders of marks were down |
| The same first two, and at most one process counts for a slot | An operator names three live voters with `recover --dead` | broken, by a plain `recover` |
| A copy never reports ready | A copy of a voter that is silent for half a second takes its slot. Only one of the two counts | broken |
| A voter that restarts on its own storage rejoins unaided | A third voter restarts while two are down, or three restart at new addresses while the old ones are silent | broken |
| The same, and a group restarts by itself after a power cut | Three or more are killed and move off machines where no other voter runs. A refused connection [no longer proves a death](../bug-a-rejecting-firewall-forks-a-group.md) | **held** |
| The same two, and honest restarts end in service even while the holders of marks are down | A group restarts while a neighbouring group is down, in a fleet of two groups or of four. It [waits for that group](../bug-old-disks-served-while-holders-are-silent.md), and then needs no operator | **held** |
| A fault of one group does not affect the others | That wait. Also, in a fleet of two groups, one's outage [stops the other's writes](../bug-unmarked-writes-lost-without-bound.md) after ten seconds | **held** |
| Write p99 is under 15 ms at 850,000 operations a second | It was not measured again | broken |

Earlier runs found four more breaches, which have been fixed:

- `recover` could not find five voters that were killed and moved to addresses that `fleet.toml` lacks. Since `fef9081` it finds them, and the last run's `recover` lost nothing.
- One user's 1,500 connections, each with most of a 200 KiB command, took a leader to between 276 and 286 MiB in three runs of three. Since [the fix](../bug-paused-clients-hold-uncounted-input.md), `a5a097c`, that flood has reached 198 and 208 MiB.
- One user's [8,000 idle TLS connections](../bug-idle-tls-connections-outgrow-a-small-voter.md) took such a leader to 320 MiB. The evidence for that fix is its own test. The check's floods are smaller, and last reached 197 MiB.
- A grow that took a latched, retired group back into service [closed every group's aliases](#the-audit-with-an-upgrade). Since [the fix](../bug-a-resize-closes-aliases-for-good.md), `010d681`, it closes none. The evidence is that fix's test, since the audit met the case only once.

## Runs

| commit | what ran | seed | verdict |
|---|---|--:|---|
| `c025013` | the outside check, unchanged: 21 scenarios | 3401 | **failed**, and one scenario did not finish. [See below](#the-unchanged-check) |
| `c025013` | the reproductions | | **105 of 110 bugs were gone.** [See below](#the-reproductions) |
| `c025013` | the audit: resizing, proxy, spliced, hosted, secured, and beyond the limits | 3402 | passed, and named four known issues |
| `c025013` | the audit: automatic and manual roll calls, and sparse | 3402 | passed, and named one known issue |
| `c025013` | seven new scenarios | 3403 | **failed:** the two beside a group that is down, and the bound on memory. The one of forged orders did not start, by a mistake of its own |
| `c025013` | the floods again, each against a new process, and the forged orders twice | 3403 | **failed:** the bound on memory. In the first run of forged orders the thief had no password, so it proved little |
| `c025013` | `make mixed AGAINST=6876a3c` | | passed: a loaded group was upgraded and rolled back |
| `2c265fc` | the tests of stock clients and of `test/programs` | | passed |
| `6876a3c` | the longer cuts, as controls | 3404 | the cut-off leader applied writes twice, as it should there. Cuts of a Go client for 46, 52 and 68 s showed nothing even there, so they were dropped |
| `7a83da2` | the reproduction of writes that no mark covers | | passed |
| `7a83da2` | a trial of the drain, with 30 voters of 100 | 3406 | held |
| `7a83da2` | the adapted check: 31 scenarios, and 2.1 million calls | 3405 | **failed:** 15 promises were broken, all by cases in the table above. The other 88 that it checks held |
| `7a83da2` | five voters that are killed and move, again | 3408 | **failed** in the same way. With one new address in `fleet.toml`, `recover` mended the group |
| `7a83da2` | the audit with `-old` at `6876a3c`: automatic roll calls, hosted and secured | 3407 | **no verdict:** the hosted fleet [hung on a bug](#the-audit-with-an-upgrade) |
| `7a83da2` | `make mixed AGAINST=6876a3c`, now also with three groups | | passed |
| `914242d` | [the drain of 300 voters](#the-drain) | 3409 | **failed:** untouched groups stalled, on a machine that stalled them with no fault too |
| `e32e85b` | the audit with `-old` at `6876a3c`, with no fault but the upgrade and its rollback | 3411 | no rule was broken in 123,035 operations. It said `FAILED`, since seven rules need other faults |
| `e32e85b` | the drain again, and the secured fleet with `-old` | 3410, 3411 | **no verdict:** both were stopped, to free the machine |
| `e32e85b` | five voters that are killed and move, after `fef9081` | 3412 | they still need an operator, but `recover` found them, and nothing was lost |
| `a5a097c` | the flood of unfinished commands, after its fix | 3413 | held, at 198 MiB |
| `881d730` | the adapted check: 31 scenarios, and 1.1 million calls | 3511 | **failed:** 12 promises were broken, and the other 91 that it checks held. Ten were broken by cases in the table above, and two only by [a mistake of the check](#the-last-runs) |
| `881d730` | the reproductions | | **106 of 110 bugs were gone.** Three are known issues, and one assumes the old behaviour |
| `881d730` | the audit: resizing, proxy, spliced, hosted, secured, and beyond the limits | 3511 | **failed:** five rules were broken, [mostly after two missed time limits](#the-last-runs). It named four known issues |
| `881d730` | the audit: automatic and manual roll calls, and sparse | 3511 | **failed:** three rules were broken, [and not all of it is explained](#the-last-runs). It named one known issue |
| `f476f18` | the whole audit, on a machine that ran nothing else | 3613 | **failed** in the manual and the resizing fleets. [See below](#the-audit-on-an-idle-machine) |
| `5f72bf2` | the drain, with 150 voters of 500 | 4101 | held |
| `5f72bf2` | the drain, with 300 of 1,000 | 4102 | **failed,** by [a mistake of the check](#the-drain-again) |
| `5f72bf2` | the adapted check: 31 scenarios, and 2.1 million calls | 4103 | **failed:** ten promises were broken, all by cases in the table above. The other 93 that it checks held, and so did the mended small drain |
| `b4a91e1` | the drain, with 300 of 1,000 | 4104 | **failed:** [twelve cores could not bear it](#the-drain-again) |
| `c6ae198` | the whole audit | 4105 | **passed,** and named four known issues |
| `1726916` | the drain, with 300 of 650 | 4106 | **held** |
| `88f5e7d` | the audit with `-old` at `6876a3c`: automatic roll calls, hosted and secured | 4107 | **failed:** [two calls of the Go client were refused](#on-twelve-reserved-cores) by an old voter. All else held |
| `88f5e7d` | `make mixed AGAINST=6876a3c` | | passed |
| `1726916` | a trial of the audit's new writes in doubt: resizing, sparse and hosted, for 60 s on crowded cores | 4108 | **failed:** a `recover` during a move [took over a minute](#on-twelve-reserved-cores) |
| `63084be` | the adapted check: 31 scenarios, and 2.2 million calls | 4109 | **failed:** the same ten promises, and one more by [a mistake of the check](#on-twelve-reserved-cores). The other 92 held |
| `671e265` | the adapted check, with [four scenarios of three or four groups](#since-writes-wait-for-their-marks): 35 scenarios, and 2.5 million calls | 4201 | **failed:** ten promises were broken, all by cases in the table above. The other 93 held |
| `671e265` | the faults of disks: twice to find that mistake, and once with the check mended | 4109 | **failed** twice in the same way, and then held |
| `ab43af7` | the audit: resizing, proxy, spliced, hosted, secured, and beyond the limits | 4202 | **passed,** and named three known issues |
| `ab43af7` | the audit: automatic and manual roll calls, and sparse | 4202 | **passed,** and named one of those |
| `d89cc27` | the drain, with 300 of 650 | 4203 | **held** |
| `4a8b398` | the reproductions | | **106 of 110 bugs were gone.** The same four showed: three are known issues, and one assumes the old behaviour |
| `ec5071c` | the adapted check: 35 scenarios, and 2.3 million calls | 4205 | **failed:** the same ten promises, and [that clients find a group whose voters have all moved](#since-writes-wait-for-their-marks). The other 92 held |

### The last runs

The check, the audit and the reproductions ran at once on `881d730`, at load averages of up to 700. Nothing that failed was run again.

Of the check's 31 scenarios, 21 held, and nine failed on known issues. It caught all 16 forgeries of its own record. Five voters that were killed and moved still latched, but `recover` mended their group.

**The small drain failed, for the first time, because the check killed the wrong process.** A copy had taken a frozen voter's slot, and the original had been refused. The check saw both, and then asked the copy's `/readyz` once more to choose which to keep.
That answer came after 1.1 s, and said that it was not ready. So the check killed the seated copy, and its final restart used the original's superseded disk. The group latched and named that disk, as it should.
The check counted that against four promises: that a voter rejoins, that a group restarts after a power cut, that no state waits for ever, and that `status --wait` succeeds. Thirteen keys could not be read back, and no answer was wrong.
The logs show no election or change of roster in that second. The crowded machine is the likely cause of the slow answer, but that is not proven. The scenario now keeps the process that it saw win.

**One half of the audit failed.** Outside the known issues and confirmed recoveries, it reported no lost write and no wrong answer. The proxy's, spliced and secured fleets broke no rule.

| fleet | what was broken | what the logs show |
|---|---|---|
| resizing | `recover` must mend a group within a minute | It took 76 s. Two plans took 14 s, and the confirmed command took 58 s. The group had a leader again 13 s into that, and the command then repaired the aliases, and succeeded |
| resizing | a rollback latches, and voters rejoin | These follow from the first. The audit abandons a fleet that misses a limit, and then waits for nothing. It killed five old copies 1.4 s after their start |
| hosted | an interrupted command can be resumed | A shrink was killed at its limit of a minute, for the third time. It was still making progress, and had moved 1,008 of its remaining 1,215 hash slots |
| resizing, hosted | every write gets an outcome: 126 sessions | The audit prints six. Five were sent in the instant when their fleet was abandoned. **The sixth had been in doubt for 74 s, and is not explained** |
| beyond the limits | the same, twice | Each write was sent just as its group was killed for a rollback. By reading, the Go client then returns `ErrLost` with `ErrUnknown`, which the audit does not allow for. The logs do not show the error itself |

A session with such a write is not judged further, so those 128 were not checked. The crowded machine is the likely cause of the two missed limits, but no run on an idle one has shown that.

**The other half failed too,** and also reported no lost write and no wrong answer. The sparse fleet broke no rule. The new rule, that a copy of a voter that answers is refused, was reached in both halves, and held.

| fleet | what was broken | what the logs show |
|---|---|---|
| manual | `recover` must mend a group within a minute | Both groups needed it at once, after their upgrade. For one, a voter answered too late, the other group's `recover` held the lock, and the last try ran out of its 15 s during the roll call. Four of its voters were serving three seconds later |
| manual | voters rejoin, twice | These came after the fleet was abandoned, each within three seconds of a restart. The upgrade had used up the whole run, so this fleet met no other fault |
| automatic, manual | every write gets an outcome: 403 sessions | The three that are printed for the manual fleet were sent just before it was abandoned. **Those of the automatic fleet are not explained,** since it was never abandoned |

The three that are printed for the automatic fleet were sent just before all five voters of their group were killed, and further faults of that group followed closely. By reading, only a Go client that gave up with `ErrUnknown` leaves such a record. It may do so after 90 s, which here fell in a storm of faults. But the group had served for some seconds in between, and the logs do not say when the client gave up.
That error is not a wrong answer, but those sessions were not checked. Repeat the audit on an idle machine.

**Four of the 110 reproductions still showed.** They are [the same as before](#the-reproductions), less the one that was fixed. The seven that come last were also run separately, in case time ran out, with the same results.

### The unchanged check

Fifteen scenarios held, with 1.7 million calls in the whole run. Three lost writes in rollbacks that no mark shows, and two needed an operator or a further process, as at `6876a3c`.
In the scenario of disks, a group waited for the holders of its marks, and five voters that were killed and moved latched. Both are in the table above.

Two latched groups then stayed down, which broke four more promises. For one, the check's operator did not know of `--dead`. For the other, `recover` could not find the five moved voters, which was a bug.
No failure came from the crowded machine.

### The reproductions

Three of the five that still showed are known issues: the rollback that no mark shows, the restarts that need an operator, and a thief who latches a group.

One was a bug in a fix. Fifteen seconds after the holders of its marks had died, a group whose leadership kept changing acknowledged a write, and a rollback then lost it.
Another review had found that meanwhile. With its fix, `b659b8f`, the reproduction passed in one run.

The last assumes the old behaviour. It writes to a fleet of two groups 85 s after one has gone down, and is now refused, in its control case too.

### The audit with an upgrade

In the hosted fleet, a retired group had latched with two empty slots. `muster resize` took it back into service, and restarted it with a roll call of its own. Nobody ran `recover`.
Afterwards all three groups refused commands on aliases, "since a recovery may have lost writes", and `muster status` advised `recover --aliases`. Later resizes still said that they were done.

`resize` shared the code that closes aliases with `recover`, but not the repair that opens them, and moves spread the closure. This was seen once, and [has been fixed](../bug-a-resize-closes-aliases-for-good.md).
The audit's clients repeat a refused command for ever, so it hung and did not fail. It was stopped after ten minutes, which also lost the other two fleets' verdicts.

## The audit on an idle machine

At `f476f18`, with seed 3613, two fleets failed. So starvation does not explain all of the failures at `881d730`.

**In the manual fleet, `recover` of one group shut out that of the other. That has since been [fixed](../bug-a-repair-of-aliases-holds-up-another-recover.md).** Group 1 was recovered while two holders of its marks were silent, so its plan could not rule out a loss, and the command went on to repair the aliases.
Group 0 then latched. The repair needs every group, and keeps the folder's lock. So eight attempts to recover group 0 were refused, until the audit killed the first command after 60 s, though its `--timeout` was 15 s.
The audit then abandoned that fleet, which left writes with no outcome: 550 checks failed for that, and those sessions were not judged.

**In the resizing fleet, one transaction that passed an alias on got `REVOKED`,** which the audit counts against "a saved write survives". It came during a `recover`, and the repair of aliases gives that refusal on purpose. That is the likely cause. The reply was misleading, and [is now `TRYAGAIN`](../bug-a-closed-group-says-there-is-nothing-to-inherit.md).

## On twelve reserved cores

From seed 4101 on, one part ran at a time, on twelve cores that nothing else used. The machine's other twenty were busy. Only the trial with seed 4108 shared those.

**The whole audit passed at `c6ae198`,** with 278 faults and 6.6 million operations within the limits. The manual fleet ran `recover` 16 times, and none was held up for good.
The audit [now judges sessions with a write in doubt](../bug-the-audit-skips-sessions-in-doubt.md), and logs each `ErrUnknown`. Of 125,709, two came with a report of a loss, and the rest after the call's context had ended. None came early.
So the unexplained writes of `881d730` did not recur, and their cause remains unknown.

**A `recover` during a move can take more than a minute.** In the trial, five voters moved while a resize was moving hash slots out of their group. The group served again 7 s into `recover --confirm`.
The repair of aliases then ran for 54 s, and printed nothing, until the audit killed it. Meanwhile the group refused commands on aliases, and the resize could not go on. A second repair took 15 s, and nothing was lost.
By reading, the repair does not revoke old tokens in one step while a move is open, but with three writes for each hash slot and group, which is about 100,000 here. The 58 s at `881d730` look the same. Since `7bbf080` a repair beside a move uses one write for each group, and the audit with seed 4202 passed on that.
That run also broke "an ID takes effect once", by the audit's own mistake: after it had abandoned the fleet, it took a `MOVED` for a first reply. That is mended.

**The audit with an upgrade from `6876a3c` gave its first whole verdict, and failed.** Just after a group of four new voters and one old one had restarted, two deletes of the Go client ended in `ErrRejected`, with the usage of `SESSION.POSITION`.
The audit requires those to succeed. It counted one more `ErrRejected`, whose text it did not keep. Nothing was lost, and no other rule was broken in 90 faults and 3.6 million operations.
The client asks for a verdict with `WITHPOSITION`, which an old voter refuses. It then asks again without that word, but only if its connection has not been replaced meanwhile. Otherwise [the refusal reaches the caller](../bug-an-old-voters-refusal-fails-a-call.md). That has since been fixed.

**At `63084be` the check said that `replace` had not kept a backup's files, which was its own mistake.** It did so in every run with that seed, and a log that was deleted as needless was suspected.
A listing of the disk showed that the two files were still there, unchanged. They were another voter's, and an earlier fault had put them on that disk. `replace` leaves such files in place, as the list of promises says,
but the check allowed that only in the fault that brought them. The backup's own log had been set aside.

### The drain again

**With 300 voters of 650 moved, the drain ended with no operator and no lost write, and no untouched group stalled.** The faults and the bound of 10 s were [as before](#the-drain). A control period of 20 s must now keep that bound too.

| seed | moved | signal | all settled after | untouched groups | their longest gap between writes: median, worst | the worst with no fault |
|--:|---|---|--:|--:|--:|--:|
| 4101 | 150 of 500 | SIGTERM | 6 s | 10 | 0.6 s, 1.0 s | 0.4 s |
| | | SIGKILL | 8 s | 17 | 0.8 s, 1.0 s | |
| 4106 | 300 of 650 | SIGTERM | 25 s | 7 | 1.2 s, 1.3 s | 0.4 s |
| | | SIGKILL | 31 s | 5 | 1.1 s, 1.4 s | |
| 4203, since writes wait for their marks | 300 of 650 | SIGTERM | 22 s | 4 | 1.3 s, 2.0 s | 0.4 s |
| | | SIGKILL | 37 s | 6 | 1.7 s, 1.9 s | |
| 4102 | 300 of 1,000 | SIGTERM | 53 s | 25 | 1.7 s, **42.1 s** | 0.4 s |
| | | SIGKILL | 60 s | 26 | 2.4 s, 5.8 s | |
| 4104 | 300 of 1,000 | SIGTERM | 107 s | 28 | 5.7 s, **10.8 s** | 0.5 s |
| | | SIGKILL | 186 s | 35 | 11.2 s, **23.1 s** | |

**The gap of 42 s was the check's mistake.** It rounded the groups' borders the wrong way, so its key for the untouched group 82 was in group 83, which had three voters down for most of that time.
The record shows no gap of over 5 s in a group that was really untouched during that drain. The rounding is mended.

**At 1,000 voters there is still no verdict, and the run with seed 4104 failed.** Those voters are not idle: with 1,000 writes a second they took 7 to 9 of the 12 cores, as 500 took 4. Each has `GOMAXPROCS=2`.
A drain then used every core until it had settled, and the check needed 38 to 62 s merely to start its 300 processes. In a profile, a quarter of the time went to spreading routes, which every voter receives and verifies. It showed no busy loop.
That work grows with the voters that move times the voters in the fleet, and here it all falls on one machine. The first attempt, at `914242d`, had also shared its cores with other work.

In the run with seed 4104 every slot also ended with one ready process, and with no operator. The check counted one slot against that, since its one question came after its limit of two minutes, and timed out.
One starved newcomer said for two seconds that its group needed recovery, though the group was serving.

## Since writes wait for their marks

A fourth reader, who also wrote none of the code, repeated the runs from seed 4201 on, on the same twelve cores. Only the three short runs with seed 4109 shared the other cores.

**A rollback over the last writes no longer loses them.** In a fleet of two groups, three disks went back by 150 ms four times, and the group never served from them. That used to break four promises.
The check had few fleets with more than two groups, so it gained four scenarios. Each records and judges every call, as the others do, and all four held.

| scenario | what it requires | calls |
|---|---|--:|
| Three groups. Eight times, three or five disks go back to before an answered write, and the group is killed 0 to 500 ms after that answer | It latches, answers nothing, and restarts unaided on its real disks | 52,694 |
| The same with four groups. Each time, either all the other groups lose power just afterwards, or a neighbour is frozen throughout | The same | 74,302 |
| Three groups, of which one stays down. Another loses its leader three times, and is then rolled back. This is done for each neighbour | Both live groups save a write within 5 s, for 14 s. Writes go on after each failover, and the rollback latches | 47,180 |
| Three groups, under the full load and 18 kills, pauses and cuts | What the same faults require of two groups | 176,420 |

**The whole audit passed at `ab43af7`,** with 257 faults and 5.8 million operations within the limits. It no longer named the rollback over the last writes among the known issues that it saw.
It was the first whole audit to leave writes in doubt on purpose. Of 10,093, 4,557 were seen to take effect, and no session was accused. Every `ErrUnknown` had a documented cause.

**The drain of 300 voters still ends with no operator, and stalls no untouched group.** [The longest gap](#the-drain-again) in such a group was 2.0 s, where it had been 1.4 s. That is one run each, and only ten untouched groups.

**The same four reproductions showed as at `881d730`.** That of rollbacks no longer loses the last second of writes, but still loses writes when a whole fleet goes back.
That of restarts at new addresses also says that `recover` did not mend the group, since its operator never gives `--dead`. The audit with `-old` has not been repeated since the Go client's fix for it.

**At `ec5071c` the Go client was slow to find a group that had moved, which has since been fixed.** Five voters were killed and moved, and `recover` mended their group a minute later. Their old addresses refused connections.
The group then served at once, but a Go client first reached it after 10 s, and the proxy after 21 s. A Go client's `Ping` failed after about 15 s, and the check did not keep its error. Nothing was lost, and no answer was wrong.
That scenario kept this promise with seeds 4103, 4109 and 4201. The client [wasted most of its questions on the old addresses](../bug-client-is-slow-to-find-a-moved-group.md).

## How the check was adapted

The list of promises did not change. A copy of the check differs in these ways, and still reports each promise as it is written.

| change | why it is as strict |
|---|---|
| The three long faults last 68 s, and not 38 | Replies are now kept for 60 s under its window of 30 s, and a fault must outlast them |
| A second scenario cuts a leader off for 68 s, while the client leaves its old socket open | The first one stays. The new one fails on `6876a3c` |
| Its operator passes `--dead` when `recover` asks for it, and runs `recover --aliases` when told to | It confirms the same plans as before, and any loss still counts |
| Beside three voters that are only cut off, the operator still gives no `--dead`, and must get no plan. In a second scenario it names them | The second reports the fork as broken promises |
| After the whole fleet is killed, the sound group must serve once the rolled-back one has been started, and not before | Two new scenarios keep the old demand. With two groups and with four, one stays down, while the others must write and one must restart |
| The small drain keeps the process that it saw win, and does not ask again which to keep | Its demands are the same, and a winning copy must also be ready once more |
| It finds a key's group as the fleet does, also at the borders between groups | This changes only which keys it picks, and only if the number of groups does not divide 16,384 |
| Files that came from another voter's disk may stay in place through later replacements too, and a `.spare` file need not be kept | The first must keep their names and bytes, and a second reader found that as strict. That reader met the second case: a spare is only room, which no scan reads. The voter's own logs must still be set aside |
| Among the faults of disks, five voters that move get SIGTERM, and not SIGKILL | The old fault is a scenario of its own, with the same demands. It runs again on machines where another group's voters stay, and must hold there |

The fifth and the last only move a known failure out of a long scenario, where it would hide other failures.

A second reader read the changes, apart from those to the small drain and to the borders, and found the copy as strict as the original on lost writes and wrong answers, but more lenient in three ways: a group now counts as mended even if `recover` needed `--dead`;
the two moved faults run once, under light load and not among other faults; and the Go client's late repeat still has a cut of 38 s, which no longer outlasts the memory of replies.
Another reader checked the changes to the two drains, to the borders, and to the message that names missing files, and found them as strict. The formula for the borders inverts `keyspace.Even`.
The large drain now moves 300 voters of 650, and not of 1,000. That is a larger share of a smaller fleet, and it leaves only four to seven untouched groups to watch.
The audit's new rule, "a copy of a voter that answers is refused", is stricter than before: its condition is the same, and a run that never reaches it no longer passes.

## What nobody had checked

**`Unsubscribe` never undoes a later `Subscribe`: held.** In two runs, 24 consumers made 119,762 such pairs while leaders were frozen or cut off from the client. In 258 the first call had failed, and so might still have been on its way.
After each of those, and once the fault had ended, the consumer still got a new event from both groups.

**Only the operator's key gives orders: held.** A thief had the default user's password, and the operator's folder with a key of its own. It ran `form`, `replace`, `recover`, `restore`, `move` and `backup`, each when the real operator could have.
All failed, and nothing changed. Sixteen HTTP paths refused calls with no signature or a made-up one, at all ten voters. `recover`, `restore` and `move` stopped at their first signed call, so their later ones were tried only in that way.

**One user cannot shut another out, and a client with no password takes bounded memory: held.** Eleven floods of 8 s each hit a leader from one address.
A user sent deep pipelines, large writes, endless transactions and unfinished commands, and left replies unread. Clients with no password sent wrong ones, huge commands, huge orders, unfinished TLS records and requests for `/readyz`.
Every honest write succeeded, within 2.9 s on an open connection and 2.4 s on a new one. One of the user's floods broke the bound on memory, and no other passed 212 MiB.

**Stock clients and the named programs work: held.** go-redis and rueidis joined the record through six killed or frozen leaders, a grow and a shrink. Every call got an outcome, and all fitted one order.
redis-py, ioredis, redis-cli, Kamailio, FreeRADIUS and rtpengine ran only in the repository's own tests, which passed.

### The drain

**It ended with no operator and no lost write. This run could not show whether it stalls the untouched groups, but [a later one did](#the-drain-again).** The fleet had 200 groups on 20 hosts, and one client wrote to each group five times a second.
First six hosts were drained with SIGTERM. Then voters from all over were killed, on hosts where others stayed. Each time 300 voters moved to new addresses, and 30 of them as copies beside their live originals.

| | groups with three or more slots moved | copies that won | all settled after | untouched groups | their longest gap between writes: median, worst |
|---|--:|--:|--:|--:|--:|
| no fault | | | | 200 | 3.8 s, 13.0 s |
| SIGTERM | 23 | 6 | 98 s | 22 | 12.7 s, 20.0 s |
| SIGKILL | 33 | 8 | 37 s | 36 | 9.4 s, 25.2 s |

The check takes 10 s for a stall, so it failed. But the machine was starved, and broke that bound before any fault. Repeat this on machines with cores to spare.
In the trial with 20 groups, no untouched group's gap passed 0.40 s, as with no fault, and each drain had settled within 3 s. The outside check's own drain, of 6 voters among 40, held in the first two runs, and [went wrong by its own mistake](#the-last-runs) in the third.

`muster drill drain` was not used, since it avoids the moves that now need an operator. If three killed voters of a group leave machines on which no other voter stays, a drain needs one too.
