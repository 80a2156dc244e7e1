# The usual confirmation of `recover` lets two sides serve the same sessions

**Found by** the outside review of `6876a3c`.

**How it showed.** A group was recovered from old disks, with an old folder, while the group to which a key had moved was paused. It served the old value, and saved a write that the other never saw.
In another run three voters were cut off from the operator but not from clients. After `recover`, two processes were ready for each of three slots.

**Cause.** The plan only warned of both, and `--confirm` waived every doubt at once.

**Fix.** `recover` prints such a plan without a name, and fails, until `--dead` names each silent group and each voter that could be part of an unseen quorum. `restore` does the same for voters,
and `resize` no longer recovers an idle group beside such voters.

**Cost.** One more command after a power cut with `--network pod`, and whenever another group lacks a process. A plan has one more field; for an older voter the command reads its words instead.

**What is still open.** If they were alive after all, both sides serve until they meet. No fix exists, as three runs show. In each, the last thing that all five voters did was the same.

1. Two voters crash. The other three save a client's write, as they must, since a group serves with any two voters down.
2. Those three are destroyed. An operator names them as dead, and `recover` must go on from the two, since it is the only way back.
3. The three and their client are cut off from the two and the operator, who names them as dead.

The three see in the last run what they see in the first, and so save the write. The command sees what it sees in the second, and so goes on without that write.

A lease from other groups would not save it, since the write can come just after the cut, while any lease still holds. It could only end the time in which both sides answer. Marks (`docs/internals/marks.md` at `c3c4afb2`) do that for writes, within ten seconds.
Doing so for reads would let the outage of a group's neighbours stop its reads too, would rest on clocks, and would do nothing in a fleet of one group, or where the holders are on the three's side. It was not built.

For a whole group the runs are alike. In one it has been given a hash slot, and in the other it is destroyed without that. If the folder, the routes and the surveyed disks have all lost the move, the command sees the same in both.
The silent group sees only an outage of the others, through which it must go on serving reads.
`TestOpenBugVotersThatWereWronglyNamedAsDeadGoOnSavingWrites` and `TestOpenBugAGroupThatWasWronglyNamedAsDeadIsASecondOwner` show what remains.

**Tests.** `TestRecoverBesideASilentGroupIsRefusedUntilThatIsNamedAsDead` and `TestAPlanBesideThreeSilentVotersIsRefusedUntilTheyAreNamedAsDead`.

**A second reader** ran the original cases again, and the test with containers, which passed. [Five empty disks got past the rule.](five-empty-disks-need-no-word-on-the-dead.md)

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestAGroupThatIsOutOfReachDuringARecoveryIsNoSecondOwner`.
