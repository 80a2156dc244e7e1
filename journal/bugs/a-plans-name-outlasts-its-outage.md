# A plan's name outlasts its outage

**Found by** an independent tester (a model). It is still open.

**How it shows.** Two zones are cut apart, and `site lose` shows a plan. The link is mended, and the fleet serves. In the next outage the old `--confirm` gives the zone up with no plan shown. The terms are the same, or the name would differ, so nothing is lost.

**Cause.** `Layout.occasion` hashes the files' revision and the last start of a process, and a cut changes neither.

**What was considered.** The name could include the stopped groups' terms or applied indexes. By reading, those can move within one outage: the first zone has a majority of each group, so it goes on electing and committing, and a voter may give up its incarnation.
An honest confirmation could then fail again and again while the fleet is down, which is worse. Nothing was built. A fix needs a value that moves only while both zones take part, such as the base of a record at the remaining zone's witness voters, which their status does not show.

**Test.** A script of `TestOpenBugOfEachScript`.
