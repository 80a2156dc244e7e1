# Eras that had both served met in silence

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** After a `recover` whose `--dead` was wrong, two eras confirmed writes. When the network healed, the earlier one's voters joined the later, its writes were gone, and `status` passed.

**Cause.** An operator's founding writes off all earlier eras, so no entry of theirs counted as a fork, even one that was saved afterwards.

**Fix.** A voter that hears of such a founding asks for a quorum and a receipt once more. If it gets them, its era was never fenced: both eras latch, and only a later `recover` settles that fork. The later era's leader waits five seconds before it deletes a record that is still in use, so that the earlier one can find out.

**Cost.** A voter that has been written off leaves up to a few seconds later. An earlier era that has stopped before they meet causes no latch, and its logs are only set aside.

**Test.** `TestErasThatBothServeLatchWhenTheyMeetAndKeepTheirFiles`.
