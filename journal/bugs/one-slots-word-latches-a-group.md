# One slot's word latches a healthy group

**Found by** the outside review of `6876a3c`.

This bug is open.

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

**Tests.** `TestOpenBugOneCertificateLatchesAGroupWithAFalseFork` and `TestOpenBugAGroupsKeyLatchesItWithAFalseMark`.
