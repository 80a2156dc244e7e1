# An interrupted recover lost the sessions that it was moving again

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Between the stages of `recover --all`, the command was stopped, or a voter of the target restarted. The next plan started the hash slots empty, and the source dropped the only copy of 96 sessions.

**Cause.** Only a plan for both groups left the hash slots out of the target. The source had given nothing up, so it had set nothing aside.

**Fix.** [A target's own plan](recoveries-one-by-one-lost-a-moves-sessions.md) takes any parcel that is frozen for it, and waits for a latched source that has one. A source that makes a move again sets its log aside.

**Cost.** That copy's room on the founder's disk.

**Test.** `TestRecoveriesOneByOneMakeAMoveAgain`, `TestATargetsRecoveryWaitsForALatchedSourceThatHasItsParcel`.
