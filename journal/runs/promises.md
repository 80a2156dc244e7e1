# Checking the promises from outside

A review of `6876a3c` listed 112 promises, from the project's requirements and from these documents, and wrote an outside check of them. Testers that wrote none of the code have repeated that check,
[the audit](../../docs/evidence/audit.md) and the review's reproductions of 110 bugs. This file has the latest verdict, and then [every run](#every-run), failed ones too.

## The latest verdict

**[The latest whole run](#seeds-9502-and-9503) failed,** as did every whole run without marks (seeds 9301, 9305 and 9402). None showed a lost write, an old answer, or a hash slot with two owners.
Promise 4 is broken by the known issue of killed voters that move. The other breaches are put down to mistakes of the check, or came [on starved cores](#the-check-on-starved-cores). [The audit's runs](audits.md) are listed apart.

What remains:

- Run it whole on the final commit, with about two cores for each job.
- It does not check homes, `upgrade` or `migrate`, a cancelled timer, or a feed that overflows.
- `owners` keeps the witnesses' records, and never resizes. A recovery after both records are lost is checked only by Muster's own tests.
- No forgery or mutant has shown that the checks of lookups and of fenced owners can fail.
- Two starved scenarios' own processes held over 1 GiB each, and nobody has found why.

## The verdict on the release `939c3e2`

| what ran | commit | seed | verdict |
|---|---|--:|---|
| [the outside check](#the-second-check): 57 scenarios, 1.9 million calls | `eefda3c` | 6302 | **failed:** ten promises were broken, all by known issues. The other 101 that it checks held |
| the whole audit: 289 faults, 6.5 million operations | `eefda3c` | 6303 | **failed** on [one breach after a lossy `recover`](#a-refused-transaction-that-a-reader-saw), which is probably a known issue. Within the stated limits every rule held |
| the audit with an upgrade from `6876a3c` | `370d348` | 6301 | passed |
| mixed builds, with `6876a3c` | `eefda3c` | | passed |
| the reproductions | `34be90c` | | 102 of 110 bugs were gone. [Three of the rest are known issues](#the-reproductions). Four failed in their set-up, and one gave no verdict on a crowded machine |
| [a drain](#the-drain) of 300 voters among 650 | `a44f422` | 4802 | held |

**Kills, pauses, cuts and restarts gave no lost write and no wrong answer in any run of the check or the audit since the review's bugs were fixed.** [Testers](#the-testers) did get both from stock libraries and from rtpengine. These promises are broken, each by one of the README's [known issues](../../docs/known-issues.md).
Some promises of availability held at `6876a3c`, and are now broken as the price of refusing to guess. The numbers are those of the review's list.

| promise | what breaks it | at `6876a3c` |
|---|---|---|
| A saved write survives (1), no client sees older state (2), the store does not guess (5), and a node on an old disk catches up first (12) | All the disks of a fleet go back together. [No mark shows that](../bugs/rollback-that-no-mark-shows.md) | broken, and also by a rollback over the last second, or while the holders of marks were down |
| The same 1 and 2, at most one process counts for a slot (3), and a copy is never a second live voter (9) | An operator names three live voters with `recover --dead` | broken, by a plain `recover` |
| A copy never reports ready (3) | A copy of a voter that is silent for half a second takes its slot. Only one of the two counts | broken |
| A voter that restarts on its own storage rejoins unaided (4) | A third voter restarts while two are down, or three restart at new addresses while the old ones are silent | broken |
| The same 4, and a group restarts by itself after a power cut (20) | Three or more are killed and move off machines where no other voter runs. A refused connection [no longer proves a death](../bugs/a-rejecting-firewall-forks-a-group.md) | **held** |
| The same 4 and 20, and honest restarts end in service even while the holders of marks are down (25) | A group restarts while a neighbouring group is down, in a fleet of two groups or of four. It [waits for that group](../bugs/old-disks-served-while-holders-are-silent.md), and then needs no operator | **held** |
| A fault of one group does not affect the others (65) | That wait. Also, in a fleet of two groups, one's outage [stops the other's writes](../bugs/unmarked-writes-lost-without-bound.md) at once | **held** |
| Write p99 is under 15 ms at 850,000 operations a second (8) | It was not measured again | broken |

The other 101 promises held in the outside check. "Held" means only that these runs did not break it: the README's known issues have further cases, which they do not provoke.
Two small fixes came after the check and the audit: [a claimant's second look at foreign storage](../bugs/the-voters-own-directory-is-called-foreign.md), and [a refusal of `recover`](../bugs/a-group-heard-on-the-wrong-disks-is-a-second-owner.md). A run of the check after them, with seed 6701, also broke promise 7, by [a stall that is not explained](../bugs/a-process-with-the-leaders-name-strands-clients.md). The large drain is from before all the testers' bugs were fixed.

## The method

The outside check is [`tools/promises`](../../tools/promises/PROMISES.md). Runs with seeds below 7101 used the review's version, or copies of it that were not kept. Its Redis client, process control and checker share no code with Muster. It runs each voter as a process in a network namespace of its own, with TLS,
and records each call, made directly, through the Go client or through the proxy. It searches each key's calls for one order, and asks every process for `/readyz`. Each run also forges an honest record, to show that it can fail.

Apart from the first run and the reproductions, the voters' data was in memory, so these runs say nothing of syncs and little of speed. Up to seed 3511 they shared 32 cores with other work, at load averages of 100 to 1,600.
From seed 4101 on, one part ran at a time on twelve cores that nothing else used, unless its row says "crowded".

## Every run

The newest are first. "The known ten" are promises 1, 2, 3, 4, 5, 9, 12, 20, 25 and 65, broken as above. "The upgrade" is the audit with `-old` at `6876a3c`, and "mixed" is `make mixed AGAINST=6876a3c`.
"The hunts" are [random mixtures of faults](#how-the-check-differs-from-the-reviews). "A draft" is the fix for fleets of two groups, before it was merged.

| commit | what ran | seed | verdict |
|---|---|--:|---|
| `88e1d08` | `owners` for 70 s | 9308 | held |
| `88e1d08` | `features-moves` and `features-copies`, as a control on freer cores | 9305 | held. That does not undo their failure |
| `7215f44` | `disks`, with its mistake mended: 0.26 million calls | 9305 | **failed:** 4, 20, 34 and 36, by the known issue of killed voters that move, and no other |
| `13d101a` | a swap of two live disks, and then a `replace` on one | 9307 | **failed:** 18, which showed [that mistake](../changed-tests/the-outside-check-without-marks.md#mistakes-of-the-check) |
| `13d101a` | three times `replace` after large writes, on the wrong guess that spare files had broken 18 | 9306 | held |
| `13d101a` | the whole check: 35 scenarios, 1.3 million calls, five or six at once on five crowded cores | 9305 | **failed:** 4, 20, 34 and 36 by the known issue of killed voters that move, 18 by [a mistake of the check](../changed-tests/the-outside-check-without-marks.md#mistakes-of-the-check), and 4, 11 and 34 [while it was starved](#the-check-on-starved-cores). `features` ran out of time in its last step. The other 113 held, and no scenario showed a lost write or an old answer |
| `4d5badd` | `owners` for 200 s, which now waits for a hash slot to freeze: 7 losses, 3 of them amid a frozen move | 9304 | held |
| `4d5badd` | `both-witnesses` and `sites`, for the first time | 9303 | **failed:** 113, by [a mistake of the check](../changed-tests/the-outside-check-without-marks.md#mistakes-of-the-check) |
| `7588835` | drafts of the three `features` scenarios and `owners`, for 60 s: 0.16 million calls, beside the next row | 9302 | **no verdict:** nothing was broken, but [a forgery was missed](../changed-tests/the-outside-check-without-marks.md#mistakes-of-the-check) |
| `7588835` | the whole check, [without marks](../changed-tests/the-outside-check-without-marks.md): 29 scenarios, 1.1 million calls, four at once on five crowded cores | 9301 | **failed:** 4, 20, 34 and 36 by the known issue of killed voters that move, and 4, 18, 20 and 111 by [two mistakes of the check](../changed-tests/the-outside-check-without-marks.md#mistakes-of-the-check). `disks` ran out of time after its 15 faults, and read nothing back. The other 99 held, and no scenario showed a lost write or an old answer |
| `1d36047` | the whole check, without witnesses | 9202 | **failed:** 1, 2, 3, 4, 5, 9, 12, 20, 34 and 36, in the six scenarios of [known issues](#what-the-known-issues-break). 92 held |
| `1d36047` | the whole audit at 1,500 operations a second, with the upgrade from `939c3e2`, beside that check and the mutants | 9201 | **failed:** "replace and recover mend it", in both groups of the automatic fleet, after the voters of both had moved. Both groups were serving by then. No other rule was broken. The cause is not known |
| `862c347` | `old-disks-one-group`, to try `-known` and the wait for the proxy | 9104 | **failed:** 1, 2, 5 and 12 by its known issue, so the exit status was 0 |
| `6043999` | `disks` with `-witnesses` and its corrected fault, with the data in memory | 9103 | **failed:** 4, 20, 34 and 36, by the known issue of killed voters that move. All 15 faults ran, and nothing else was broken |
| `862c347` | the audit's corrected fault alone | 9102 | no rule was broken, apart from what the `recover` lost. It said `FAILED`, since one needs other faults |
| `6043999` | the whole check with `-witnesses`: 29 scenarios, 1.3 million calls, crowded | 9103 | **failed:** 4, 20, 34 and 36 by the known issue of killed voters that move, and 5, 21 and 35 by [two mistakes of the check](../changed-tests/mistakes-of-the-outside-checks.md). `disks` ran out of time after 10 faults. The other 93 held, and **no scenario showed a lost write or an old answer** |
| `862c347` | the audit's manual and resizing fleets alone, as a control: 49 faults | 9102 | **failed:** both passed the faults that had stopped them, and then [ran out of time together](#the-audit-on-nine-crowded-cores) |
| `862c347` | the whole audit at 1,500 operations a second, with the upgrade from `939c3e2`: 185 faults within the limits, 3.8 million operations | 9102 | **failed:** [two fleets ran out of time](#the-audit-on-nine-crowded-cores), and [the audit was wrong once](../changed-tests/mistakes-of-the-outside-checks.md). No rule about data was broken, apart from what a `recover` or a known issue lost |
| `74a4f07` | the whole check: 25 scenarios, 1.7 million calls | 9101 | **failed:** 1, 2, 3, 4, 5, 9, 12, 20, 34 and 36 by [known issues](#what-the-known-issues-break), and 90 by [a mistake of the check](../changed-tests/mistakes-of-the-outside-checks.md). The other 91 held |
| `eacafce` | the resizing fleet of the audit, with one kind of fault | 7111 | **no verdict:** it was stopped after 100 s, to free the machine |
| `1aaa442` | the audit's proxy fleet, for 10 s | 1 | passed, and named one known issue |
| `1aaa442` | the audit's spliced and secured fleets, for 10 s and their essential faults, at 400 operations a second | 7110 | passed |
| a draft of `c394b7f` | the audit's automatic fleet, with the upgrade and two kinds of fault, at 700 operations a second: 106,082 `TOOLATE`s | 7109 | no rule was broken. It said `FAILED`, since three need other faults |
| the same draft | `forgotten-repeat` and `lost-repeat` | 7108 | held |
| the same draft | the audit's upgrade from `939c3e24`, two wiped disks, and a rollback by a moment | 7107 | no rule was broken, apart from what the `recover` lost. It said `FAILED`, since five need other faults |
| `ff000c8` | with `-witnesses`: `witnesses`, `old-disks-whole-fleet` and `fork-recover-dead` | 7106 | held |
| `939c3e2` | `hosts` for 20 s, `pause-40s`, `late-go-repeat`, `old-disks-last-second` and `fork-recover` | 7105 | held |
| `939c3e2` | one round of `crashes`, and `drain` | 7104 | held, and all 18 forgeries were caught |
| `939c3e2` | the audit's sparse fleet for 20 s, and a rollback by a moment | 7103 | no rule was broken, apart from what the `recover` lost. It said `FAILED`, since four need other faults |
| `939c3e2` | `forgotten-repeat`, `lost-repeat`, `fork-recover-dead` and `new-addresses`, as controls | 7102 | **failed,** each by its known issue: 115, 116, then 2, 3 and 9, and 4 |
| `939c3e2` | `disks`, for 400 s | 7101 | **failed:** 4, 20, 34 and 36, by two known issues. Five moved voters needed `recover`, and a restart waited for its neighbour |
| `939c3e2` | the review's check, unchanged: `disks` and `new-addresses` | 7101 | **failed,** and was stopped: without `--dead` its operator could not mend the moved group |
| `19a4efb` | the second check: 57 scenarios, 1.7 million calls, beside other work | 6701 | **failed:** the known ten, and 7, by [a stall in its drain](../bugs/a-process-with-the-leaders-name-strands-clients.md) |
| `eefda3c` | mixed | | passed |
| `eefda3c` | the whole audit: 289 faults, 6.5 million operations | 6303 | **failed** on [one breach after a lossy `recover`](#a-refused-transaction-that-a-reader-saw). It named three known issues |
| `eefda3c` | [the second check](#the-second-check): 57 scenarios, 1.9 million calls | 6302 | **failed:** the known ten, and no other |
| `370d348` | the upgrade: 96 faults, 3.3 million operations | 6301 | passed, and named one known issue |
| `34be90c` | the reproductions, crowded | | **failed:** 102 of 110 bugs were gone. [None of the other eight is a bug that has come back](#the-reproductions) |
| `c0b8690` | the second check: 1.7 million calls | 4914 | **failed:** the known ten, and no other |
| `be97d9b` | the second check | 4913 | **failed:** the known ten, and 34, 35 and 111 by two mistakes of the check |
| `f3bd4ef` | the second check: 1.6 million calls | 4912 | **failed:** the known ten, and [a grown group's unmarked writes](../bugs/a-grown-group-saves-unmarked-writes.md), which was then fixed |
| `7e522c6` | the second check, crowded | 4908 | **failed:** two scenarios timed out, and a `recover` took 70 s, which breaks 28. The added scenarios' load was then lowered, and this seed was not run again |
| `5162b89` | a draft of the second check | 4902, 4903 | no verdict: the added scenarios had mistakes |
| `b96d5b2` | the review's check, unchanged | 4901 | **failed:** 1, 2, 4, 5, 12 and 20, and also 28, 34, 36 and 111, since its operator never gives `--dead`. One scenario timed out |
| `6e9dff6` | the audit's resizing fleet, which the last whole run had cut short: 33 faults, 0.4 million operations, crowded | 4805 | passed, and named one known issue. Its faults were others, so this does not undo that failure |
| `6e9dff6` | the reproductions, crowded | | **failed:** 102 of 110 bugs were gone. [None of the other eight is a bug that has come back](#the-reproductions) |
| `6e9dff6` | mixed, crowded | | passed |
| `6e9dff6` | the check: 54 scenarios, 2.9 million calls | 4803 | **failed:** the known ten, and no other |
| `a44f422` | the drain, with 300 of 650 | 4802 | held |
| `a44f422` | the whole audit: 248 faults, 6.1 million operations | 4801 | **failed:** the resizing fleet [missed a time limit](#the-audit-that-ran-out-of-time). The other fleets held, and three known issues were named |
| `1e90483` | six hunts that had never run, five of them in fleets of two groups: 68 rounds, 0.8 million calls, crowded | 4608 | held |
| `1e90483` | the upgrade, and mixed | 4603 | passed, with 91 faults and 3.5 million operations, and named one known issue. Mixed passed |
| `7ae4b31` | the check: 54 scenarios, 2.7 million calls | 4602 | **failed:** the known ten, and no other |
| `e90635b` | the audit's rollback beside a silent group, [with no excuse](../changed-tests/the-audits-rollbacks-beside-a-silent-group.md), twice, crowded | 4606, 4607 | no rule was broken, and no `recover` was run. Both said `FAILED`, since four rules need other faults |
| `8bfbe73` | two scenarios of two groups, one shrink and three hunts with lossy recovers, [made stricter](#how-the-check-differs-from-the-reviews), crowded | 4605 | held |
| `8bfbe73` | three of the audit's rollbacks, crowded | 4604 | no rule was broken, apart from what two lossy recovers lost. It said `FAILED`, since one rule needs another fault |
| `6eb9b4e` | the reproductions, crowded | | **failed:** 102 of 110 bugs were gone. [None of the other eight is a bug that has come back](#the-reproductions) |
| a draft of `e90635b` | the next row's run, once the audit was mended: 37 faults, 2.3 million operations, crowded | 4701 | passed, with one known issue. No write stayed in doubt for a whole window, so it did not exercise the mend |
| `3c0ec41` | the upgrade, in the automatic fleet at a tenth of the rate: 37 faults, 1.9 million operations, crowded | 4701 | **failed,** with 4 breaches of the rule on saved writes and 44 of linearizability. The ten that it printed were [the audit's mistake](../bugs/the-audit-repeats-a-forgotten-id.md) |
| a draft | the audit's two rollbacks by a moment, six times, crowded | 4421 to 4426 | **failed** twice, with seeds 4422 and 4425, by [the audit's mistake](#mistakes-of-the-checks). Each run also lacked the faults for one or two rules |
| a draft | the check: 54 scenarios | 4420 | **failed:** the known ten, and no other |
| a draft | the whole audit: 246 faults, 5.9 million operations | 4417 | **failed** on one breach, probably by [the same mistake](#mistakes-of-the-checks) |
| a draft | four of the check's scenarios of random faults, crowded | 4419 | held |
| a draft | the two shrinks that retire holders, crowded | 4418 | held: the shrink was refused, and the group latched |
| `25c39ef` | the hunts with lossy recovers beside aliases and moves: 57 rounds, crowded | 4414 to 4416 | **failed** once, with seed 4416: a fleet of two [lost an alias's reservation unnoticed](#bugs-that-the-runs-found) |
| `25c39ef` | the hunts with lossy recovers: 36 rounds | 4413 | held |
| `bb773e1` | three of the audit's rollbacks, as a control, crowded | 4412 | **failed,** as it should there: writes from while the other group was paused were lost |
| a draft | the same three, crowded | 4411 | no rule was broken. It said `FAILED`, since one rule needs another fault |
| `e6fce56` | nine hunts in fleets of three and four groups: 147 rounds, 2.4 million calls | 4410 | no promise was broken. The run counts as unfinished, since one of its 14 forgeries was reported as missed |
| `e6fce56` | the nine repairs of aliases | 4409 | held. In two, the operator was asked to choose |
| a draft | three hunts with held writes: 23 rounds, crowded | 4408 | held |
| a draft | the five scenarios of two groups, and one shrink, crowded | 4407 | the five held. **The shrink failed,** as with seed 4406 |
| `d293baa` | two shrinks that retire holders, and two hunts, crowded | 4406 | **failed:** [both shrinks lost saved writes](#bugs-that-the-runs-found). The hunts failed by [the check's mistakes](#mistakes-of-the-checks) |
| `d293baa` | the whole audit, with its [stricter verdict](../bugs/the-audit-passes-after-lost-writes.md): 247 faults, 5.8 million operations | 4405 | passed, and named four known issues |
| `bb773e1` | the five scenarios of two groups, and five hunts in three groups | 4404 | **failed:** all four rollbacks beside a silent or slow group lost saved writes, which was a known issue. The rest held |
| `bb773e1` | the nine repairs of aliases, crowded | 4403 | **failed:** in three, a live session lost its alias, which was a known issue |
| `bb773e1` | the same, crowded | 4402 | **no verdict,** by [the check's mistake](#mistakes-of-the-checks) |
| `bb773e1` | the check: 38 scenarios, 2.7 million calls | 4401 | **failed:** the known ten, and no other |
| `60a8854` | the check: 35 scenarios, 2.5 million calls | 4306 | **failed:** the known ten, and no other |
| `60a8854` | the drain, with 300 of 650 | 4305 | held |
| `60a8854` | the reproductions | | 106 of 110 bugs were gone |
| `7d10acb` | the check: 35 scenarios, 2.6 million calls | 4303 | **failed:** the known ten, and no other |
| `4db05de` | the upgrade, and mixed | 4302 | passed, with 99 faults and 3.0 million operations. Mixed passed |
| `6876a3c` | the three scenarios of rollbacks in larger fleets, as controls, crowded | 4311 | two of them lost saved writes, as they should there. The one beside a group that is down held, so it does not tell the builds apart |
| `28e1c9b` | those three scenarios, [made stricter](#how-the-check-differs-from-the-reviews), crowded | 4310 | held |
| `28e1c9b` | the whole audit | 4301 | passed. It named three known issues, and [should have named four](#mistakes-of-the-checks) |
| `ec5071c` | the check: 35 scenarios, 2.3 million calls | 4205 | **failed:** the known ten, and [clients were slow to find a group that had moved](#bugs-that-the-runs-found) |
| `4a8b398` | the reproductions | | 106 of 110 bugs were gone. [Four showed](#the-reproductions) |
| `d89cc27` | [the drain](#the-drain), with 300 voters of 650 | 4203 | held |
| `ab43af7` | the whole audit | 4202 | passed, and named three known issues |
| `671e265` | the faults of disks, three times, crowded | 4109 | **failed** twice by [the check's mistake](#mistakes-of-the-checks), and held once that was mended |
| `671e265` | the check: 35 scenarios, 2.5 million calls | 4201 | **failed:** the known ten. A rollback over the last writes no longer lost them |
| `63084be` | the check: 31 scenarios, 2.2 million calls | 4109 | **failed:** the known ten, and one by [the check's mistake](#mistakes-of-the-checks) |
| `1726916` | the audit's resizing, sparse and hosted fleets, for 60 s, crowded | 4108 | **failed:** [a `recover` took over a minute](#bugs-that-the-runs-found) |
| `88f5e7d` | the upgrade, and mixed | 4107 | **failed:** [an old voter's refusal reached the Go client's caller](#bugs-that-the-runs-found). Mixed passed |
| `1726916` | the drain, with 300 of 650 | 4106 | held |
| `c6ae198` | the whole audit | 4105 | passed, and named four known issues |
| `b4a91e1` | the drain, with 300 of 1,000 | 4104 | **failed:** [twelve cores could not bear it](#the-drain) |
| `5f72bf2` | the check: 31 scenarios, 2.1 million calls | 4103 | **failed:** the known ten |
| `5f72bf2` | the drain, with 300 of 1,000 | 4102 | **failed,** by [the check's mistake](#mistakes-of-the-checks) |
| `5f72bf2` | the drain, with 150 of 500 | 4101 | held |
| `f476f18` | the whole audit, on an idle machine | 3613 | **failed:** [one `recover` shut out another, and a transaction got `REVOKED`](#bugs-that-the-runs-found) |
| `881d730` | the whole audit | 3511 | **failed** in both halves, and [not all of it is explained](#what-was-never-explained) |
| `881d730` | the reproductions | | 106 of 110 bugs were gone |
| `881d730` | the check: 31 scenarios, 1.1 million calls | 3511 | **failed:** ten promises by known issues, and two by [the check's mistake](#mistakes-of-the-checks) |
| `a5a097c` | the flood of unfinished commands, after its fix | 3413 | held, at 198 MiB |
| `e32e85b` | five voters that are killed and move | 3412 | they still needed an operator, but `recover` found them, and nothing was lost |
| `e32e85b` | the drain, and the upgrade's secured fleet | 3410, 3411 | **no verdict:** both were stopped, to free the machine |
| `e32e85b` | the upgrade, with no other fault | 3411 | no rule was broken in 123,035 operations. It said `FAILED`, since seven rules need other faults |
| `914242d` | the drain, with 300 of 1,000 | 3409 | **failed:** untouched groups stalled, on a machine that stalled them with no fault too |
| `7a83da2` | the upgrade, and mixed | 3407 | **no verdict:** the hosted fleet [hung on a bug](#bugs-that-the-runs-found). Mixed passed |
| `7a83da2` | five voters that are killed and move | 3408 | **failed:** `recover` could not find them until `fleet.toml` had one new address |
| `7a83da2` | the check: 31 scenarios, 2.1 million calls | 3405 | **failed:** 15 promises, by known issues and by [two bugs](#bugs-that-the-runs-found) |
| `7a83da2` | the drain, with 30 of 100 | 3406 | held |
| `7a83da2` | the reproduction of writes that no mark covers | | passed |
| `6876a3c` | the longer cuts, as controls | 3404 | the cut-off leader applied writes twice, as it should there. Cuts of a Go client for 46, 52 and 68 s showed nothing even there, so they were dropped |
| `2c265fc` | the tests of stock clients and of `test/programs` | | passed |
| `c025013` | mixed | | passed |
| `c025013` | the floods again, and the forged orders twice | 3403 | **failed:** the bound on memory. In the first run of forged orders the thief had no password, so it proved little |
| `c025013` | seven new scenarios | 3403 | **failed:** the two beside a group that is down, and the bound on memory. One did not start, by a mistake of its own |
| `c025013` | the whole audit | 3402 | passed, and named four known issues |
| `c025013` | the reproductions | | 105 of 110 bugs were gone |
| `c025013` | the check, unchanged: 21 scenarios, 1.7 million calls | 3401 | **failed:** 15 scenarios held, and one did not finish. Besides known issues, `recover` could not find five moved voters, and the check's operator did not know of `--dead` |

### Bugs that the runs found

| seed | what went wrong | since then |
|--:|---|---|
| 3401, 3405 | `recover` could not find five voters that had moved to addresses that `fleet.toml` lacks | fixed in `fef9081` |
| 3403, 3405 | One user's 1,500 connections, each with most of a 200 KiB command, took a leader to between 276 and 286 MiB | [fixed](../bugs/paused-clients-hold-uncounted-input.md). [Idle TLS connections](../bugs/idle-tls-connections-outgrow-a-small-voter.md) did the like, and the evidence for that fix is its own test |
| | A group whose leadership kept changing acknowledged a write 15 s after the holders of its marks had died, and a rollback lost it. A reproduction showed that | fixed in `b659b8f` |
| 3407 | A grow that took a latched, retired group back into service closed every group's aliases. The audit's clients repeat a refused command for ever, so it hung | [fixed](../bugs/a-resize-closes-aliases-for-good.md) |
| 3613 | One group's `recover` kept the folder's lock while its repair of aliases waited for another group, whose `recover` needed that lock. The audit gave that fleet up, and left 550 writes with no outcome | [fixed](../bugs/a-repair-of-aliases-holds-up-another-recover.md) |
| 3613 | A transaction that passed an alias on got `REVOKED` during a `recover`. The likely cause is a misleading refusal | [it is now `TRYAGAIN`](../bugs/a-closed-group-says-there-is-nothing-to-inherit.md) |
| 4107 | In a mixed group, two deletes of the Go client ended in `ErrRejected`, with an old voter's refusal of `WITHPOSITION`. A third `ErrRejected` was counted, and its text was not kept | [fixed](../bugs/an-old-voters-refusal-fails-a-call.md) |
| 4108 | A `recover` during a move repaired aliases for 54 s, until the audit killed it. It made three writes for each hash slot and group | since `7bbf080` it makes one for each group |
| 4205 | After five voters had moved and been recovered, a Go client took 10 s to find them, the proxy took 21 s, and a `Ping` failed | [fixed](../bugs/client-is-slow-to-find-a-moved-group.md). The promise held with seeds 4303 and 4306 |
| 4403 | After a killed `recover`, the repair took aliases from live sessions, if hash slots had moved both ways, or with `--all` below feature level 4. Until then only a unit test had shown that | [fixed](../bugs/a-repair-of-all-groups-takes-a-live-sessions-alias.md) |
| 4406, 4407 | One group's marks reached only the groups that a shrink then retired. Its disks went back, and it served old data with no latch | [the shrink now waits](../bugs/a-shrink-retires-the-only-holders.md) |
| 4404, 4416 | A fleet of two groups lost the writes for which its wait for marks had lapsed. With seed 4416 the wait lapsed just after the group itself had been frozen for half a second, to copy its disks | [fixed](../bugs/a-fleet-of-two-saved-unmarked-writes.md) |

### What the known issues break

Leaving those scenarios out was rejected, since `disks` alone has 15 kinds of fault, and only two of them meet a known issue.

### The check on starved cores

With seed 9305, `features-moves` and `features-copies` each waited a minute in vain for five ready voters, in the same minute. Nine of their ten voters then said that they served.
Six scenarios shared five cores with a run of the mutants, and about 180 threads were runnable. The check gives `/readyz` 2 s, and those that answered took a median of 1.2 to 2 s. One group elected seven leaders in that minute.
In the control, with the same seed on a later commit, the median was about 0.05 s, and nothing broke. So the likely cause is starvation. No limit was changed.

### The audit on nine crowded cores

Seed 9102 ran nine fleets at once on nine cores, on a machine whose load average reached 330. In the manual and resizing fleets, `recover` did not mend a group within the minute.
A plan took up to 14 s, confirmations timed out on live voters, and one repair of aliases took 37 s. All three groups served after 64 to 83 s. The audit then gave those two fleets up, which made its other waits there fail at once.

The control ran just those two fleets, with the same seed and binary. Plans took 1 to 5 s, and both passed the same faults. Then the check with witnesses began on the same cores, and the load average reached 400.
Both fleets missed the minute within six seconds of each other. Four voters said that their disks had long failed to finish a write, and both groups served 2 to 15 s later.

So the likely cause is starvation of processors and of the disk, but the syncs were not timed. **The whole audit has not passed on this code.** It needs a quiet machine.

### The audit that ran out of time

With seed 4801 the resizing fleet broke the rule that `recover` mends a group twice, and the rule that voters rejoin once. All three come from one wait. The audit allows a minute for a group to have five ready voters, and runs the operator's commands inside that minute.

| seconds into the minute | what happened |
|--:|---|
| 0 | Group 0's five voters had moved while their old hosts were silent, and latched, as they should |
| 15 | `recover` had seated all five, and they served from then on, apart from commands on aliases |
| 22 to 55 | Other faults took down groups 1 and 2: a storm, and two wiped disks. A repair of aliases needs every group, so six attempts stopped and said so |
| 71 | The seventh repair succeeded. It took 19 s, in which it waited for group 2's own repair, and group 2 was overloaded on purpose |
| 72 | The audit found that its minute was over. It did not probe the voters again, and gave the fleet up |

Giving up ended the waits of the other two groups, which made the other two breaches. Each had a voter that the audit had restarted less than two seconds before.

No bug of the product was found in these logs, but the outage was real: **group 0 refused commands on aliases for 56 s.** That is the cost of a repair that needs every group, and [an open bug](../bugs/a-repair-of-aliases-needs-every-group.md).
The audit's limit did not allow for its own faults in other groups, and [now does](../changed-tests/the-audits-minute-and-a-repair-of-aliases.md). That fleet met only 17 faults before it was given up.

### A refused transaction that a reader saw

With seed 6303, five disks were put back by a moment, the group latched, and a `recover` lost its last entries. A `SESSION.ATOMIC` that spanned all that got `CONFLICT`, yet a reader saw its writes. That is one breach in 230,271 checks of that rule.

The audit sends each such transaction once more after it has an answer, and judges it by the first. So the first attempt probably got a true `CONFLICT`, the `recover` lost both the rival write and the memory of the ID, and the extra repeat counted as new.
The same fleet has exactly one excused breach of "an ID takes effect once", which fits. That would be [a known issue](../bugs/a-repeat-counts-as-new-after-a-restore.md), which the audit does not recognize on this path.
**It is inferred, and not proved,** since the audit keeps no record of single attempts. That seed was not run again, and would not repeat the timing. Its logs are gone.

A later reading of the audit's code, with an experiment, gave this:

| claim | standing |
|---|---|
| `939c3e24` can refuse a transaction with `CONFLICT`, and apply its repeat after a lossy `recover` | **Proved** on real voters, by the check's scenario `lost-repeat`, at its first try (seed 7102) |
| The audit would report that as it did: one breach of "a refused write is not applied", with a span over the whole outage, and one excused breach of "an ID takes effect once" | Follows from its code. The span ends after the extra repeat, so it does not show when the `CONFLICT` came |
| That is what happened with seed 6303 | **Not proved.** A second order gives the same breach: the first attempt is turned away, the second is applied, read and lost with no answer, and the third gets `CONFLICT`. The audit recognizes a lost attempt only if it was the first. That order would not explain the excused breach, but any other repeat could |
| The store never applied an attempt that it had refused | Not proved for this one call, though the other 230,270 checks held |

Both orders are the same bug of the product, which dated IDs are to end: in both, the last attempt must get `TOOLATE`. So the audit was given no excuse for either.
Its report of such a breach now has the first attempt's reply and time, and the extra repeat's reply, which tell the three cases apart.

### What was never explained

The audit at `881d730` ran beside the check and the reproductions, at load averages of up to 700. It saw no lost write and no wrong answer, but it missed three time limits: two of `recover`, and one of a shrink that was still making progress.
It then gave those fleets up, which broke further rules. And 531 sessions had a write with no outcome, so they were not judged. Most of those that it printed were sent just as their fleet was given up, or their group was killed for a rollback.

**Four are not explained.** One had been in doubt for 74 s. Three were sent just before a storm of faults in the automatic fleet, and a Go client that gave up with `ErrUnknown` would leave such a record, but the logs do not say when it did.
The audit [now judges such sessions](../bugs/the-audit-skips-sessions-in-doubt.md), and requires a documented cause for each `ErrUnknown`. No later run has had one without.

The automatic fleet **failed** twice more at `483c899`, with seed 4701, at its default of 15,000 operations a second and load averages of 200 to 330. The second run had only the upgrade and the fault in which three to five voters are killed and moved.
Each time a `recover` outlasted the audit's minute, since a plan took up to 15 s. The groups were recovered in the end, and no write was lost. The first run then gave the fleet up, which broke two more rules.
With the same seed at 1,500 operations a second, at `3c0ec41`, the plans took about 2 s and the whole recovery 11 s. So the voters were probably starved of CPU, but the full rate has not been tried again on an idle machine.

That third run **failed** too, by [the audit's mistake](#mistakes-of-the-checks).

### Mistakes of the checks

All are mended, though the last two mends have only unit tests.

- With seed 3511, a slow answer from `/readyz` made the small drain kill the copy that had won a slot, and keep the superseded original. The group latched, as it should.
- With seed 4102, the drain rounded the groups' borders the wrong way. So it took a stall of 42 s in a group with three voters down for a stall of its untouched neighbour.
- With seed 4108, the audit took a `MOVED` for a first reply, after it had given the fleet up.
- With seed 4109, the check said that `replace` had not kept a backup's files. They were another voter's, from an earlier fault, and were still in place and unchanged, as the promise allows.
- With seed 4301, a whole fleet went back, and only one of its groups latched. The audit put the other's lost writes down to that group's `recover`, and [did not name the known issue](../bugs/the-audit-passes-after-lost-writes.md).
- With seed 4402, the check's operator did not give `--dead` when `recover` asked for it.
- With seed 4406, one hunt restarted retired voters, which rightly exit. The other gave `status --only` the name of a check that the runbook has, and that the command did not accept then.
- With seeds 4422 and 4425, a reader saw a transaction just before its group was killed and rolled back. The call ended with `CONFLICT` after the lossy `recover`, and the audit called that a refused write that had been applied.
  Seed 4417 had the same breach in the same fault, but the audit did not yet say which call it was.
  A second reader staged that sequence on real voters, and got the same reply. The voters' answer was right, but [the Go client passed it on as a definite failure](../bugs/the-client-calls-a-lost-write-unapplied.md), which was a bug.
- With seed 4701, replies took longer than the audit's short deadlines for four minutes. It [repeated writes after their `ID`s were forgotten](../bugs/the-audit-repeats-a-forgotten-id.md), and took the late failures for their outcomes.

## The reproductions

Three of the 110 still show, and are known issues: a whole fleet's rollback, restarts at new addresses, and a thief who latches a group. The second also says that `recover` did not mend the group, since its operator never gives `--dead`.

Four more assume the old behaviour. They write to a fleet of two groups while one is down, or order a move there, and that is now refused before they come to their bug.
Their bugs were a proxy that one dead group stopped for all, a frozen move that a new operator's key stranded, a frozen move that stopped consumers and takeovers, and a stuck move that forgot replies.
Copies that differ only by `unmarked_writes = "allow"` all passed, between `e90635b` and `7ae4b31`, and again at `6e9dff6`.

At `6eb9b4e` the reproduction of a snapshot that consumers make too large gave no verdict, since its move did not finish in the 90 s that it allows. Its cores were shared with other work.
A second run at `e90635b`, which also printed the move's progress, moved steadily, finished in 75 s, and showed no bug. At `6e9dff6` it passed unchanged.

At `6e9dff6` the reproduction of `rotate hints` beside a host that lacks the new key gave no verdict. It saw no breach in 40,188 calls, but its checker did not report one of its ten forgeries under the promise that it expected.
It was not run again. The same scenario held in the outside check at that commit, where all 16 forgeries of another scenario's record were caught.

At `34be90c` that reproduction passed. The same three known issues showed, the same four stopped in their set-up, and the snapshot's move again took too long on a crowded machine. At `eefda3c` the four copies passed. That move missed its 90 s once more, while it advanced steadily, and so did `6876a3c` on the same machine; the same bug's test in Go passed.

## The drain

One client writes to each group five times a second. First, whole hosts are drained with SIGTERM. Then voters from all over are killed, on hosts where others stay. Each time the voters move to new addresses, a tenth of them as copies beside their live originals.
A gap of 10 s between an untouched group's writes counts as a stall. **Every run ended with no operator and no lost write.** If three killed voters of a group leave machines on which no other voter stays, a drain does need an operator.

| seed | moved | settled after SIGTERM, SIGKILL | untouched groups | their worst gap | the worst with no fault |
|--:|---|--:|--:|--:|--:|
| 4802 | 300 of 650 | 21 s, 23 s | 3, 6 | 1.4 s, 1.4 s | 0.4 s |
| 4305 | 300 of 650 | 26 s, 31 s | 4, 6 | 2.4 s, 1.9 s | 0.4 s |
| 4203 | 300 of 650 | 22 s, 37 s | 4, 6 | 2.0 s, 1.9 s | 0.4 s |
| 4106, before writes waited for marks | 300 of 650 | 25 s, 31 s | 7, 5 | 1.3 s, 1.4 s | 0.4 s |
| 4104 | 300 of 1,000 | 107 s, 186 s | 28, 35 | **10.8 s, 23.1 s** | 0.5 s |
| 4102 | 300 of 1,000 | 53 s, 60 s | 25, 26 | [under 5 s](#mistakes-of-the-checks), 5.8 s | 0.4 s |
| 4101 | 150 of 500 | 6 s, 8 s | 10, 17 | 1.0 s, 1.0 s | 0.4 s |
| 3409, crowded | 300 of 1,000 | 98 s, 37 s | 22, 36 | **20.0 s, 25.2 s** | **13.0 s** |

**At 1,000 voters there is no verdict.** They take 7 to 9 of the 12 cores before any fault, and a drain then used all of them. A quarter of that went to spreading routes, which grows with the voters that move times the voters in the fleet.
With seed 4104 the check's question to one slot also timed out, and one starved newcomer said for two seconds that its serving group needed recovery.

## How the check differs from the review's

The list of promises did not change, and each is still reported as it is written. These scenarios were added.

| scenarios | what they require |
|---|---|
| Rollbacks over the last writes, in fleets of three and four groups. Three or five disks go back, 0 to 500 ms after an answer. In some, the other groups lose power, or a neighbour is frozen | The group latches and answers nothing. Once the holders answer, it says that it lacks entries. It restarts unaided on its real disks |
| Three groups, of which one stays down | The others save writes, through failovers too, and their rollback is noticed |
| Three groups, under the full load and random kills, pauses and cuts | What the same faults require of two groups |
| One group of two or four stays down | The others write, and one restarts. This is broken |
| Pairs of `Unsubscribe` and `Subscribe`, while leaders are frozen or cut off | The consumer still gets events |
| A thief with a password, and a key of its own, gives six kinds of order and calls 16 HTTP paths | All fail, and nothing changes. `recover`, `restore` and `move` stop at their first signed call |
| Eleven floods, with a password and without | Honest writes succeed, and memory keeps its bound |
| go-redis and rueidis, through failovers and resizes | Their calls fit the one order. Other clients and the named programs run only in the repository's own tests |
| The large drain | [See above](#the-drain) |
| Two groups, of which one is dead, frozen, cut off or slow for up to 12 s. Writes go on, and three to five of the other's disks go back | The group latches, or has lost no answered write |
| One or two voters restart while the only other group is silent | They rejoin unaided |
| Nine repairs of aliases that have passed to sessions of a sound group: with `--all`, after a killed `recover`, with moves both ways, and at feature level 3 | Each live session keeps its alias, and nobody else has it. If the repair asks, the operator names the ended session |
| A shrink to two groups, while one group's marks reach only those that are retired. Its disks then go back | The shrink is refused, or the group latches, or no answered write is lost |
| The hunts, which run apart from the check, in fleets of two to four groups. Marks are lost in one direction while leaders change, copies take slots or disks go back. All groups suffer faults at once. Rollbacks and recovers come during moves and resizes | No answered write is lost without a latch, and the fleet serves again. After a lossy `recover`, the other groups' writes are there, and each alias leads to its one session |

Another reader read the first three, and a further one read the last five. That reader found that they take nothing away from the review's check, and that two were more lenient than they need be. Both are stricter from seed 4602 on.

- The rollbacks in fleets of two, and the shrinks, were marked as losing data on purpose. A lost write failed them, but a false `ErrLost`, an early expiry or a fleet that stayed unhealthy did not.
- In the hunts with lossy recovers, one choice by the operator excused every missing alias of that round. It now excuses only the session that was named.

A second reader checked both, by reading. The first only turns checks on, and the second excuses nothing that was not excused before.
Two limits remain. A shrink that fails for any reason counts as refused, and the repairs of aliases judge only their own twelve aliases, and not the background load.

These parts were changed, and each change was read by someone who had not made it.

| change | why it is as strict |
|---|---|
| The three long faults last 68 s, and not 38. A second scenario cuts a leader off while the client leaves its old socket open | Replies are now kept for 60 s, and a fault must outlast them. The new scenario fails on `6876a3c` |
| Its operator passes `--dead` when `recover` asks for it, and runs `recover --aliases` when told to | It confirms the same plans, and any loss still counts. Beside voters that are only cut off it gives no `--dead`, and must get no plan. A second scenario names them, and reports the fork |
| After the whole fleet is killed, the sound group must serve once the rolled-back one has been started, and not before | The scenarios in which one group stays down keep the old demand |
| Among the faults of disks, five voters that move get SIGTERM, and not SIGKILL | The old fault is a scenario of its own, with the same demands |
| The small drain keeps the process that it saw win, and keys are put in groups as the fleet does it | The demands are the same |
| Another voter's files may stay in place through later replacements, and a `.spare` file need not be set aside | The first must keep their names and bytes. A spare is part of no log, and must still be untouched while the disk is refused |

The readers found it as strict on lost writes and wrong answers, and more lenient in four ways. A group counts as mended even if `recover` needed `--dead`. The two faults that became scenarios of their own run once, and under light load.
The Go client's late repeat has a cut of 38 s, which no longer outlasts the memory of replies. And the large drain has 650 voters, which leaves only a few untouched groups to watch.

One reader found a gap in the new rollbacks. An honest restart also latches while a neighbour is down, so those cases did not show that the rollback had been noticed.
From seed 4310 on, the neighbour returned while the old disks were still in use, and the group then had to say that it lacks entries. That also changed the timing, since the neighbour no longer returned together with the real disks.
From seed 4401 on, each of the three scenarios runs twice: once as it first was, and once with that demand. A second reader found that the first form is whole again.

## The second check

That copy of the check was lost. From seed 4902 on, a tester who had written none of the code made another from the review's, with its 21 scenarios and 36 more, after the description above.
It lacks the large drain, repairs of aliases amid moves or below feature level 4, and rollbacks during a resize. It adds backups, full disks, limits, upgrades and the cases of two bugs that testers had just found.

A second reader found its judge and its bounds as strict as the review's, and the check weaker in these ways:

- Its operator may give `--dead` and run `recover --aliases`, and mends a group whose voters have moved before it asks the Go client to find that group.
- It runs 16 scenarios at once with the data in memory, so each makes fewer calls, and no sync is tested. The added scenarios' load was lowered after seed 4908 had failed.
- The review's two late repeats no longer outlast the memory of replies. Only added scenarios do.
- Its report labels the breaches that look like known issues, and would so label almost any loss in the three scenarios that provoke one. The labels change no verdict.

## The testers

At `b96d5b2` four testers attacked real processes for up to an hour each, with checkers of their own: the core, the clients, the operator's commands, and the list of promises.
They made about 9 million calls under some 2,300 faults, and found twelve bugs. One [lost saved writes after a rollback](../bugs/a-grown-group-saves-unmarked-writes.md), and one [made rtpengine delete saved calls](../bugs/rtpengine-deletes-calls-that-it-could-not-read.md).
A further tester then attacked each fix, and several of those found another bug. Each bug's file says who found it. **No round of testers has yet ended without a find, so more bugs are likely to remain.**

## Seed 9402
All 35 scenarios ran at `cd75f8a4`, five at a time, with their data in memory and 1,955,945 calls. 115 promises held. 4, 20, 34 and 36 broke, in `disks` and `new-addresses`, where killed voters restart at new addresses.
The checker caught all 42 forgeries.

## Seeds 9502 and 9503

A reader who wrote none of the code added promises 149 to 163, and the scenarios `overload`, `reserve`, `large` and `udsf`. Nobody else had changed the check since `8dd3e871`.
With seed 9503 and `-seconds 40`, those four held at `8061fab3`: 195,278 calls, 33,651 shed writes, and 43 of 43 forgeries caught.

With seed 9502, all 39 scenarios ran at `791258ae`, five at a time on eight cores beside the whole CI, with 1,547,746 calls. 70 of 70 forgeries were caught. **It failed:**

| promises | where | cause |
|---|---|---|
| 4, 20, 34, 36 | `disks`, `new-addresses` | the known issue of killed voters that move |
| 1, 2, 11, 149 | `overload` | [a mistake of the new scenario](../changed-tests/a-flood-reads-its-replies-in-step.md) |
| 1, 5, 10, 12 | `disks`, in "the README's case" | Two voters lagged by half a second, the other three were killed, and one came back on a copy of that age. The check forbids service, but after 3 s those three called the roll and served |

In that last case no write was lost, and every answer fitted the order. Promise 23 allows it if the witnesses' records still hold what the disks lack, and we infer that they did, since the logs do not say where entries came from.
So the ban's premise, that only dead voters have the latest writes, is probably older than witnesses. **The check is unchanged, and can fail so again.** It should first write more than a record keeps.
That inference was wrong: [the entries had waited in the laggards' sockets](../changed-tests/frozen-laggards-were-not-behind.md).

## Seeds from 9601

Another reader who wrote none of the product added promises 164 to 174, and the scenarios `laggards` and `pipelines`. All runs had their data in memory. The partial ones had three cores.

| commit | seed | scenarios | result |
|---|---|---|---|
| `791258ae` | 9602 | an experiment with laggards | held, with 38,868 calls |
| `870371d0` | 9603 | `overload`, `laggards`, `pipelines` | held, with 210,545 calls and 45,500 shed writes. 14 of 14 forgeries were caught |
| `870371d0`, broken on purpose | 9605 | `laggards` | failed, as it must. A first try was stopped after three minutes, with the same breaches |
| a draft of `28015531` | 9606 | eight, among them `disks` and `overload` | **failed,** in 699,808 calls: 4, 20, 34 and 36 by the known issue in `disks`, and five promises in `laggards` by [its own mistake](../changed-tests/frozen-laggards-were-not-behind.md#the-replacement-was-wrong-too) |
| `35405b9c` with a draft of the new rule for overload | 9607 to 9609 | `overload` once, and `laggards` three times | held, with 369,277 calls and 64,318 shed writes |
| a draft of `28015531` | 9610 | frozen laggards, 33 times | held, with 190,861 calls |
| `32278a6f` | 9612 | frozen laggards beside a fresher copy, 19 times | held, with 147,264 calls |
| `c6019fc4` | 9620 | **all 41,** six at a time on eleven cores, beside the whole audit | **failed** on 4, 20, 34 and 36. The other 126 held, in 2,411,659 calls. 85 of 85 forgeries were caught |
| `737668c3` | 9621 | **all 41,** likewise | **failed** on the same four. The other 126 held, in 2,322,867 calls. 85 of 85 forgeries were caught |

In both whole runs, all three breaches were the known issue of killed voters that restart at new addresses, in `disks` and `new-addresses`. The group latched until a `recover`, which lost nothing.
