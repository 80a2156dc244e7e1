# A held-up grow founded a group that had been retired since

**Found by** an independent tester of resizes (a model), at `85a9e87a`.

**How it showed.** A grow was suspended before its founding. Another operator formed the group, moved a hash slot there and back, and shrank the fleet. The grow woke and founded the group with its old epochs, so a resent parcel was installed, and the hash slot had two owners.

**Cause.** The founder compared the order's bar with the closed record's. A shrink gives no bar to a group that is already empty, so both were zero.

**Fix.** Every order with hash slots names the latest closed record that its census saw, and a founder that reads a later one refuses. The field is outside the signature, which older voters and witnesses must still verify. It can only cause a refusal.

**What else was tried.** The review proposed to carry the witnesses' tickets, but a census has none for a group without records.

**Test.** `TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenRetiredWithNoBar`.
