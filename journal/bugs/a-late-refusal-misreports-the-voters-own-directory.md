# A late refusal made a process in the voter's own directory say that it was refused for good

**Found by** the simulator's random runs.

**How it showed.** Seeds 89113941 and 89114945 of `TestRandomFaultsWhileReadsPassAHeldWrite` broke the check `refused-counts`. A second process in a voter's directory said for some seconds that it was refused,
and no longer that it might succeed the voter. When the voter died it took the slot. That was right, since the storage was the slot's own, but an operator had been told otherwise.

**Cause.** A refusal names the voter's seal, and the claimant looks for that in its directory. The network repeated a refusal seconds later, when the voter had written newer seals and dropped that one. So the directory looked like a copy.

**Fix.** A claimant counts how often other processes have changed the seals in its directory. Each claim carries that count, and the refusal repeats it. If the directory lacks the seal that a refusal names, and the count has changed since,
the claimant stores the refusal but leaves its status to the next one. If the count is the same, the directory did not have that seal when the leader ruled, so it is a copy.

**A first fix that was too narrow.** The claimant remembered the latest revision of the slot whose seal it had found, and ignored refusals from that revision or earlier. A second reader replaced it, since it did not help if the late refusal was the first.

**Cost.** Claims and rulings have one more field, which is left out while it is zero. A leader of 6876a3c names no seal, so its refusals are taken as before. A copy whose directory another process has just changed says that it is refused one claim later, after about two seconds.

**Tests.** `TestALateRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood` and `TestALateFirstRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood` fail without the fix.
`TestAProcessInTheVotersDirectoryIsRefusedForGoodOnceTheVoterIsReplaced` shows that a true refusal still gets through.

**Another reader** tried to make a real copy dodge its refusal, by starting ten other processes a second in its directory. It was refused all the same, and stayed so once the voter had died (`TestACopyIsRefusedForGoodThoughOtherProcessesKeepStartingInItsDirectory`).
The refusal is stored before the count is compared, so only the status, and the bar where superseded storage is rebuilt, can wait for the next claim. By reading, a claimant of 6876a3c sends no count and is sent none, and a leader of that build ignores it.
