# A founder that reached no witness was chosen again and again

**Found by** an independent tester of the core (a model). [The first fix](one-broken-link-to-a-witness-keeps-a-group-down.md) covered only a link to the witness's leader.

**How it showed.** Five voters restarted, and one reached no voter of a witness. Every roll call failed for as long as that lasted.

**Cause.** The founder is the holder of the best log, and of equals the lowest slot. Nothing remembered that it had failed.

**Fix.** Each process counts the times that it was chosen in vain, whatever the reason, until the group has a leader. Of equal logs, the one with the fewest failures founds. One that alone has the best log is left out of the ballot, if the other answers raise no doubt. That is as safe as losing its answer.

**Cost.** One optional field in an answer. Each such process still wastes one roll call, and each of those doubles the next one's timeout.

**Test.** `TestAFounderThatReachesNoWitnessIsNotChosenForEver`.
