# A recover brought back a session whose address had passed to another pool

**Found by** an independent tester (a model), on real processes.

**How it showed.** A session of pool A ended, A was deleted, and pool B over the same range passed [the check for strays](one-address-goes-to-two-sessions.md). The session's group was then rolled back and recovered.
The session returned, and B's next take gave its address to a second one.

**Cause.** Only `POOL.CREATE` looked for strays. The repair of aliases reserved the address again under A, and saw no contest, since B's alias for it is another. A `restore` did the same.

**Fix.** One rule, in `session/successors.go`: a session that may have come back loses an address that its own pool no longer has, and another does. The command names it.
From feature level 8 the repair gives the session B's alias in the same write, if no other session has that. For this a closed group lets a repair add an alias.

| command | spares the session if |
|---|---|
| the repair, which also follows a salvage | its group has lost nothing, or the alias is still reserved in a group that has lost nothing |
| `restore` | it was cut no earlier than the other pool, in a group that awaited no repair |

The repair decides before it reserves, so it can still be stopped and repeated. No pool of addresses can be created while a group is closed, so its list of pools gains none meanwhile.

| option | why not |
|---|---|
| the store refuses a repair's stray that has no reservation | it misses the case in which the pool's group has gone back too, and it takes addresses that no other pool wants |
| make a contest of two sessions with one address | the second may come after the repair, as it did here |
| only take the alias away | this was built first, and the tester's script still failed: the session's value names the address, and B gave that out. It remains for an address that B has given already, a prefix of another length, and a `restore` |
| let the session keep A's alias beside B's | it would keep it even if it then lost B's in a contest |

**Cost.** A repair that meets a pool's address scans each group once more, for the pools. `POOL.INFO` gives a repair the definition as a third element. A restore reads a part twice if that has strays.
If two pools overlapped on purpose and one was deleted, a live session of that one can lose its alias where the table does not spare it.

**Tests.** `TestARepairTakesFromAReturnedSessionAnAddressThatHasPassedToAnotherPool` in `cmd/muster`, and `backup.TestARestoreTakesAnAddressThatHasPassedToAPoolWhichWasCutLater`.

## The successor has lost the address too

A second tester (a model) let B give the address out, and then narrowed B. No present pool had the address, so both sessions kept it.
The repair now asks every group for that one address with `POOL.STRAYS`, and takes the alias if another pool still reserves it. That costs a read in each group, for each stray in doubt that has no successor. The repair's test has this case too, and a stray that nobody else has.

## What is left

A `restore` does not make that check. There it takes two changes of pools between the cuts of one backup, or a backup of a fleet that awaited its repair. The repair misses it too if the loss took the other session's reservation, and spared the session.

If A's own group goes back to before the `DEL`, A returns too, and its addresses are no strays. The fleet is then in just the state of one whose program created A and B side by side, as it may for two private networks.
There, taking the aliases would harm live sessions, and asking would hold up every recovery. So no rule that uses today's state can mend it.
B's record would have to say that no other pool overlapped it when it was created. That needs an index of the pools in each group, a new answer from each at every creation, and a new form of record. It was not built.
If B's creation is lost too, its live sessions keep their addresses, and a program that goes back to A can be given them again.

**Tests.** `backup.TestOpenBugAPoolThatComesBackSharesItsAddressesWithItsSuccessor` and `backup.TestOpenBugARestoreKeepsTheStraysOfTwoPoolsWithOneAddress`.
