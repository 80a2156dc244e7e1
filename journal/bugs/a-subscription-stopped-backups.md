# A subscription or a fenced owner stopped backups

**Found by** [a review of searches and events](../runs/searches-and-events.md), on real processes.

**How it showed.** After the Go client's `SubscribeEvents`, `backup` failed with "it holds a reply that does not belong to group 0". It would until the reply was forgotten, 225 s later by default. `FenceOwner` and `Subscribe` leave such replies too, and `939c3e24` has the latter.

**Cause.** A reply takes the hash slot of its op's key, which here is a consumer's or an owner's name, in every group. An export left out the replies of hash slots that its group does not serve. But a store that has never heard of a move believes that it serves them all.

**Fix.** The voter tells the export its group, and how many the fleet began with. The other way, to give such replies their anchor's hash slot, would change what a log means.

**Test.** `TestAWriteThatEveryGroupRemembersStopsNoBackup`.
