# With voters at unknown hosts, one crash stopped a group in three zones

**Found by** a tester (a model), on real processes.

**How it showed.** A group had two voters in east, two in west and one in north. West's were restarted on their own disks with `serve --host` and a new address. North's was killed, and the four that ran served nothing. Release 7 served on.

**Cause.** [An earlier fix](a-third-voter-arrived-before-the-file-said-so.md) took a process on an unknown host for a move to any zone, for as long as it ran. So east might have three voters, and the notes waited for one that was known to be elsewhere. Only north's was.

**Fix.** In a group whose homes give no zone a majority, such a process counts as being in its slot's home zone. One on a known host still counts where it is, so a leader that has missed only the move is protected as before.

**What is left.** The file and the roster look the same after such a restart as after a move to a host that the leader has not read of. So each layout keeps one risk:
- In three zones, a leader that has missed both a new host and a move to it does not wait for a far voter, as in release 7. It takes a change to two zones for such a move to give one its third voter.
- Where a zone has the majority, an ordinary `host remove` can pass that on, so an unknown host still counts as any zone. That prevents a loss, and the cost is that fewer crashes stop the group.

**Not chosen.** The port does not tell the two apart, since a move may keep it. A process could state its zone, or a move could wait until the group's hosts have the file. Either may close both gaps, and neither has been tried.

**Tests.** `TestVotersAtUnknownHostsLeaveAGroupInThreeZonesAbleToLoseAnyTwo`. What is left has `TestOpenBugALeaderInThreeZonesMissesAMoveToAHostThatItHasNotReadOf` and `TestOpenBugAVoterAtAnUnknownHostLetsFewerCrashesStopACrossedGroup`.
