# A move's source that went back by a moment served beside its target

**Found by** the model of moves.

**How it showed.** The model of moves found it. A source froze some hash slots and sent their parcel, and the target began to serve them. The source's disks then went back to before the freeze, of which no holder had a mark yet. Both groups served.

**Cause.** Only the dropping of a parcel waited for a mark of the freeze. Its sending did not.

**Fix.** The source sends nothing until that mark is stored. A source that goes back past it then latches, and one that goes back sooner has told the target nothing.

**Cost.** Hash slots stay frozen for one more round trip and a holder's sync. If the source's holders store no marks, they stay frozen until they do, where the target used to serve them. `muster status` gives the reason.
A fleet that is restored whole, with its holders, is [still not noticed](rollback-that-no-mark-shows.md).

**Test.** `TestASourceThatGoesBackUnnoticedHasNotSentItsParcel`.

**A second reader** noted that a move could begin though its parcel could not be sent. [It now refuses](commands-begin-though-no-mark-is-stored.md).

**Since then** witnesses have replaced marks, and the test is `TestAParcelWaitsUntilBothRecordsHaveItsFreeze`.
