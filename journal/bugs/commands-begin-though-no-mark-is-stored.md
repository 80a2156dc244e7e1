# `upgrade` and `move` began an outage in a fleet whose marks were not being stored

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader looked for what [needing marks](unmarked-writes-lost-without-bound.md) does to a fleet that has run without them, as one that blocks UDP has.
`muster upgrade` went through every host and ended with "Done", and such a fleet then refuses all writes. With `unmarked_writes = "allow"`, `move` froze hash slots whose parcel [cannot be sent](a-rolled-back-source-serves-beside-its-target.md).

**Cause.** None of them looked at the marks before it began.

**Fix.** `upgrade` changes nothing unless every leader has a mark stored, or unmarked writes are allowed. No hash slot is frozen while its source's marks are overdue.
Against voters of 6876a3c behind a firewall that dropped UDP, this build's `muster status --wait` failed its check `marks`, so an upgrade by hand can be checked first too.

**Cost.** `upgrade` takes ten seconds to refuse. `muster restart` does not check, since it is also a remedy. A move whose holders fall silent after the check still stays frozen until they return.

**What failed.** The check first counted the holders that were not known to be silent. A new leader knows of none, and leadership goes round in that state, so the check passed.

**Tests.** `TestAnUpgradeDoesNotBeginWhileTheHoldersStoreNoMarks` and `TestNoHashSlotIsFrozenWhileItsSourcesMarksAreOverdue`.

**A second reader** looked for a refusal on an honest fleet, and found none. `upgrade` took three groups of 6876a3c to this build. A `resize` from one group to two finished though the new hosts started 16 s late, so that no mark could be stored until then.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
