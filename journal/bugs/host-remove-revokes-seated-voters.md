# `host remove` revoked hosts on which voters were seated

**Found by** the outside review of `6876a3c`.

**How it showed.** With an earlier `fleet.toml` put back, the command said that no voter needed to move, revoked three hosts that held a group's majority, and said to wipe them. They went on saving writes among themselves, and the wipe lost those.

**Cause.** The plan and the check of quorums went by the folder's unsigned `fleet.toml`. Nothing asked the rosters.

**Fix.** The command refuses an edit that was not applied. Just before it revokes, it must hear a leader and a majority of every group, and no roster may have a voter or a learner on a leaving host. Nor may a retired group have sessions. `host revoke` checks the rosters that it can hear, and the published file.

**Cost.** `host remove --gone` revokes nothing while any group is down. It could not finish then before either, and `host revoke` still works for a theft.

**Test.** `TestAHostIsNotRevokedWhileAVoterIsSeatedOnIt`, `TestAHostIsNotRevokedWhileARetiredGroupHasSessions` and `TestNoCommandPlansFromOrPublishesAnEditThatWasNotApplied`.

**A second reader** removed one, two and three dead hosts, with and without a power cut, and beside an unfinished resize. The refusal and the wait for holders never held each other up. But it let [a dead host be given voters](dead-host-is-given-voters.md), which is fixed.
