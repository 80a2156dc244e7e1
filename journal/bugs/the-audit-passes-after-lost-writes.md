# The audit said "Every promise held" after it had seen writes lost

**Found by** the outside review of `6876a3c`.

**How it showed.** A review ran `tools/audit` on `6876a3c`. One fleet broke "a saved write survives" 899 times with no `recover`, and another had two ready processes for one slot. The audit exited with 0.

**Cause.** Its verdict was too kind in five ways.

- In the fleets that go beyond the limits, only a few rules were binding.
- A rule that no fault had reached passed, and so did a rotation of keys that was refused every time.
- Every refused login of the Go client counted as a call that had not been sent.
- It never required that a copy of a voter that answers is refused, and its bans did not cover answers that came through the Go client.
- It steered around losses. It waited three seconds before each rollback, and its cuts were shorter than the window of IDs or spared the plain clients.

**Fix.** Every rule binds in every fleet. Only two things account for a breach (`tools/audit/verdict.go`):

- A confirmed `recover` accounts for lost writes, if the group has served nothing since it lost its disks.
- A fault that provokes one of the README's known issues on purpose accounts for the rules that this issue can break. The last line names each one that was seen.

Each fleet has rules that it must reach, and faults that it suffers however short the run is. Each rotation must succeed once the faults have ended, and a refused login is a breach.
New faults clone a voter that answers, roll disks back by a moment, and hold an attempt back until its ID may have been forgotten.

At first one group's `recover` accounted for the losses of the whole fleet, and with seed 4301 that kept a known issue out of the last line. Each breach now names the groups whose data it is about, and only what befell one of those accounts for it.
The audit also gave every `recover` the flag `--allow-wrong-aliases`, so it would not have seen a needless refusal. It now adds that flag only when asked, and being asked is a breach once the group has been upgraded.

On `6876a3c`, with seed 502, the audit now fails. It reports two writes that were applied twice, old data served while the holders of marks were paused, and two eras behind a rejecting firewall.

**Cost.** The spliced fleet runs for up to three minutes longer.

**Left.** The Go client does not say which voter answered it, so a ban applies to its calls only if it covers the whole group. Its answers are still checked for linearizability.
Within a recovered group, the `recover` accounts for any lost write of that short run, even one that was saved after it.

**Tests.** `audit.TestTheVerdictExcusesOnlyARecoverOrAKnownIssue`, `audit.TestALossIsExcusedOnlyInTheGroupThatWasRecoveredOrMetAKnownIssue`, `audit.TestRecoverIsAllowedWrongAliasesOnlyIfItAsksBesideAnOldVoter` and `audit.TestTheCheckerCatchesDoctoredHistories`. Since the audit was [merged into another checker](../one-outside-checker.md), `TestALossExcusesOnlyWhatItsPlanListed` and `TestTheJudgeCatchesDoctoredHistories` stand for those.
