# The clients stop for a slow disk in any group

At the end of a run the simulator stops its clients for a group with a slow disk. In a fleet [that worked only for the first group](../bugs/the-referee-keeps-a-slow-disk-under-load.md), and now works for each. The limits are unchanged.

A second reader finds it **less strict about load:** the clients now stop in more runs, and stay stopped while the later groups settle. So no run requires a voter with a slow disk to catch up under load, as was already so for a single group.
That reader replayed the seed. Its voter needed almost 3 s for a sync, and two syncs for each of the simulator's tiny files of replies, so its checkpoint could not keep up. Switching off [the new rule for checkpoints](../bugs/large-spares-fill-the-disk.md) when the faults ended did not help it.

**The change is kept, and narrowed.** The rule is older than this fix: `6876a3c` already stopped the clients of a single group, and of a fleet's first, after 20 s. It called the same function for the other groups, to no effect.
Nothing can make a disk catch up with a load that is faster than it, and the other four voters served throughout that seed. So the rule stays, for each group alike.
But the clients need not stay stopped. If they were stopped for a later group, they now go on as soon as that has five ready voters, so the remaining groups and the moves settle under load, as they did before. The scenario requires both halves.

A second reader of the narrowing finds it **less strict than at `b96d5b2` in one way only:** a later group with a slow disk, if it has not recovered within 20 s, finishes without load. The first group always had that rule. That reader found no document for operators that grants it.
The time limits are unchanged, and everything after that group is again judged under load.
