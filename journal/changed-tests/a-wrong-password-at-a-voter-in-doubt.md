# A wrong password at a voter in doubt

The outside check sends a wrong password to any process, and demanded `WRONGPASS`. A voter on a host now [refuses every login](../../docs/operate/users.md) with `CLUSTERDOWN` until a majority has shown it the latest users.
So `machines` (seed 8401) reported promise 89 at a removed host that had come back on its snapshot, though that had admitted nobody.

The check now also accepts that one refusal, by its text, and only in fleets whose hosts run `muster up`. After either refusal it now sends a read on the same connection, which must get `NOAUTH`. It did not try that before.

**Second reading** (another model): as strict for promise 89, since no other reply passes, and the read shows that nobody was admitted.
