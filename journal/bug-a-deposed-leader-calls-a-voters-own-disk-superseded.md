# A leader that had slept through an election called a voter's own disk superseded

**How it showed.** Seed 84003169 of `TestRandomOnDisksOfTheDocumentedSize` ended with a full disk. A paused leader had woken, and refused a voter that was restarting on its own storage.
The voter's status advised `muster replace`, the simulated operator ran that, and the logs that it set aside took the room.

**Cause.** The slot had been restarted under a later leader, and had pruned the seal that the old leader's roster still named. The claimant believed any leader of its own era.

**Fix.** A claimant ignores that refusal if its log has an entry of a later term than the last that the leader has applied. Such an entry shows that another leader has been elected.
A current leader rules only once it has applied an entry of its own term, so it is never ignored.

**Cost.** A superseded copy that hears only a deposed leader reports `waiting`, and not `refused`.

**A twin.** A second reader showed that a voter whose log is damaged could not show the later term. A voter now writes the last entry that it has applied into its manifest when it is seated, as `seated_at`, and a claimant goes by that too.
An older build ignores the field. `sim.TestALeaderThatSleptCallsNoVotersOwnDamagedStorageSuperseded` fails without it.
By reading, a claimant still believes such a leader if an older build wrote the manifest of its damaged log, or if another process kept its directory too busy to scan. It then says that it is refused until the real leader admits it.

**Test.** `sim.TestALeaderThatSleptThroughAnElectionCallsNoVotersOwnStorageSuperseded`, which fails without the fix.
