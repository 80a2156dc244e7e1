# With the audit of plans

Each asserted a rule that [lost copies](../bugs/a-plan-gave-up-copies-that-it-did-not-name.md).

- `TestAmongLatchedLogsALaterEpochWinsWithoutProof` became `TestAmongLatchedLogsALaterEpochWinsOnlyWithProof`. It has the same faults, and now demands that the plan shows the fork.
- `TestTheOperatorChoosesBetweenASavedLogAndASourceThatWasRecoveredOnLessAndHasLatchedAgain` and `TestALogThatWasRestoredAndOneFromBeforeThatHaveForked` give a group a file of its own that has forked from its disks. The plan now names that file's other hash slots. The tests allow just that, and still demand that nothing else is given up.
- `TestTwoSourcesThatSendOneEpochLeaveOneOwnerAndNoParcel` demanded the session's old version. The session is now salvaged, so it demands that the session exists.
- `TestTheCommandsThatAForkOffersKeepTheChosenCopy` confirmed a plan that said "Not used" of a further log. It now demands that this plan is refused.
