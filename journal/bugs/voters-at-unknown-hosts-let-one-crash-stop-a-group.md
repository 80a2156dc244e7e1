# With voters at unknown hosts, one crash stopped a group in three zones

**Found by** a tester (a model), on real processes.

**How it showed.** A group had two voters in east, two in west and one in north. West's were restarted on their own disks with `serve --host` and a new address. North's was killed, and the four that ran served nothing. Release 7 served on.

**Cause.** [An earlier fix](a-third-voter-arrived-before-the-file-said-so.md) took a process on an unknown host for a move to any zone, for as long as it ran. So east might have three voters, and the notes waited for one that was known to be elsewhere. Only north's was.

The file and the roster looked the same after such a restart as after a move to a host that the leader has not read of. The port does not tell them apart, since a move may keep it.

**A fix that was undone.** In a group whose homes give no zone a majority, 498bddeb counted such a process as being in its slot's home zone. The tester's script then passed.
But a leader that had missed both a new host and a move to it no longer waited for a far voter, as in release 7, so one zone could save writes alone. A test's case had to go for that, and a second reader (a model) found it weaker.
The outage is much easier to reach than that loss. But when the two conflict a group must wait, so the rule and the case are back.

**Fix.** The process knows what the leader cannot: whether its own `fleet.toml` has its host. A moved voter is started from a file that has. So one whose file does not says so in its claim, or its answer to a roll call, and the roster keeps that as `ByHand`.
The leader counts it as being at its slot's home until the leader's file gives its host a zone. It is never a far voter. A process that says nothing, as one of release 7, still counts as a move, so the mark can only be lost to the safe side.

**Not chosen.** A process cannot state its zone, since it knows none. A move could wait until the group's hosts have the file, but a host's folder can be restored afterwards, and a dead host's slots must move while others are down too.
A mark on the link and not in the roster would be lost to a new leader once that voter had crashed.

**Cost.** As in release 7, Muster cannot know if such a host is really in another zone than the slot's home. `status` fails `placement` meanwhile.

**Tests.** `TestVotersAtUnknownHostsDoNotLetOneCrashStopAGroupInThreeZones`, `TestAVoterAtAnUnknownHostDoesNotLetFewerCrashesStopACrossedGroup`, `TestOnlyAProcessWhoseOwnFileLacksItsHostCountsAsAtHome` and `sim.TestTheRosterSaysWhichVotersWereStartedByHand`.
