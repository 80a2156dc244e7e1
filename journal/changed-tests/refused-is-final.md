# `refused` is final

A process on an empty disk, or in its voter's own directory, [now reports `waiting`](../bugs/a-refused-replacement-is-seated-later.md). Seventeen scenarios of the simulator, three tests in `test/handoff_test.go`, one that starts a process on a backup's folder, one in `server` and two steps of the drills
awaited `refused` for such a process, and now await `waiting` with grounds. Their limits and their other assertions are unchanged, and a copy must still say `refused`.
The simulator's check `refused-counts` is stricter: it no longer spares a refusal whose reason says "may succeed".

**A second reader** found one wait easier. `TestAnEarlyCopyOfARefusedProcessStaysRefusedOnceThatIsSeated` accepted any grounds, also from a copy. It now requires `refused` of the copy, and `waiting` of the other.
The drills accept either word from the loser of a race in one directory. That is right, since the winner may or may not have superseded it.
