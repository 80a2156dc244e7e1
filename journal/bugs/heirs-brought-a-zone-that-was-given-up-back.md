# Heirs brought a zone that was given up back

**Found by** an independent tester (a model), who set out to break [the rule for such zones](../given-up-zones.md).

**How it showed.** The second of two zones was cut off and given up, and the link was mended during a power cut in the first.

- Two idle witness hosts booted first, with one data host on a restored disk. The old witness seated their heirs, and the fleet served old data, and later latched as forked.
- So it did beside two restored data disks and a witness's host that had been off, and marked lost, since before the take-over.
- With no take-over, a group waited for two data hosts and a witness's host in the first zone, and `site lose` of those did not end the wait.

**Cause.** The rule went by addresses. But the second zone has the witness's quorum, so it can seat an empty process in the first, which knows nothing of `site lose`. Nor does a host that was lost before it.

**Fix.** A witness's leader or roll call marks such a process as unvouched in the roster, unless an operator named it, and a restart on its disk keeps the mark.
The leader clears it once it has given a receipt, since no group serves beside a witness that was given up. An idle group asks for one every ten seconds. A host that is marked lost neither counts nor is waited for.
The mark and its clearing are fields that release 7 ignores, so they need no feature level.

Two other designs were rejected by reading.

- The leader could refuse to seat the process. A roll call would still seat it, and the witness would go without a voter that it could have had.
- The other voter in the first zone could vouch, as the tester suggested. One restored disk of the witness's would then count twice, beside an heir.

**Cost.** If both of a witness's disks in the first zone are replaced while its groups are stopped, those wait until an operator has recovered one with `muster recover --group`. To the second zone, that looks just like the bug.

**Still open.** A witness's host that was off during the take-over, and that the second zone does not know to be lost, is as good as a restored one. Nothing that the second zone can reach has heard of the command.
Only refusing `site lose` while that host is off would prevent it, which would make one dark host stop every take-over. That was not built.
By reading, a data host that is restored to a time when the first zone's other two were marked lost waits for neither. One restored disk of the witness's is then enough beside it.

**Tests.** `TestEmptyDisksDoNotReviveAZoneThatWasGivenUp`, `TestRebuiltDisksSpeakForTheFirstZoneOnceAGroupHasHadAReceipt`, `TestAWitnessCountsTheFirstZoneUntilThatIsMarkedLost`, and `spec/twosites.pml` with `EMPTY_DISKS`.
