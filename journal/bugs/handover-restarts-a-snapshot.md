# A leader hands over during a snapshot, and its successor begins it again

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** With a build whose leaders handed over on purpose, a learner had no snapshot after a minute.

**Cause.** A transfer ends with its leader's term, and a leader yielded to a preferred or faster voter regardless.

**Fix.** Those two handovers wait until no snapshot is being sent. A leader that is shutting down, stalled or unreachable still hands over.

**Cost.** A slow leader stays for the length of a snapshot.

**Tests.** `sim.TestALeaderDoesNotYieldToThePreferredVoterDuringASnapshot`.

**A second reader** read the change, and found that it only delays handovers that are for speed.
