# An interrupted change of users or keys reported success

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `user remove` and `rotate` got SIGTERM just after signing, and exited 0 with the change on no host.

**Cause.** Hosts that were missed because of the interruption were taken for hosts that were down.

**Fix.** Every command that sends the fleet's files fails if it was interrupted before all hosts had them, and names `muster apply`.

**Cost.** None.

**Test.** `TestAnInterruptedChangeThatHasMissedHostsFails`.
