# A plan's name outlasts its outage

**Found by** an independent tester (a model).

**How it shows.** Two zones are cut apart, and `site lose` shows a plan. The link is mended, and the fleet serves. In the next outage the old `--confirm` gives the zone up with no plan shown. The terms are the same, or the name would differ, so nothing is lost.

**Cause.** `Layout.occasion` hashes the files' revision and the last start of a process, and a cut changes neither.

**What was considered.** The name could include the stopped groups' terms or applied indexes. By reading, those can move within one outage: the first zone has a majority of each group, so it goes on electing and committing, and a voter may give up its incarnation.
An honest confirmation could then fail again and again while the fleet is down, which is worse. The value must move only while both zones take part.

**Fix.** Each zone lacks a quorum of something: the first of the witnesses, and the second of the groups. What its voters have applied of those stands still in an outage, and grows once the other zone is back, if only by an election or a receipt.
The name now includes that. It is a count over each process's life, and not its applied index, which a voter no longer shows once it has given its incarnation up.

**Cost.** One more counter, and one more field in a status. A voter of release 7 shows none, so its names are as they were.

**Test.** `TestAPlansNameEndsOnceTheZoneHasBeenBack`.
