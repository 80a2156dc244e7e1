# One user's revocations refused another's tokens

**Found by** a reviewer (a model), from reading.

**How it showed.** A writer that kept reserving and revoking an alias of its own made other users' new aliases of that hash slot get `REVOKED`. All of a pool's values have one hash slot. On real processes 200 of 200 writes were refused, and with the fix none.

**Cause.** A group kept only the greatest revoked token of each hash slot, which covers every older one.

**Fix.** From feature level 8 it also keeps its last 16,384 revocations one by one. A token that only those have put under the floor is refused only if one of them is about its alias.
The floor itself is as it was, and whatever else raises it spares nothing. So parcels and restores are unchanged.

| option | why not |
|---|---|
| one revocation for each user and hash slot in 100 ms | an honest writer could reuse only ten of a pool's values a second, and `RESERVE` in a write revokes too |
| keep each revocation for some seconds | that needs a bound on their number as well, and the bound alone is enough |
| a floor for each user | the store knows no users, and their prefixes may overlap |

**What failed.** At first the repair's own revocations spared other tokens too. Beside a stuck move it revokes one new token in each hash slot, just for the floor. `TestARepairVoidsOldTokensThoughNoSessionCarriesAnAlias` caught that.

**Cost.** About 1.5 MiB of memory, and up to 0.5 MiB in a snapshot. One SHA-256 for each revocation, and for each token that is under its floor.
A token is now safe for as long as its group takes to make 16,384 revocations, and no longer.

**Tests.** `frontend.TestOneUsersRevocationSparesAnothersToken`, `session.TestARevocationSparesOtherAliasesUntilManyHaveFollowed`, `session.TestARepairOrAMoveSparesNoToken`, `session.TestNoRevokedTokenIsEverSpared`.
