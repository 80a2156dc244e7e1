# Three simulated checks are stricter again

| test | what had been eased | now |
|---|---|---|
| `TestALargeVoterThatMissedTheRollCallIsSentOnlyEntries` | [It steered round a recent snapshot](entries-can-be-sent-only-if-a-log-has-them.md) | It kills the voters at once again. It excuses only an absent voter that needs entries which one of the three others has dropped |
| `TestALargeRestartCopiesNothing` | [One lagging disk excused all five](a-large-restart-just-after-a-checkpoint.md) | It excuses only that disk |
| `TestNoTargetGivesUpAHashSlotThatItsSourceHasNotFrozenAgain` | [It no longer called the command's check](recoveries-one-by-one-lose-less.md) | It is unchanged. `TestATargetIsRecoveredOnlyOnceItsSourceSaysThatItKeepsTheParcel` gives the command each answer, and none |

The first two pass 150 seeds. Their remaining excuse stays, since entries that a checkpoint has dropped cannot be sent, and a snapshot costs only time.

[The two tests of an upgrade](each-hash-slot-of-a-command-has-its-own-turn.md) check the count of undated IDs again, now that the product has it back.

A second reader (a model) found all of these stricter than they had become. The first two remain **weaker** than at `85a9e87a`, where they excused no disk.
