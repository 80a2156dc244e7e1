# `site lose` gave up on a witness of six that had three slots left

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** In three zones, one zone and one more host of the witnesses went dark. The `site lose` that `status` named started no stand-in, `recover` refused for want of processes, and the fleet stayed down.

**Cause.** The command asked for a quorum of slots, which is four of six.

**Fix.** Three slots are enough for stand-ins in a witness of either shape. The command then names `recover --all`, which restarts the witness and the groups.

**Cost.** That recovery deletes the witness's records, so clients are told of a possible loss. The tester's run lost no write.

**Test.** `TestAWitnessOfSixWithThreeSlotsLeftGetsStandIns`.
