# Hard links in the fake disk

For [kept logs](../large-restarts.md), `memfs` now counts a file's names. It used to treat a file that had ever been linked as shared for good, and to charge its size once for each name.

**Checked by** a reader who did not write it: stricter, since a file whose other name has gone is now overwritten or truncated, as on a real disk. The other edits to existing tests only follow new signatures.
