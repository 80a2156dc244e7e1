# An impostor's status or plan crashes the operator's commands

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader garbled one voter's answers. A status that claimed hash slot 16384 made the report of `muster status` panic, for the whole fleet. A plan whose winner was slot 5 did the same to `recover`.
One voter's certificate is enough to give either, and those are the commands that an operator needs after a theft.

**Cause.** The commands counted and indexed by what any process of the group had said.

**Fix.** A status or a plan is checked where it is decoded. A process that fails counts as down, and the reason says that its host may have been stolen. A plan must also be for the group that was asked.

**Cost.** None that was seen. A false status that is within bounds is still believed, as SECURITY.md says.

**Tests.** `TestAVoterThatClaimsHashSlotsBeyondTheLastIsReportedAsDown` and `FuzzAnImpostorsAnswersCrashNoCommand`. Both panic without the fix. They use a fake fleet, and do not print the report.

**A second reader** read each place where this build and 6876a3c make a status or a plan, and found no honest one that is refused. The commands cannot tell an impostor from a new process with the same certificate, so it can still stall them.
