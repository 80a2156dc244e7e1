# The usual confirmation of `recover` lets two sides serve the same sessions

**How it showed.** A group was recovered from old disks, with an old folder, while the group to which a key had moved was paused. It served the old value, and saved a write that the other never saw.
In another run three voters were cut off from the operator but not from clients. After `recover`, two processes were ready for each of three slots.

**Cause.** The plan only warned of both, and `--confirm` waived every doubt at once.

**Fix.** `recover` prints such a plan without a name, and fails, until `--dead` names each silent group and each voter that could be part of an unseen quorum. `restore` does the same for voters,
and `resize` no longer recovers an idle group beside such voters.

**Cost.** One more command after a power cut with `--network pod`, and whenever another group lacks a process. A plan has one more field; for an older voter the command reads its words instead.

**What is still open.** If they were alive after all, both sides serve until they meet. Three voters that hear only each other see the same messages whether or not an operator has acted elsewhere,
so only a lease from outside could stop them, and then a group could not serve without its grantor. Likewise a silent group that has been given a hash slot looks like one that has not.
`TestOpenBugVotersThatWereWronglyNamedAsDeadGoOnSavingWrites` and `TestOpenBugAGroupThatWasWronglyNamedAsDeadIsASecondOwner` show what remains.

**Tests.** `TestRecoverBesideASilentGroupIsRefusedUntilThatIsNamedAsDead` and `TestAPlanBesideThreeSilentVotersIsRefusedUntilTheyAreNamedAsDead`.

**A second reader** ran the original cases again, and the test with containers, which passed. [Five empty disks got past the rule.](bug-five-empty-disks-need-no-word-on-the-dead.md)
