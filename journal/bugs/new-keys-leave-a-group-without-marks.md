# `rotate routes` voided the marks while the holders were silent

**Found by** the outside review of `6876a3c`.

**How it showed.** With UDP lost, `rotate routes` succeeded. A rollback that had already happened was then never noticed, and nor was a later one, since no new mark arrived.

**Cause.** Its only check was that every group served. `host remove` had the same gap.

**Fix.** Both change no key until each leader has receipts from four voters of each neighbour, which is what a roll call would need. Afterwards they wait until each leader has a mark stored under its new key, and fail if one has not.

**Cost.** They refuse while two voters of one neighbouring group are down. `--unchecked` still skips both steps, since it is the remedy for a false mark.
A group still has no marks from when its holders get the new keys until its leader does. On Kubernetes the command cannot wait for that, so run `muster status --wait` after applying the manifests.

**Tests.** `TestTheKeysForRoutesAreNotRotatedWhileTheHoldersStoreNoMarks` and `TestHostRemoveRenewsNoKeyWhileTheHoldersStoreNoMarks`.

**A second reader** added the test of `host remove`, and saw it fail without the check. The command finishes when it is run again after the holders are mended.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
