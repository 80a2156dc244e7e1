# A forgotten parcel stopped every backup

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** A move's source was recovered without its records. Every later `backup` said that the target's hash slots were moving.

**Cause.** The target kept the pieces that it had, and any parcel stopped a cut.

**Fix.** One that has only begun to arrive does not. Its source either has those sessions, or stops the backup itself.

**Cost.** The pieces still take memory until those hash slots next move there.

**Test.** `TestAParcelThatNeverArrivesWholeStopsNoBackup`.
