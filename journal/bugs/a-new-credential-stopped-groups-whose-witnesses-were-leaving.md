# A new credential stopped groups whose witnesses were leaving

**Found by** a second reader (a model), from reading.

**How it would show.** An edit gives the witnesses their own hosts, and a user is added before their voters have been replaced. Every group then refuses its witnesses until they have moved.
Or one merge both parts them and brings a new password, and every data host refuses those files until it joins again.

**Cause.** [The guard against old snapshots](old-snapshots-serve-old-data.md) applies from the first credential that is made after the files say so. A merge did not retire its own new password, as a plain change does.

**Fix.** The change that would first turn the guard on asks the witnesses, and is refused unless each one's roster passes it. A change retires its own credentials if none of its parents had the guard, however many it has.

**Cost.** That first credential cannot be made while a witness shows no roster.

**Tests.** `TestTheFirstNewCredentialWaitsUntilTheWitnessesHaveLeft`, `TestAWitnessHasLeftOnlyIfItsRosterShowsThat` and `TestAMergeThatPartsTheWitnessesAndChangesThePasswordLocksNoHostOut`.
