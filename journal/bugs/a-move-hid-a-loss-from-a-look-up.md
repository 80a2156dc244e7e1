# A move hid a loss from a look-up

**Found by** an independent tester of the Go client (a model).

**How it showed.** A session moved to a group that then lost its disks. Its writer's `Lookup` gave `ErrNotFound`.

**Cause.** The client chose the groups to ask by its old map. The source had just answered, and the target seemed to have none of its writes.

**Fix.** It first compares its anchors with those of the alias's group. A group counts as heard only once it has been probed under its present anchor.

**Cost.** At most once a second, a look-up that finds nothing, or a search by lookup, takes one more round trip.

**Test.** `client.TestALookupReportsTheLossOfASessionThatHadMoved`.
