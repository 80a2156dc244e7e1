# An heir's empty home was a third unsound slot

**Found by** an independent tester (a model).

**How it showed.** An heir held a witness's slot, whose home had come back on a new disk. After a power cut, two of the witness's disks and the data disks were restored, and the heir's host was late.
The empty home stood for the slot, and the fleet served old data, though only two voters had lost any.

**Cause.** Only a process at an heir's address kept out of roll calls. The same goes wrong whenever a slot has two places, and with `superseded_storage = "rebuild"` for old files in either.

**Fix.** A process without the slot's seal does not stand for a voter that the best log has at another address, while `fleet.toml` has that address in service. A witness of six restarts without that slot, and one of five latches.
Each respondent says which addresses its own file has in service. At first the coordinator's file decided, but a restored host's may be from before the heir was named.

**Cost.** A witness of five whose heir's host stays dark now needs `site lose` for that host, where it used to restart on the empty home.

**Tests.** `TestAnEmptyPlaceDoesNotStandForAVoterThatIsInAnother`, `TestRandomWithSlotsInTwoPlaces` and `TestAnOperatorMayGiveUpTheSlotsOtherPlace`. In `spec/rollcall.pml` this is the case of a third unsound slot.
