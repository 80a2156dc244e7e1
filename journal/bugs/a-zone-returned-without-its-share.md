# A zone that returned without one host left the other able to save writes alone

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** One of two zones was lost, and returned without one host, by the documented steps. `site return` said "Done". The other zone then confirmed 20 writes of 20 during a cut, and all were lost with it. It showed for a data host of the first zone, and for a host of a five-slot witness in the second.

**Cause.** That host's stand-in stayed in the other zone, which so had a majority of both the group and its witness. `site status` went by the homes, and `placement` gave no verdict while any site was lost.

**Fix.** `site return` gives each such slot to a new stand-in in its home's zone, and does so in three zones too if the old one makes a majority. It then checks [the table of places](../placement-table.md), and leaves the zone marked as lost if writes would still be at risk. `placement` now judges a fleet that has lost only hosts.

**Cost.** Each of those slots is rebuilt once more. Until it has changed hands, its old stand-in would not be restarted, so it is done last, when the group's other voters serve. A zone with no host for its share cannot return.

**Test.** `TestAZoneThatReturnsWithoutAHostGetsThatHostsStandIns`, `TestNoZoneReturnsWhileTheOtherCanSaveWritesAlone` and `TestPlacementGoesByWhereTheVotersRunThoughAHostIsLost`.
