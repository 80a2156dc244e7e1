# A certificate alone could change a group's records

**Found by** reading, while [terms were being bounded](a-record-took-a-term-that-no-era-could-outbid.md).

**How it showed.** One note with a high term, sent to both witnesses, outranked the real leader's notes, and the group stopped. A false Take or Delete would have ended its era too. Two false Creates would have latched its next restart.

**Cause.** A witness checked only that the sender's certificate was of that group. It knows no roster.

**Options.** Only the last was built.

| option | why not |
|---|---|
| The leader adopts the record's term, as it would a peer's | It heals the note, and not the Delete or the Create. Each message would still cost an election |
| A founding's ID is the hash of a secret, which each note shows | It needs no state. But an enrolled group has its ID already, and the ID has only 64 bits |
| Each era has a secret, which its Take sets | A leader must delete records that earlier eras have left, and lacks their secrets |
| **The group has one secret for life, its *pass*** | |

**Fix.** Any request but a Read needs the pass or an operator's proof. The pass is half of the key for tails, so no snapshot or entry gained a field. A record keeps the first that it is shown.
A `recover` from empty disks has no pass, so its Take is told the record's. Without that, a record at a witness that had missed the `recover` could never be deleted. An order proves only requests for its own era.

**What went wrong.** A group that is grown again on empty disks has a new pass, so it could not delete its closed record, and never rejoined that witness. A second reader found that. Leaders now leave closed records alone (`TestAClosedRecordKeepsNoGroupFromAWitness`).

**Cost.** Sixteen bytes in each request and reply, and one comparison. Tails have 128 fresh bits of key in each era, where they had 256. The model did not change: it has no thief, and the pass only refuses steps.

**What is still open.** The pass is on the disks, so a thief who has one of those too can still stop the group. Copies of disks must be able to take the records, since a restart looks the same. To close that, a witness would have to hear
three slots' certificates for a Take, and two for each note, which doubles the notes on every write's path. A witness that has none of the group's records also believes the first Create that it gets.
A second reader [sees a cheaper fix](../what-thieves-keep.md).

**Tests.** `TestOneCertificateChangesNoRecord`, `TestARecoverFromEmptyDisksGetsThePassBack` and `TestOnlyThePassOrAnOperatorChangesARecord`. `TestOpenBugAStolenDiskAndCertificateStopAServingGroup` shows the rest.
