# `site lose` filled a surviving host's disk

**Found by** an independent tester of the documents (a model).

**How it showed.** A group of 40 MB got a stand-in on a disk of 30 MB. It filled that disk again and again, also after the command had given up.

**Cause.** `rebalance` checked for room, and the commands for sites did not. None looked at memory.

**Fix.** Before seating a process that stands by, they all check its disk, and its machine's free memory. They stop at a host that lacks either.

**Cost.** One more look for each stand-in. A cgroup's limit on memory is not seen, and the traffic is bounded only by sending each host one group at a time.

**Test.** `TestNoStandInIsSeatedOnAHostThatLacksRoom`.
