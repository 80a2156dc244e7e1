# A rollback that no other disk remembers loses saved writes

**Found by** the outside review of `6876a3c`.

**How it shows.** The group restarts by itself without saved writes, and nothing latches, if its disks go back together with those of the holders that have the lost writes' mark, or if all five of a fleet of one group do.
Every holder has a mark within a second, and until then only two may.
It also happens if all five hosts go back, with their `fleet.toml`, to when the fleet had one group. They then know of no holders until they fetch the latest files.
Nor does a mark help just after the group's key for routes is replaced, if an older release's leader has not waited for it, or if it is of [writes on disks from before a `recover`](writes-on-disks-from-before-a-recover-vanish.md) whose recovered disks come back.

**Cause.** A restart cannot tell. Take the moment to which the disks go back, and a second run in which the power fails at that moment. Both runs leave the same bytes on every disk that can be asked, and no process survives either.
The second run has only voters on their own latest storage, so promise 4 says that it restarts unaided. A protocol that sees only those bytes therefore restarts in the first run too.

**Attempts to refute that.** These were reasoned through, and not built.

- *Clocks.* An old snapshot has old timestamps, but so has a fleet that was switched off for as long. A limit on that time gives up promise 4.
- *Inodes, change times and volume IDs.* A block snapshot keeps them, and an honest move of a volume changes them.
- *Clients.* The Go client knows the position of its last write, and reports the loss. Letting that latch the group would let any client stop it, and the group would have served others first.
- *A counter outside the fleet,* in a TPM or another store. A TPM does not follow a pod to another machine, and another store is the external controller that promise 4 rules out.
- *Asking other groups although `fleet.toml` lists none.* Hosts that go back to a fleet of one have neither the addresses nor the keys of a later group. Waiting for one to speak up would stop every true fleet of one for ever, and any shorter wait is outlasted by a later group that is down or cut off.

**Two attempts that were built, and failed.** After a new key, and after writes on disks from before a `recover`, the holders did have a mark. Each attempt prevented its loss in the simulator, and broke something else.

- *A mark under a replaced key still counts.* Holders kept it until they had a new one, and a roll call waited unless its log covered that mark. A thief's false mark then outlasted the new key, which is its only remedy (`TestRecoverRefusesAMarkFromTheFutureAndNewKeysVoidIt`).
  And one holder with a mark that never verified stopped an honest restart (`TestAMarkThatDoesNotVerifyIsIgnored`). Nobody can tell a true mark from a false one once its key is distrusted, and the holders' files have no checksum but the signatures.
- *A `recover` writes off only the marks that were made before it,* by their time. With the voters' clocks a minute ahead of the operator's, the recovered group then latched again on the very mark that its plan had written off.
  No other field tells the two kinds apart: a `recover` must write off eras that it cannot see, and one that begins later from the same old disks looks just like those.

**What was narrowed.** It used to need only silent holders, and now needs [at least four of each neighbour's five](old-disks-served-while-holders-are-silent.md) to have lost a mark that all had.
It also included [the last second of writes](a-rollback-over-the-last-second-went-unnoticed.md) in any fleet, and [the first ten seconds of the other group's outage](a-fleet-of-two-saved-unmarked-writes.md) in a fleet of two, and [the last moment of a shrink](a-shrink-retires-the-only-holders.md). All three are fixed.

**Meanwhile.** `roll_call = "manual"` turns each of these into a plan for an operator, at the price of promise 4 after a loss of the majority.

**Cost.** Nothing was changed for what is left. Each narrowing gives its cost in its own file: restarts and writes now wait for other groups.

**Tests.** `TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites`, and for the fleet of one, `TestOpenBugARollbackLosesWritesWhoseHoldersAreNoLongerListed`.
`TestOpenBugARollbackLosesWritesWhileMarksGiveNoProtection` has the last three cases. The simulator cannot run an older release, so it uses this one at the first feature level, where the leader also waits for no mark.

**Since then** witnesses have replaced marks, and the test is `TestARollbackOfEveryDataDiskLatchesAndTheRightDisksClearThat`.
