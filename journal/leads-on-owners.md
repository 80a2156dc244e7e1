# Leads on owners that were not fixed
<!-- topic: moves and backups -->

Readers of the journal (models) listed these as probably open. Each was judged by reading today's code, and none was run.

| lead | verdict |
|---|---|
| With every record lost, the first plan spreads the hash slots evenly, and a group that was only down yields | That plan [needs each such group in `--dead`](bugs/a-recover-gives-away-an-unheard-groups-hash-slots.md). A wrong word is [a known issue](../docs/known-issues.md) |
| A retired group's disks name a witness that the fleet lacks | No command removes a witness, and `apply` refuses an edit that does |
| A lost source comes back, and its parcel displaces another sender's | It gets no receipt, so it sends nothing more. A batch that is in the network already may be installed in place of the recovered source's. It has what clients last saw |
| A grow puts voters on a new host that never starts | Nothing can ask that host beforehand, since the grow writes its join file. The old groups serve, and [keep their witnesses](bugs/a-grow-gave-groups-to-witnesses-that-were-not-formed.md) |
| Several machines share one network file system, and a plan counts each one's need alone | Open. A disk is known by its kernel and its device. There was no such file system to test on |
