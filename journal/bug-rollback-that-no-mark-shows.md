# A rollback that no other disk remembers loses saved writes (open)

**How it shows.** The group restarts by itself without saved writes, and nothing latches, if:

1. its disks go back together with those of the holders that have the lost writes' mark, or all five of a fleet of one group do. Every holder has a mark within a second, and until then only two may; or
2. the fleet has two groups, and three or more disks go back over writes that were saved while the other group was silent or slow, and that the remaining disks know nothing of. Such writes go on for ten seconds.

**Cause.** A restart cannot tell. Take the moment to which the disks go back, and a second run in which the power fails at that moment. Both runs leave the same bytes on every disk that can be asked, and no process survives either.
The second run has only voters on their own latest storage, so promise 4 says that it restarts unaided. A protocol that sees only those bytes therefore restarts in the first run too.

**Attempts to refute that.** These were reasoned through, and not built.

- *Clocks.* An old snapshot has old timestamps, but so has a fleet that was switched off for as long. A limit on that time gives up promise 4.
- *Inodes, change times and volume IDs.* A block snapshot keeps them, and an honest move of a volume changes them.
- *Clients.* The Go client knows the position of its last write, and reports the loss. Letting that latch the group would let any client stop it, and the group would have served others first.
- *A counter outside the fleet,* in a TPM or another store. A TPM does not follow a pod to another machine, and another store is the external controller that promise 4 rules out.

**Why the second case stays.** The only remedy is to save no write while the other group is down. That is [what a group with two neighbours does](bug-a-rollback-over-the-last-second-went-unnoticed.md) when both are.
In a fleet of two it would make every restart of one group an outage of the other, which the documents rule out. So there the wait lapses. A fleet of three groups does not have this case.

A second reader built that remedy, which is one line in `HoldsWritesIf`. The simulated write beside a silent neighbour was then no longer saved, so none was lost. But eight other scenarios of marks failed,
among them `TestFormingAGroupDoesNotWaitForHoldersThatHaveNotStarted`, and `TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders` with slow holders. A group with a held write also [seats no voter](bug-a-held-write-stopped-a-whole-group.md),
so in a fleet of two, one group's outage would keep the other's voters from rejoining, against promise 4. It was not kept. **Still to try:** refuse new writes as soon as the wait lapses. That would leave only the writes of that first half second, and would stop the group's writes whenever the other is down.

**What was narrowed.** Case 1 used to need only silent holders, and now needs [at least four of each neighbour's five](bug-old-disks-served-while-holders-are-silent.md) to have lost a mark that all had. Case 2 had no bound, and now [has one](bug-unmarked-writes-lost-without-bound.md).
It also included the last second of writes in any fleet, and ten seconds beside silent holders, until writes came to wait for their marks.

**Meanwhile.** `roll_call = "manual"` turns each of these into a plan for an operator, at the price of promise 4 after a loss of the majority.

**Cost.** Nothing was changed for what is left. Each narrowing gives its cost in its own file: restarts and writes now wait for other groups.

**Test.** `TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites`.
