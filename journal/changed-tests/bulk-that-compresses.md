# Bulk that compresses

Tests that need a large entry, a large snapshot or a full disk wrote zeros, or one letter many times. Those now [shrink](../compression.md) to a sixteenth or less, so nine scenarios no longer met the condition that they test.
Every such value in the simulator is now noise of the same length, and so are the fillers of `TestFullDisksStopWritesAndLoseNone` and of the tests of memory, of backups, and of the alert for an interrupted restore. `TestALargeRoundIsNotedAsTheBaseOnceItHasCommitted` writes other noise the second time, since the same would be a short diff.

The referee looked for a write's ID in the bytes of entries. It now expands them first. No limit, timing or assertion has changed.

A second reader (a model) found them as strict, by reading. Each value keeps its length, and the referee uses one function wherever it looked for an ID.
