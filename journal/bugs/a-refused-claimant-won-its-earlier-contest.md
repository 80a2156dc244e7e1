# A refused claimant won its earlier contest

**Found by** seed 920000218 of `TestRandomWithWitnesses`.

**How it showed.** A process claimed an absent slot on storage that could be rebuilt. While the leader waited out the incumbent's silence, another process stored a refusal in the same directory, so the next claim was refused for good. The leader then admitted the process all the same. It was rebuilt from a snapshot, so nothing was lost, but storage that had been refused took a slot with no operator.

**Cause.** A refusal does not end the contest of an earlier claim. A claimant already declined such an admission, but only under `superseded_storage = "rebuild"`.

**Fix.** It does so under either setting, if its storage is superseded and has been refused. The leader then gives the handoff up.

**What failed.** The first fix had the leader end a contest when it refused the claimant. That leaves out a claim that arrives late, and it kept two tests of just that case from reaching their admission.

**Cost.** A claimant reads its manifests once more before it is rebuilt.

**Test.** `TestARefusalEndsTheClaimThatItsProcessMadeEarlier`.
