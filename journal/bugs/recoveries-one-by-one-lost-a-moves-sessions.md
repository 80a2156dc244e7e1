# Recoveries one by one lost a move's sessions

**Found by** the author of [the first fix](a-recover-deletes-sessions-that-every-restored-disk-has.md) (a model), in the simulator.

**How it showed.** Both groups of a move went back to before it. Recovered one by one, the source deleted the hash slot and the target started it empty.

**Cause.** Only one plan for both made the move again. It alone knew that the target had not confirmed the new parcel, since that had stopped before the source was founded.

**Fix.** The halves no longer depend on each other. A source freezes such hash slots again whenever their target does not serve. A target goes without any that a serving source has frozen.
For that, `recover` takes the target's records, and then has the source log that only a later era's confirmation counts. A target's plan is refused while a latched source has the sessions.
This replaces the evidence that the target's voters had stopped, so `fenced` fleets are covered too. Stages follow the moves, so a group may be both source and target.

**Cost.** A source that is recovered beside a silent target keeps the parcel in memory until that returns. A target's plan reads the logs of its latched sources.

**What remains.** A hash slot that had moved twice was still lost, until [a later fix](a-rollback-across-two-moves-lost-sessions.md). Freezing the oldest copy for the last owner was designed, and dropped: the group in between may come later with a newer copy, both would send one epoch, and a parcel does not say how old its contents are.
If two groups have each other's hash slots, one direction is lost. So are the sessions of a source that is down while its target is recovered, of which the plan warns.

**Test.** `TestRecoveriesOneByOneMakeAMoveAgain`, `TestAGroupThatIsBothSourceAndTargetMakesBothMovesAgain`, `TestAConfirmationFromBeforeATargetsRecoveryDropsNoParcel`, and `TestRecoverChangesNoOwnerThoughBothGroupsOfAMoveAreRolledBack` on real processes.
