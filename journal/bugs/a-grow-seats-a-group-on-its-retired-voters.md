# A grow seated a group on its retired voters

**Found by** an independent tester of resizes (a model).

**How it showed.** A shrink said that the retired voters hold no sessions. They were still running when a grow placed that group on five other hosts. The grow seated the old five, and deleting their directories lost 8 of 20 keys.

**Cause.** The grow signed whichever processes a survey chose, and a survey prefers those with logs.

**Fix.** A grow founds a group only on processes at the addresses of `fleet.toml`. It names any other that the survey chose, and waits until that has stopped.

**Cost.** Such a grow waits for the operator. So does one whose new voters were given other addresses with `serve --host` or `--port`.

**Test.** `TestAGrowSeatsNoRetiredVoterThatStillRunsElsewhere`.
