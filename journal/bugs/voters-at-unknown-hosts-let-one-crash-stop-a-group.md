# With voters at unknown hosts, one crash stopped a group in three zones

**Found by** a tester (a model), on real processes.

**How it showed.** A group had two voters in east, two in west and one in north. West's were restarted on their own disks with `serve --host` and a new address. North's was killed, and the four that ran served nothing. Release 7 served on.

**Cause.** [An earlier fix](a-third-voter-arrived-before-the-file-said-so.md) took a process on an unknown host for a move to any zone, for as long as it ran. So east might have three voters, and the notes waited for one that was known to be elsewhere. Only north's was.

**It is open.** The file and the roster look the same after such a restart as after a move to a host that the leader has not read of. The port does not tell them apart, since a move may keep it.

**A fix that was undone.** In a group whose homes give no zone a majority, 498bddeb counted such a process as being in its slot's home zone. The tester's script then passed.
But a leader that had missed both a new host and a move to it no longer waited for a far voter, as in release 7, so one zone could save writes alone. A test's case had to go for that, and a second reader (a model) found it weaker.
The outage is much easier to reach than that loss. But when the two conflict a group must wait, so the rule and the case are back.

**To try.** A process could state its zone, or a move could wait until the group's hosts have the file. Either may end the outage without the loss.

**Tests.** `TestOpenBugVotersAtUnknownHostsLetOneCrashStopAGroupInThreeZones` and `TestOpenBugAVoterAtAnUnknownHostLetsFewerCrashesStopACrossedGroup`.
