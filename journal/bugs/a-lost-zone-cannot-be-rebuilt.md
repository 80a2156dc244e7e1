# A lost zone could not be rebuilt with new hosts

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** New hosts were added to a zone that was marked lost. `host remove --gone` said "add a host first", and `site return` waited for the dead ones.

**Cause.** The mark is on the zone's name, and so covered the new hosts too.

**Fix.** If a removal finds no room elsewhere, it moves the mark from the zone to those of its hosts that have voters, and uses the idle ones.

**Not chosen.** Marking hosts from the start, or in `host add`. `site return` could then not tell a zone's hosts from one that is lost in its own right.

**Cost.** An idle host that died with the zone is tried too, unless it is named as gone. The command then says so.

**Test.** `TestAZoneThatIsGoneForGoodIsRebuiltWithNewHosts`.
