# A witness of six refused its founder's own disk

**Found by** an independent tester (a model).

**How it showed.** The power failed again just after a witness's founder had stored its new era, and before any other had. The other five restarted without it. The founder was then refused on its own disk until `muster replace`, and a third cut with one more dark host stopped the group.

**Cause.** A witness's voter took all that it had applied to be kept for good. But a founding is applied before a quorum has it. So the founder deleted its older seal, which is the one that the next era kept for its absent slot.

**Fix.** A founding alone does not count as kept, so the older files stay until the era has committed something.
A promiser that began on an empty disk has no older seal. So a witness's claimant also says where it was sealed, as a data voter does, and a leader rebuilds a disk that only a bypassed era knew.

**Cost.** The older files stay for one election longer.

**Test.** `TestAWitnessesFounderThatAloneHasItsEraRejoinsOnItsOwnDisk`.
