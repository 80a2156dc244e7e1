# A rollback that no other disk remembers loses saved writes (open)

**How it shows.** The group restarts by itself without saved writes, and nothing latches, if:

1. its disks and those of its fixed holders go back together, or all five of a fleet of one group do;
2. all five go back over writes that no stored mark covers; or
3. three go back to a moment after the last that the other two know of, and no stored mark is later.

**Why it has no fix.** Take the moment to which the disks go back, and a second run in which the power fails at that moment. Both runs leave the same bytes on every disk that can be asked, and no process survives either.
The second run has only voters on their own latest storage, so promise 4 says that it restarts unaided. A protocol that sees only those bytes therefore restarts in the first run too.

**Attempts to refute that.** These were reasoned through, and not built.

- *Clocks.* An old snapshot has old timestamps, but so has a fleet that was switched off for as long. A limit on that time gives up promise 4.
- *Inodes, change times and volume IDs.* A block snapshot keeps them, and an honest move of a volume changes them.
- *Clients.* The Go client knows the position of its last write, and reports the loss. Letting that latch the group would let any client stop it, and the group would have served others first.
- *A counter outside the fleet,* in a TPM or another store. A TPM does not follow a pod to another machine, and another store is the external controller that promise 4 rules out.
- *Waiting for a mark before each acknowledgement.* That closes cases 2 and 3, for a fleet of several groups. It is the one real remedy, and it changes what a write is: each would wait for a signature and for two more syncs in another group,
  whose holders write at most once in 20 ms. The aim for a write's p99 is 15 ms, and any pause of the holders would stall this group's writes, so we did not take it.

**What was narrowed.** Case 1 used to need only silent holders, and now needs [at least four of each neighbour's five](bug-old-disks-served-while-holders-are-silent.md) to have lost a mark that all had. Case 2 had no bound, and now [has one](bug-unmarked-writes-lost-without-bound.md).
Case 3 used to include backups of any age, and now only [those from after the last progress that the other two have logged](bug-three-disks-that-went-back-did-not-latch.md).

**Meanwhile.** `roll_call = "manual"` turns each of these into a plan for an operator, at the price of promise 4 after a loss of the majority.

**Test.** `TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites`.

**A second reader** ran the original case again, which still shows, and found no flaw in the argument.
