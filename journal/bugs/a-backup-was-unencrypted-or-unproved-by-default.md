# A backup was unencrypted, and a forged one was loaded, by default

**Found by** a model that read the documents. They admitted both.

**How it showed.** A job that named no recipient wrote every session in the clear, though the fleet used TLS. A script that confirmed a restore's plan loaded a backup that anyone had replaced, since "Unproved" was only a line in the plan.

**Cause.** Both were left to a person's eyes, so that no old script would stop.

**Fix.** `restore` and `recover --salvaged` load a file that no present operator has signed only with `--allow-unproved`.
`init` writes `encrypt_backups = true` for a fleet with TLS, and `backup` and `salvage` then need `--recipient` or `--unencrypted`. The manifests' job passes one of them.

| option | why not |
|---|---|
| no flag for a backup that names another fleet | a forger can name any fleet, and sign with any key |
| demand encryption from feature level 8, with no setting | an upgraded fleet's nightly job would begin to fail unseen, and leave it with no backup |

**Cost.** A script that restores into a new fleet needs the flag, unless it runs the command that the plan prints.

**What is left.** `salvage --data` needs no fleet, so it cannot know the setting, and encrypts only if it is asked to.

**Tests.** `TestARestoresPlanSaysIfNoOperatorOfTheFleetHasSignedTheBackup`, `TestAnOperatorMustChooseToLeaveAProtectedFleetsBackupUnencrypted`, `TestARollbackWithARebuiltWitnessKeepsAMovesSessions`.
