# A voter in a crash loop said that another process held its slot

**Found by** the simulator's random runs.

**How it showed.** Seed 89019930 of `TestRandomOnDisksOfTheDocumentedSize` at `233b42e7` ended with a full disk. A voter had crashed as a learner, and restarted on its own storage.
It reported `waiting`, since "another process holds this slot and is alive", and advised `muster replace`. The simulated operator ran that, and the log that it set aside took the room.

**Cause.** A leader took a claimant with the learner's seal for a copy if it heard anything from the learner after such a claim. That may be a late message of a process that has died.

**Fix.** The leader now challenges the learner, with a nonce for each such claimant, and says that it is alive only after the answer. Every build answers a challenge.

**Cost.** A real copy of a learner gives that reason one claim later, which is about a tenth of a second.

**Test.** `sim.TestALateMessageOfADeadLearnerDoesNotHoldOffItsRestart`, which fails without the fix.

**A second reader** found no fault. By reading, a learner of `6876a3c` answers this challenge too, and keeps its seal. The test of mixed builds passed against that commit.
