# A copy displaces a paused voter

**Found by** a reviewer of the design (a model), who saw a gap in [the limit's proof](../../docs/limits.md#a-copy-of-a-silent-voter). A stopped process's kernel still accepts connections, so a pause can be told from a power cut.

**The attempt.** A leader admitted no claimant while the incumbent was paused. The simulator told it so without fail, which is the best that a probe of the port could do. The copy then waited, as intended.
Of the 28 scenarios that both pause a process and start a twin, four others failed, each with a slot that was never given a voter. One is `TestCurrentSealAndSilentIncumbentIsSeated`.

**Why it was not kept.** A voter that hangs for good, as on a volume that has been detached and mounted elsewhere, also has a port that accepts. Its successor on that very volume would wait for an operator, against promise 4, and the group would stay a voter short.
Nor does it help if the whole machine is paused or cut off. No write is lost either way, and only one of the two processes ever counts.

**What changed.** The proof now uses a machine that is cut off, for which it holds. `TestACopyOfASilentVoterBecomesReady` still shows the pause.
