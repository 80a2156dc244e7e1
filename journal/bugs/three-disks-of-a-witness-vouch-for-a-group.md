# Three disks of a witness vouched for its groups

**Found by** an independent tester of suspected bugs (a model), once with `site lose` and once with `recover --witness`.

**How it showed.** Two hosts missed some writes, and the power failed. Two others stayed dark, or came back empty, and the fifth booted on a snapshot. Once the witnesses were restarted, a group restarted by itself, without 100 of 100 saved keys. No plan had listed them.

**Cause.** Both commands kept a witness's records if three disks looked current, and `site lose` did not even ask. Only one of three need have the last receipts.

**Fix.** With fewer than four current disks the records are [in doubt](../records-in-doubt.md). A group that needs them latches until its own recovery is confirmed, and `site lose` says so.

**Cost.** A power cut that leaves a zone dark now takes `recover --all` too, with the guards of a loss: aliases are repaired, consumers are told of a gap, and recent IDs are refused.

**Test.** `TestRecordsFromThreeDisksRestartNoGroup`, `TestARecordInDoubtGivesNoReceiptAndIsReplaced` and `TestAZonesLossRestartsNoGroupOnAWitnessWithThreeDisks`. The tester's scripts need `--witnesses-share-hosts` added.
