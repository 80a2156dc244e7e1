# A second process in the voter's own directory said that the storage was foreign

**Found by** the simulator's random runs.

**How it showed.** Seed 8689 of `TestRandom` broke the check `refused-counts`, at `eefda3c5` and at `b96d5b2a`. A second process in a voter's directory said that it was refused for good, since its storage was foreign.
It was seated when the voter died. That was right, since the storage was the slot's own and current. No two processes counted at once, and nothing was lost, but an operator had been told otherwise.

**Cause.** A swap had left another slot's files in the directory. The voter wrote a new seal there between the claim and the ruling, so the leader saw a claim with foreign files and without the current seal.
A claimant [looks at its directory again](a-late-refusal-misreports-the-voters-own-directory.md) before it shows a refusal that may rest on an old list of seals. But it did not do so when the grounds were that the storage was foreign.

**Fix.** It looks again on those grounds too. If the directory has the seal that the refusal names, or another process has changed the seals since the claim, the next refusal decides the status.
This seats nobody: the refusal is stored first, as before, and the leader judges every claim as before. It sends no extra claim either.

**Cost.** A process on foreign storage reads the manifests once more for each refusal. If another process has just changed the seals there, it says that it is refused one claim later. No format or message has changed.

**What was not done.** `Grounds.BySeal` was not widened, since it also decides which refusals of an older build are stored. Such a leader names no seal, so its refusals are taken as before.

**Tests.** `sim.TestALateClaimFromTheVotersDirectoryIsNotCalledForeign` fails without the fix, and catches the mutant that undoes it. The seed passes.
`sim.TestForeignStorageIsRefusedForGoodThoughOtherProcessesKeepStartingInIt` shows that storage which really is foreign is still refused, and stays so once the voter has died.

A tester started another slot's, group's and fleet's disks beside live and dead voters, also under a leader of `6876a3c`. All stayed refused, though processes that start together in one foreign directory say so 2 to 4 s later.
