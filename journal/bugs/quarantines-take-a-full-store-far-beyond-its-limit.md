# Quarantines took a full store far beyond its limit

**Found by** an independent tester (a model).

**How it showed.** A full store of 32 MiB grew to 59 with no client's write, as unused values went into quarantine.

**Cause.** A quarantine's entry in the index took 64 bytes and a copy of the alias. The sweeper's release adds it, and that is never refused for room.

**Fix.** The entry has only a time, a pointer and a number, and every reservation of a pool is charged for one from its take. Ties still go by the alias's text, as replicas of release 7 need.

| option | why not |
|---|---|
| charge only pools that have a quarantine | a pool can be created again with one while its values are reserved |
| refuse a release in a full store | the values would then go into quarantine a few at a time, and a long one would keep the store full for days |

**Cost.** 48 bytes of `max_store_mib` for each value in use. One in quarantine takes less than it did.

**Test.** `session.TestAQuarantineAddsNothingToAStoresMemory`.
