# A refused copy hid its original's slow disk

**Found by** a developer (a model), with seed 54 of `TestRandomMoves`, after an unrelated change had shifted its timing.

**How it showed.** A witness did not restart in 24 minutes. One slot had a disk that took 14 s to read, and a refused copy on a quick one. The other four gave up each promise after 4 s.

**Cause.** Timeouts go by each slot's latest figure, so that a dead process delays nothing. The copy claims every two seconds, so its figure was always the latest.

**Fix.** The figure of storage that has been refused for good comes behind all others of its slot.

**Cost.** None.

**Test.** `TestARefusedCopysQuickDiskDoesNotHideItsOriginalsSlowOne`. The seed passes with only this change. Two scripted scenarios passed without it, and were dropped.
