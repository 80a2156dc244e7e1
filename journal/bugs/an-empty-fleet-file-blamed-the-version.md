# An empty fleet.toml was blamed on the version

**Found by** [a trial of edited files](../runs/edited-files.md). It got "format is 0", and the advice to use the version that wrote it.

**Fix.** No version writes a file without a format, so the error now says that it is empty or damaged.

**Test.** `fleet.TestAnEmptyFileIsNotBlamedOnTheVersion`.
