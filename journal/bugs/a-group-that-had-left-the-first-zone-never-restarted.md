# A group that had left the first zone does not restart by itself (open)

**Found by** an independent tester (a model), at `8efbca6e`.

**How it showed.** With `second_site = "async"`, the first zone's three data hosts and one of its witness hosts died in turn, and each got `site lose`. The group served from the second zone. Its five voters then restarted together, and waited for the first zone for good. `site lose` did not help, and `recover --group` only until the next restart.

**Cause.** A coordinator whose file names no first zone [needs two of each witness's voters there](a-leader-that-missed-a-return-saved-writes-in-one-zone.md#the-same-mistake-in-seating-and-in-roll-calls), since that file may be old. But the latest file names none either, once all of the group's hosts there are marked lost.

**The fix that was undone** ([patch](../patches/one-witness-voter-for-a-group-in-the-second-zone.diff)). It asked for only one if its file put every seat of the best roster in the second zone. The argument was that such a coordinator decides as it would with the latest file. The tester's script passed.

A second tester (a model) then got **old data from one restored disk**, in 4 runs of 4:
1. The group left the first zone, as above. The second zone then went dark, and was given up by `recover --all --dead`. The first confirmed a new value.
2. The first zone had a power cut. One witness's host there was restored, and booted first, along with the second zone.
3. The second zone served the old value, and confirmed writes.

The argument's "latest file" was only the last that the second zone had got. The first zone has two disks for such a record, and one is no majority of them. Without the fix, three runs of three held. Old data is worse than a wait, so both voters are needed again.

**Not chosen.** Believing any file that names two zones and marks those hosts lost. After their return, one restored data disk and one of each witness's would revive a zone that was given up.

**Test.** `sim.TestOpenBugAGroupThatHasLeftTheFirstZoneNeedsBothWitnessVotersThere`. The simulator's zones go by slots, so it only gives the voters such a file.
