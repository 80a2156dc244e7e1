# A late founding forgot epochs, and a hash slot got two owners

**Found by** seed 200027632 of `TestRandomMoves`, just before `ad449005`. The referee saw only a group that called a true order a conflict.

**How it showed.** A resize plans to found a retired group, and is held up. Others grow the fleet, and shrink it again. The old step then founds the group, with the epochs of its plan.
A script went one step further, and delivered the grow's parcel again. The group installed it, and those hash slots had two owners.

**Cause.** A founder compared an order's holdings only with a whole set of open records. A retired group has none.

**Fix.** Without such records it refuses an order whose bar is below that of the latest closed record. A fresh plan has the greatest bar of all records, so it is never refused.

**Not chosen.** Comparing epochs. After a lossy recovery of other groups a fresh plan may rightly have lower ones, and would be refused for ever.

**What remains.** A grow sets its bar only after its foundings, so an earlier plan has a lower one. By reading, a census whose reads straddled both could still pass, if the group was then retired while down and never got the shrink's bar.
That [was shown, and is fixed](a-held-up-grow-founded-a-group-that-was-retired-since.md): an order names the latest closed record that its census saw, whatever the bars are.

**Test.** `TestAFoundingThatWasPlannedBeforeAGrowAndAShrinkRevivesNoParcel`, with a mutant.
