# A copy displaces a paused voter

**Found by** a reviewer of the design (a model), who saw a gap in [the limit's proof](../../docs/limits.md#a-copy-of-a-silent-voter). A stopped process's kernel still accepts connections, so a pause can be told from a power cut.

**The first attempt.** A leader admitted no claimant while the incumbent was paused. The simulator told it so without fail, which is the best that a probe of the port could do. The copy then waited, as intended.
Of the 28 scenarios that both pause a process and start a twin, four others failed, each with a slot that was never given a voter. One is `TestCurrentSealAndSilentIncumbentIsSeated`.

**Why it was not kept.** A voter that hangs for good, as on a volume that has been detached and mounted elsewhere, also has a port that accepts. Its successor on that very volume would wait for an operator, against promise 4, and the group would stay a voter short.
Nor does it help if the whole machine is paused or cut off. No write is lost either way, and only one of the two processes ever counts.

**The fix** is a long wait, and not an endless one, as another reviewer (a model) proposed. If an incumbent misses its first challenge, and the claimant has the current seal, the leader makes a bare TCP connection to the incumbent's bound address.
If that is accepted, it probes the address until a handshake ends or a connection is refused, and meanwhile admits nobody for a minute. That outlasts the pause of 40 s in the requirements. An original that wakes answers the challenge, and the copy is refused for good.

| not chosen | why |
|---|---|
| a handshake with a short deadline, in place of the two steps | Another process at that port, on a busy or distant machine, would pass for a pause |
| the same wait for an empty disk | That is no copy, and an heir has waited already |
| the same wait for a voter whose disk hangs | Its handshakes end, and it gives up its slot on purpose |

**Cost.** The restart of a hung voter elsewhere leaves the group a voter short for a minute, where it was half a second, and each change of leader begins that minute again. Killing the old process, or `muster replace`, ends the wait.
Tests that relied on the half second [were changed](../changed-tests/a-copy-waits-for-a-paused-voter.md).

**What stays.** A frozen or cut-off machine accepts nothing, so [the limit](../../docs/limits.md#a-copy-of-a-silent-voter) remains for it. A group that has no leader can still give a paused voter's slot to its copy in a roll call. So can a leader if the pause begins while the new seal is written.
The wait decides only when a claimant is admitted, and the models let that happen at any moment.

**Tests.** `TestACopyOfAPausedVoterWaitsWhileItsPortIsOpen`, `TestAVoterThatMovesDoesNotWaitForAPortThatIsNotItsOwn` and, on real processes, `TestACopyOfAFrozenVoterWaitsAndIsRefusedWhenThatWakes`.

**A second reader (a model) moved the roll call and the new seal from the limit to the known issues.** In both the port is open, so the proof does not cover them. `TestOpenBugARollCallSeatsTheCopyOfAPausedVoter` shows the first. No fix has been tried.
