# Every change of the fleet's files sealed the packets of the witnesses' hosts again

**Found by** running the unit tests with witnesses as the default.

**How it showed.** After a change of users, a host refused a bundle that came without packets, though its own should not have changed.

**Cause.** A host's packet listed an empty route key for each of its witnesses, which have no routes. So it never equalled the last one.

**Fix.** The packet leaves that out, at no cost.

**Test.** `TestAChangeOfUsersLeavesAHostsPacketsAloneAndTheHostStillPassesThemOn`.
