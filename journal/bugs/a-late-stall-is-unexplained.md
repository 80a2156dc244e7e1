# A stall in the last checks is not explained (open)

**Found by** the outside check of the promises.

**How it showed.** With seed 6701 at `19a4efb`, a group that had no handoff saved nothing for 10 s during the check's small drain. That breaks the promise that a drain stalls no other group. The machine's other cores were busy. The run saw no lost write or wrong answer.

**Cause.** It is not known. It may be a wait for marks, or a lack of CPU.

**What was tried.** Seven more runs of that drain, five of them with that seed, had no gap above 1.9 s in any group.

**Cost.** Nothing was changed.

**Test.** There is none yet. A stall of the simulator that was found at the same time [is explained](a-process-with-the-leaders-name-strands-clients.md).
