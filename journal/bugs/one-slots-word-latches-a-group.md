# One slot's word latches a healthy group

**Found by** the outside review of `6876a3c`.

[Proofs of a disk](a-survivor-and-a-thief-looked-alike.md) have since closed it in new witnesses too. The last part is about data groups, and the rest is from before witnesses.

**How it shows.** One `Fork`, or one roster with a rival founding, from a process that has a single voter's certificate stops the group until `recover`. So does one false mark, signed with the group's key. No write is lost.

**Cause.** Reports of forks and marks are believed without a second witness.

**What was tried.** A newer or rival era was believed only once two slots had shown its roster. A true fork then went unnoticed: if one voter of the newer era survives, the older era serves on without that era's saved writes.
`TestOneSurvivorOfANewerEraLatchesAWholeOlderOne` fails with that rule, which is kept as the mutant "a newer history needs two witnesses". The same had [happened before](../peer-reports.md#a-fork-needs-one-witness) with the older era.

**Why it stays.** That survivor and the thief each have one certificate and a boot key that the group has never seen, and can send the same bytes. A false latch costs a `recover`, and a missed fork loses writes in silence, so the report is believed.

**Why signatures would not close it.** The remaining idea is evidence that one folder cannot make: two slots' certificates would sign each founding and each mark. It was not built, because these two runs would still look alike to the group.

1. Copies of the group's disks, taken before the upgrade, are started elsewhere with 6876a3c, which signs nothing. They found a newer era and save writes. Four of them die, and the fifth meets the group.
2. There are no copies. A thief with the fifth slot's certificate makes a boot key, and sends what that survivor would have sent.

The survivor's messages rest on two secrets. One is its certificate's key, which the thief has. The other is its boot key, which the group has never seen. The group's own disks are the same in both runs, and nobody else is alive to ask.
The first run must latch, by promise 5, so the second does too. No record in the group's own log helps, since the copies are older than that record.
Signatures could close it only once no disk or build from before them may ever run again, and they would have to stay valid across the rotation of an authority, which is what ends a theft.

**The mark is alike.** One run rolls five disks back from a later era, whose leader was of 6876a3c and signed its mark with the group's key alone. In the other a thief signs the same mark. Only a group whose log has already closed the way back
to that build could demand more of the marks that continue its log. That would gain nothing, since every folder that has the group's key also has a certificate, with which to report a fork.

A second reader made this argument, and built no new fix. They also [latched a running group](../runs/security-table.md#the-cells-that-were-left) with the unmodified binary.

**Cost.** Nothing was changed, since the rule of two witnesses was not kept.

**With records** the two runs no longer look alike, since a newer era has taken the records, and the older one stops for that reason. So a data group changed in three ways.

- It believes a fork once two slots tell of it. Ignoring forks was simpler, but two eras can still serve if the witnesses have been rolled back too, and should latch when they meet. One survivor of such a fork is now missed.
- A survey ignores an unconfirmed refusal if the best log fits the records. A true refusal had a receipt, so they cover its entry.
- A claimant believes a refusal from its own era only if its log, or another slot's roster, names the speaker. Ignoring any refusal beyond the records' end was rejected: a survey may read the records just before a true one.

A witness has no records, and the argument above still holds for it, except that it has no older build. Foundings that two slots' certificates have signed would close it there. The protocol sees no certificate today, and the signatures would have to outlast the rotation of an authority. That was not built.
A thief that keeps answering surveys can also hold up any group's restart, for as long as it does so.

**Tests.** `TestOneCertificateLatchesNoDataGroupWithAFalseFork`, `TestForgedRefusalsLatchNoRestartOfADataGroup` and `TestErasThatRolledBackWitnessesHaveForkedLatchWhenTheyMeet`. For a witness, `TestOneCertificateLatchesNoWitnessWithAFalseFork`.
