# A zone that was given up came back to life

**Found by** an independent tester (a model), in three ways.

**How it showed.** The second of two zones was cut off, and an operator confirmed `site lose` for it.

- The link was mended during a power cut in the first zone, and one data host there booted on a restored disk. The fleet served old data for good.
- A clone of one such host had been started in the second zone. Both zones confirmed writes.
- With no disk touched, the new witnesses' hosts rebooted as the link was mended. The old witnesses refused them, and every group latched as rolled back.

**Cause.** The old witnesses keep a quorum and whole records, and nothing made them ask the first zone before they vouched for a roll call. They gave way only to a running era, and a claimant believed their refusal, though its own log had given them up.

**Fix.** The second zone decides nothing without the first. A roll call needs three of the five disks that the first zone has for a record, one of them the witness's, and those store its Take before the era is founded.
`site lose` refuses if it finds such a Take. A claimant obeys no era that its log has given up, and makes that era give way. [The journal](../given-up-zones.md) has the options that failed in the model, and the cost.

**Tests.** `TestRestoredDisksDoNotReviveAZoneThatWasGivenUp`, `TestClonesDoNotLetTheSecondZoneGoOnByItself`, `TestAWitnessThatRestartsObeysNoEraThatItHasGivenUp`, `TestAFounderWaitsUntilTheFirstZoneHasStoredItsTake`, `TestAZoneThatHasBegunAnEraIsNotGivenUp`, `TestRandomBesideAZoneThatWasGivenUp`, and `spec/twosites.pml` with `DATA_COPIES`.
