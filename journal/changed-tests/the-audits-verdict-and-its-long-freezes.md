# The audit's verdict, and its long freezes

[The audit's verdict](../bugs/the-audit-passes-after-lost-writes.md) is stricter in every way, and it has new faults. Replies are now kept for 60 s under its window of 30 s.
Four of its faults froze a process for 35 or 38 s so that IDs would be forgotten, which would no longer have tested anything. They now last 68 s.

Someone who wrote none of it read `e23267d` and `814b235`, and ran the result. **It is at least as strict.** Within the limits nothing is excused, and no excuse covers a rule that already bound the fleets beyond them.
A lost write or a second ready process fails the run unless a `recover` or a known issue accounts for it, the last line names those issues, and the new faults run in every whole audit.
One gap is mended. If a crowded machine let the copy of an answering voter win, that demand was never made, and other faults still reached its rule. It is now a rule of its own, which a run must reach. Another reader checked that change, and found it stricter: the condition is the same, and every fleet that owed the old rule now owes both.
Three limits remain:

- An excuse covers a whole short run beyond the limits, so it would also hide a loss in the other group, or from before the fault.
- The last line names no known issue that is only an outage. The audit lets an operator help three killed voters that move, and lets a restart wait for its holders.
- The `recover` beside three live voters lost writes in the run that was read, but no probe saw two processes ready. So that fault does not show that the audit would see a fork. The outside check [does see it](../runs/promises.md).

`TestDeadHostIsOneProblem` and `TestChecks` expect the new check `marks` among those that pass. A second reader checked that nothing else in them changed.
