# `init` gave many witnesses the same preferred leader's host

**Found by** [a run on 31 machines](../whole-carrier.md).

**How it showed.** Four witnesses on five hosts were no lighter than two: one machine still sent 111 MB a second. Twenty witnesses on 30 hosts would have been led from six.

**Cause.** The placement evened out each host's voters, but did not count leaders. A witness's leader sends four copies of all that its groups write, and a follower almost nothing.

**Fix.** Among hosts that keep a pair equally far apart, the one that leads fewest witnesses leads the next. Existing fleets keep their rows.

**Cost.** None that we know of.

**Test.** `TestNoHostLeadsTwoWitnessesIfThereAreEnough`.
