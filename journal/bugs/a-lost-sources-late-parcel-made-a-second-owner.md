# A lost source's late parcel made a second owner

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** A move was frozen, and its source's leader paused. The source lost its other disks and both records, and was recovered with the hash slot. The old leader woke and sent its parcel, and writes that were saved after the recover read as before the move.

**Cause.** The courier trusted a receipt of any age, and nothing that was left showed the move.

**Fix.** A move is first announced to its target, by a batch with no pieces. A target treats the first batch that it hears in that way, whatever it holds. Each batch with pieces waits for a new receipt of the source's. So the target knew of the move before the source was lost. A recover that lacks a record asks every serving group, and freezes what they await. `spec/parcel.pml` checks the rule.

**Cost.** One more batch for each move, and one read's round for each batch.

**What else was tried.** The review proposed that the target settle the announcement in its records. That needs a new form of holdings. It [has since replaced the asking](a-late-parcel-reached-a-target-that-nobody-had-asked.md).

**Test.** `TestALostSourcesLateParcelMakesNoSecondOwner`, `TestASourceThatGetsNoReceiptSendsNoParcel`.

The tester's script passes once its `recover` is given `--dead g0`, which that plan [now needs](a-recover-in-mid-upgrade-forked-a-group.md).
