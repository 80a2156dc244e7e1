# `refused` is final

A process on an empty disk, or in its voter's own directory, [now reports `waiting`](../bugs/a-refused-replacement-is-seated-later.md). Seventeen scenarios of the simulator, three tests in `test/handoff_test.go`, one that starts a process on a backup's folder, one in `server` and two steps of the drills
awaited `refused` for such a process, and now await `waiting` with grounds. Their limits and their other assertions are unchanged, and a copy must still say `refused`.
The simulator's check `refused-counts` is stricter: it no longer spares a refusal whose reason says "may succeed". No second reader has checked this yet.
