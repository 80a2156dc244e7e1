# `status` called a sound fleet down

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** With 40 groups and a tenth of a core, it said "Not serving: 40 of 40 groups" while every write succeeded. At 400 groups on separate machines it said so of 120.

**Cause.** A look began a TLS handshake with every voter at once, and gave each two seconds from then. A voter costs the command about 2 ms, so they all ran out together.

**Fix.** Every look goes by a stopwatch that ticks each 25 ms, behind the command's other work. A tick that comes late counts for a tenth of one. At most 16 groups are begun at once, and one makes way when it ends or after a tick. So the command takes on work only as fast as it finishes it, and a voter is charged only for time in which its answer would have been noticed.

**Cost.** A look at 400 groups whose voters are all silent takes 0.6 s more. A starved command waits ten times as many ticks for a voter that is really down.

**What failed.** We did not build the plainer fixes. With only a bound on handshakes, the 700 voters of a dark zone would hold it for 2 s each. A second look at silent groups is starved like the first.

**Test.** `TestAVoterIsNotChargedForTheTimeInWhichTheCommandWasBehind` and `TestALookBeginsNoMoreGroupsWhileTheCommandIsBehind`.
