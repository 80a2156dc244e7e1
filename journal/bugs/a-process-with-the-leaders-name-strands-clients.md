# A process that has the leader's name, and cannot hear it, strands its clients

**Found by** seed 93373513 of `TestRandom` at `0874e16`, one of about 79,000.

**How it showed.** After 30 simulated minutes the group had a leader, but had not come to rest beside its duplicates. The leader's name led to a second process in the leader's directory, which sent clients nowhere.

**Cause.** A claimant that is held off redirects clients only if it has taken a voter's name, which it learns from the leader's refusal. This one got none. It held itself off on the other voters' word, and that path never compared the names.

**Fix.** That path compares its name with the leader's.

**Cost.** One assignment.

**Test.** `TestACopyWithTheLeadersNameSendsClientsOnThoughNoRefusalReachesIt`, which fails without the fix.

**Another stall, found at the same time, is not explained and has no test.** With seed 6701 at `19a4efb`, a group that had no handoff saved nothing for 10 s during the outside check's small drain, while the machine's other cores were busy.
It lost no write. The cause may be a wait for marks, or a lack of CPU. Seven more runs of that drain, five of them with that seed, had no gap above 1.9 s.

A leader now logs what its oldest round waits for after a second, with each voter's last stored entry (`TestALeaderLogsWhatAStalledRoundWaitsFor`). The stall's cause is still unknown.
