# A forged salvage or manifest went unremarked

**Found by** an independent tester (a model), on real processes, with write access to the folder.

**How it showed.** A salvage whose sessions had been changed, and whose signature had been dropped, got the same plan as the true one.
A backup's manifest put a line with the true signer's key, and the terminal's code for hidden text, into the plan of a restore.

**Cause.** Only a restore looked at the signer. The manifest's names were printed as they came.

**Fix.** `verify` shows a salvage's signer, and `recover` says "Unproved" of one that no present operator has signed. A name in a manifest that is not one plain word is quoted as soon as it is read.

**Cost.** A salvage that is read with `--data` has no key at hand, so it is always "Unproved". Both commands print its checksum, for the operator to compare.

**Tests.** `TestASalvageThatNoOperatorHasSignedIsCalledUnproved` and `TestAManifestCannotWriteLinesOrTerminalCodes`.
