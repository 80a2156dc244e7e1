# A leader that had slept through an election called a voter's own disk superseded

**Found by** the simulator's random runs.

**How it showed.** Seed 84003169 of `TestRandomOnDisksOfTheDocumentedSize` ended with a full disk. A paused leader had woken, and refused a voter that was restarting on its own storage.
The voter's status advised `muster replace`, the simulated operator ran that, and the logs that it set aside took the room.

**Cause.** The slot had been restarted under a later leader, and had pruned the seal that the old leader's roster still named. The claimant believed any leader of its own era.

**Fix.** A claimant ignores that refusal if its log has an entry of a later term than the last that the leader has applied. Such an entry shows that another leader has been elected.
A current leader rules only once it has applied an entry of its own term, so it is never ignored.

**Cost.** A superseded copy that hears only a deposed leader reports `waiting`, and not `refused`.

**Twins.** A log that is damaged, unread or behind cannot show the later term. [The leader then has to show a quorum](a-sleeping-leader-condemns-a-damaged-disk.md).

**Test.** `sim.TestALeaderThatSleptThroughAnElectionCallsNoVotersOwnStorageSuperseded`, which fails without the fix.
