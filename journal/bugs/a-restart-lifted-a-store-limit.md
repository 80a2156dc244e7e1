# Each restart of a voter with less memory lifted its group's limit

**Found by** an independent tester (a model), on real processes.

**How it showed.** One voter had 256 MiB, so its group kept to 32 MiB. Clients kept trying to write. Each restart of that voter let about 30 MB in, and the kernel killed it after the third.

**Cause.** [A limit](a-follower-with-less-memory-is-killed.md) belongs to an incarnation. The new one first announced its own as a learner, the others dropped that, and the next notice came a second later.

**Fix.** The others keep a learner's figure, which counts from the moment when it is seated. A voter also repeats its notice at once when its seat or its leader changes.
Sending the limit in the claim would be tighter, but changes a message and the roster's entries.

**Cost.** A few more small messages in a handoff or an election, from such a voter only.

**What is left, by reading.** The notices are hints. If all are lost, or after a roll call until the first arrives, the leader lacks the figure. It reaches the roster only with the next record of progress.

**Test.** `sim.TestAStoreLimitHoldsThroughoutItsVotersRestart`.
