# Leads on owners and resizes
<!-- topic: moves and backups -->

Readers of the journal and a tester of resizes (all models) listed these as probably open. Those marked as run were tried on real processes, with `leads-on-resizes.py` and `every-record-is-lost-while-a-group-is-down.py` of `edbca18c`, once or twice each.

| lead | verdict |
|---|---|
| With every record lost, the first plan spreads the hash slots evenly, and a group that was only down yields | Run. That plan [needs the group in `--dead`](bugs/a-recover-gives-away-an-unheard-groups-hash-slots.md). Once started, it kept every session. A wrong word is [a limit](../docs/limits.md#disks-that-turn-up-after-their-loss-was-confirmed) |
| A retired group's disks name a witness that the fleet lacks | Run. `apply` refuses to remove a witness. A group that had a record at a witness which was no longer its own was regrown on its old disks |
| Two sources send one epoch, and their parcels displace each other | Made in the simulator, by two plans from different disks: `TestTwoSourcesThatSendOneEpochLeaveOneOwnerAndNoParcel`. One small parcel is installed, which may be the older, and both are dropped. Large ones were not tried |
| A grow puts voters on a new host that never starts | Run. The old group served and restarted, and the grow was taken back. `host remove --gone` then stopped before revoking, with "group 16385 is not serving". It now names the unformed witness, and the resize that forms it: `TestAHostsRemovalSaysHowToFormAWitnessThatAGrowHasAdded` |
| Several machines share one network file system | [Fixed, in part](bugs/a-network-file-system-counted-once-for-each-machine.md) |
| A host misses a shrink, and the next grow seats its retired voter | Run. The grow is refused until the host is back. Nothing was lost, even in a power cut after that |
| A regrown group revives a consumer of expiries | Run. It does not |
| A long `--linger` keeps `recover` out | [Fixed](bugs/a-long-linger-kept-a-recover-out.md) |
| Two moves at once give a group more ranges than its route can have | Read only. Such a route is sent in IP fragments, so it needs a network that passes those |
| A shrink does not count unread selected events | Read only. It does not. That memory is [a known issue](../docs/known-issues.md) |
| What a `recover` loses after a merge has put old addresses back | Not tried. `apply` now refuses that merge |
