# A move between leaders that cannot meet

`TestAMoveEndsThoughItsTwoLeadersCannotReachEachOther` cut the path between the two leaders' hosts. The source's host also has a follower of the target, which so lost its leader. On a busy machine that follower noticed before the command looked, and `move` rightly refused a degraded target.

The test now cuts only the port to which the parcel goes. Its demands are the same, and it still fails without the relay. It passed 20 times on a busy machine.

A second reader (a model) confirmed that the test had been wrong, and is as strict about the relay. No test now cuts the whole path after the freeze.
