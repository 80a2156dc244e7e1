# Replacing a slow leader, by measurement
<!-- topic: failovers and restarts -->

One machine with 20 ms of delay took the whole fleet's p99 to 60 ms for as long as it lasted, because the groups that it led never left it. Such a leader is not [silent](fast-failover.md), so no election is held. The aim was to leave it within ten seconds.

A leader knows that its rounds are slow, but not whose fault that is, since followers never speak to each other. Two ways to find out were considered,
and only the second was built.

- *Hand over and see.* Where every machine is slow, as between distant zones or in an overload, leadership would go round all five.
- **Measure.** For one second all five ping each other, and the leader estimates what a round would cost under each. It needs [a margin](leader-margin.md).

**One comparison was not enough.** On a starved machine any process can have one bad second, and two tests of real processes failed because their leader
handed over. A leader must now lose twice in a row, which adds about 1.3 s. The runs on several machines predate that.

The plan was to record a slow leader in the log. It is kept in the other members' memory instead. A new kind of roster change could not have been
applied by the previous build, and the record is not needed for long: leadership never returns to a voter without the same measurement, so forgetting costs a second of pings.

[The runs on several machines](runs/scale-plain-load.md) have the figures for slow machines.
