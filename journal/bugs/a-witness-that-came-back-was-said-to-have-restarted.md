# A witness that came back was said to have restarted

**Found by** [a tester of take-overs](../runs/a-tester-of-heirs-and-take-overs.md).

**How it showed.** A cut healed while `site lose` was restarting a witness, and its old era led again first. The command said "has restarted with no records" of a witness that had kept them.

**Cause.** A recovery is done once its group serves, for whatever reason, and the command then printed what it had planned. `recover --witness` did the same.

**Fix.** A recovery remembers the era of its first order. If the group serves and no operator has founded an era since that, both commands say that it came back by itself.

**Cost.** None.

**Test.** `TestAWitnessWhoseOldEraLeadsAgainIsNotSaidToHaveRestarted`.
