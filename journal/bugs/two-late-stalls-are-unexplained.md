# Two stalls in the last checks are not explained (open)

**Found by** the outside check of the promises, and the simulator's random runs.

**How it showed.** With seed 6701 at `19a4efb`, a group that had no handoff saved nothing for 10 s during the check's small drain. That breaks the promise that a drain stalls no other group. The machine's other cores were busy.
And seed 93373513 of `TestRandom` at `0874e16` failed `liveness`: after 30 simulated minutes the group had a leader, but had not come to rest beside its duplicates. Neither run saw a lost write or a wrong answer in those cases.

**Cause.** Neither is known. The first may be a wait for marks while both neighbouring groups were handing over, or a lack of CPU.

**What was tried.** Nothing yet.

**Cost.** Nothing was changed.

**Test.** There is none yet. `make replay SEED=93373513` narrates the second.
