# Latched copies hid a serving quorum from stock clients

**Found by** the drill `majority`, on a crowded machine. Seeds 2 and 3 of its scene "three originals are cut off" showed it again, and seeds 4 and 5 did not.

**How it showed.** Three voters were cut off from the other two, and went on serving. Copies of those three took their names, and latched. go-redis lost its one connection to the leader, and then got `CLUSTERDOWN` for the whole 90 s.

**Cause.** All five names led to the latched side, whose map had only those names. A client escaped only if its connection to an original survived.
Witnesses merely made it likelier: they shared the hosts that were cut off, so a call could wait for their election, and time out.

**Fix.** A process that is latched because silent voters could be a quorum lists their bound addresses as further replicas. The client asks one for the map, and gets the leader's address. Both seeds then passed.

**Cost.** If those voters are dead, a client's reload may wait for a silent address. That lasts only while their group is latched.

**The rest.** At first a client that is given no followers, as above 20 groups, was not given these either. Now every client is (`TestVotersThatMayServeUnseenAreListedEvenWithoutFollowers`). That was not run on a real fleet of that size.

**Test.** `TestAStockClientFindsAQuorumWhoseNamesHavePassedToLatchedCopies`.
