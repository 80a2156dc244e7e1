# A leader that had slept through a roll call was believed on answers from before it

**Found by** the simulator's random runs.

**How it showed.** Seed 93117494 of `TestRandom`, at `34be90cd`, broke the check `refused-counts`. A voter had been replaced by a second process in its own directory, and went on claiming the slot.
The leader was then paused, and a roll call founded a new era. When that leader woke, it refused the first process as superseded, and the status of that process said that it would never count.
It was seated when the voter died. That was right, since the storage was the slot's own and current. No two processes counted at once, and nothing was lost, but an operator had been told to run a needless `muster replace`.

**Cause.** A claimant believes a leader of another era than its log's [only once three slots have answered from that era](a-deposed-leader-condemns-recovered-disks.md). But a process kept each slot's last answer for as long as it ran.
This one had heard the old era's rosters while that era was its own. After the roll call the voter pruned its subdirectory, so it started over and read a log of the new era. The old answers then passed for proof that the old era was still running.
The rule has had this gap since `10eb665c` added it. The scenario below also fails at `b96d5b2a`.

**Fix.** A claimant forgets the rosters that it has heard when it reads its log. It then knows just what a process that had been started at that moment would know.

**Cost.** A process that starts over without exiting may be refused by another era's leader one claim later, as a new process is. It stores the first refusal as unconfirmed meanwhile. No format or message has changed.

**What was not done.** The claimant could have ignored any leader whose last entry its own log has passed. But the disk of a trial has passed that of an idle group's real leader too, and must be refused.

**Test.** `sim.TestALeaderThatSleptThroughARollCallIsNotBelievedOnOldAnswers` fails without the fix, and catches the mutant that undoes it. The seed passes.

**A second reader** saw the test fail without the fix, and pass on 40 more seeds. Every rule that uses those rosters needs enough of them, and asks again when it has too few, so forgetting them can only delay a claimant. It was not tried on real processes.
