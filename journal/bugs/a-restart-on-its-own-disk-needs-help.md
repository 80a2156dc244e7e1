# Voters that restart on their own latest disks do not always rejoin by themselves

**Found by** the outside review of `6876a3c`.

The first case is now [a limit](../../docs/limits.md#three-voters-at-new-addresses), and the second is open. It breaks promise 4 in two cases, in both of which the group has lost its majority. Nothing is lost.

**How it shows.** In the simulator, the voters below restart on their own disks, and the group stays down.

**Cause.** A group with no leader seats nobody but by a roll call. That needs a process in every slot, and proof that three earlier voters are not running unseen.

**Why it is open.** No fix was built, for the reasons below.

**Three voters are killed, and restart at new addresses while the old ones are silent.** The group waits for `recover`. No fix is possible without a clock. Take a second run, in which the three are
only cut off, go on saving writes, and have copies started at those new addresses. The five processes that can talk to each other have the same disks and get the same messages in both runs. If they serve in the first,
they fork the group in the second. A lease would tell the runs apart, by making the three stop when they lose touch with something outside the group. But that rests on bounded clocks and on an outside service, and the promises allow neither.

The case has [grown wider](a-rejecting-firewall-forks-a-group.md): an old machine that refuses connections, and runs no voter, now counts as silent. It ends by itself when a voter of the fleet runs there.

**Two voters are down, and a third gets SIGTERM and restarts.** The group waits for a process in every slot. Here the argument that there is no fix does not hold. A voter that stops in good order could sign where its log ends,
which shows that a disk is no old backup. That is not enough: two copies of that disk could each join two of the other four, if the two that seem down are only cut off. So it would also have to name two live voters,
which would accept just one successor between them. That seats a voter without a quorum, which is a third way into a group beside the handoff and the roll call, and needs a model of its own. It was worked out this far and not built,
since a mistake in it would lose writes to shorten an outage.

A second look found that it is unsafe as it stands. A roll call takes a shutdown notice as proof that its signer is no part of an unseen quorum. But the successor would vote in that signer's place, and no log would name it.
Let A and B run on, with C's successor, out of sight of D and E, and let copies of A, B and C start beside those two. The survey finds C's notice, so only two voters are unaccounted for, and a roll call goes ahead while the three save writes. Today A and B alone can save nothing.
The notice would have to stop counting while the voters that it names are silent, which older builds do not know. It was again not built.

**Cost.** Nothing was changed.

**Tests.** `TestThreeVotersThatLeaveSilentAddressesNeedAnOperator` and `TestOpenBugAThirdVoterThatRestartsWhileTwoAreDownDoesNotRejoin`.

**A second reader (a model) checked the proof for new addresses, and it holds.** In its present form the three are cut off from the witnesses too, so nobody outside them can tell the runs apart. What the second run would break differs by the kind of group.
In a witness the three go on saving, so a restart forks it. In a data group they get no receipts, so no write is lost. There a restart breaks only promise 3: copies report ready, while their originals still elect and commit.
A design in which a witness had to approve each vote and commit would mend the second half of that, and not the first. So `auto` stays the default, `fenced` is for those who accept it, and the README goes on saying that promise 4 is broken here.

[A restart of a witness from three disks](../short-restart.md) would have mended the second case, and was rejected.

**A third reader (a model) was asked to refute the argument for new addresses, so that it could become a limit.** It holds for a witness, but for a data group it is a policy and no proof. Under `fenced`, in the second run, the originals were never ready and gave no result, and the copies served after 65 s with nothing lost.
One copy of a silent voter is seated by design, and is just as ambiguous. What remains against `fenced` is that the originals still elect and commit among themselves, unseen by any client. So the entry stays an open bug.

**A fourth reader (a model) checked the narrower claim that no fix keeps promises 3, 4 and 5, and it holds.** The third reader showed that a data group can restart with no loss, and that is so. But `fenced` does it by letting two processes vote for one slot at once, and by not latching in just the case that promise 5 names.
That no client sees the originals' commits excuses neither. So the case became a limit, whose text says that a data group may choose otherwise.

**A fifth reader (a model) agrees that the limit stands.** An old address that refuses connections is covered too, since a firewall can refuse for originals that run. For a witness the proof needs only promise 1. For a data group it needs promises 3 and 5 as they are worded, and the limit says that `fenced` is the other choice.
