# One group's loss hid the other groups' records from searches

**Found by** an independent tester of the connectors (a model).

**How it showed.** The group with a storage's settings lost its disks. The next gateway had no `--lookup-tags`, and its searches missed all 20 records of the healthy group.

**Cause.** Missing settings were taken for a new storage, and a tag's stored name depends on whether it is a lookup.

**Fix.** Every group has a copy of the settings, from which they are made again. If there are records but no copy, a gateway refuses to guess. Storing each tag under one name would not do: a search by lookup would still miss what was written without one.

**Cost.** A gateway's start writes in every group, and waits up to `--timeout` for one that is down.

**Test.** `udsf.TestLookupTagsOutlastTheGroupOfTheSettings`.
