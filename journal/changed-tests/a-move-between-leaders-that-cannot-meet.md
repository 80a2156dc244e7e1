# A move between leaders that cannot meet

`TestAMoveEndsThoughItsTwoLeadersCannotReachEachOther` cut the path between the two leaders' hosts. The source's host also has a follower of the target, which so lost its leader. On a busy machine that follower noticed before the command looked, and `move` rightly refused a degraded target.

The test now cuts only the port to which the parcel goes. Its demands are the same, and it still fails without the relay.
