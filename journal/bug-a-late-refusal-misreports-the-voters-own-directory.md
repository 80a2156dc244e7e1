# A late refusal made a process in the voter's own directory say that it was refused for good

**How it showed.** Seeds 89113941 and 89114945 of `TestRandomFaultsWhileReadsPassAHeldWrite` broke the check `refused-counts`. A second process in a voter's directory said for some seconds that it was refused,
and no longer that it might succeed the voter. When the voter died it took the slot. That was right, since the storage was the slot's own, but an operator had been told otherwise.

**Cause.** A refusal names the voter's seal, and the claimant looks for that in its directory. The network repeated a refusal seconds later, when the voter had written newer seals and dropped that one. So the directory looked like a copy.

**Fix.** A claimant remembers the latest revision of the slot whose seal it has found. It does not judge its storage again by a refusal from that revision or an earlier one.

**What is left (open).** A late refusal from a revision of which it has not heard still misleads the status in this way, until the next one comes, which is about two seconds later. A copy also lacks the seal that its refusal names.
To tell the two apart a refusal would have to name the claim that it answers, and that was not built. `TestOpenBugALateFirstRefusalMisreportsTheVotersOwnDirectory` shows it.

**Test.** `TestALateRefusalDoesNotCallTheVotersOwnDirectoryRefusedForGood` fails without the fix.
