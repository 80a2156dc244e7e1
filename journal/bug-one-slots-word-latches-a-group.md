# One slot's word latches a healthy group

This bug is open.

**How it shows.** One `Fork`, or one roster with a rival founding, from a process that has a single voter's certificate stops the group until `recover`. So does one false mark, signed with the group's key. No write is lost.

**Cause.** Reports of forks and marks are believed without a second witness.

**What was tried.** A newer or rival era was believed only once two slots had shown its roster. A true fork then went unnoticed: if one voter of the newer era survives, the older era serves on without that era's saved writes.
`TestOneSurvivorOfANewerEraLatchesAWholeOlderOne` fails with that rule, which is kept as the mutant "a newer history needs two witnesses". The same had [happened before](peer-reports.md#a-fork-needs-one-witness) with the older era.

**Why it stays.** That survivor and the thief each have one certificate and a boot key that the group has never seen, and can send the same bytes. A false latch costs a `recover`, and a missed fork loses writes in silence, so the report is believed.

A fix needs evidence that one folder cannot make: two slots' certificates would have to sign each founding and each mark. That is a new format for both. It would also have to trust retired authorities
for as long as an era or a mark lasts, or miss the true forks and rollbacks from before a rotation, and a rotation is what ends a theft. It was not built.

**Tests.** `TestOpenBugOneCertificateLatchesAGroupWithAFalseFork` and `TestOpenBugAGroupsKeyLatchesItWithAFalseMark`.
