# A network file system counted once for each machine

**Found by** a reader of the journal (a model).

**How it would show.** Voters of several machines share one export. `restore`, `resize` and `move` find room for each machine's need, and together they fill it.

**Cause.** A disk was known by its kernel and its device.

**Fix.** A mount whose source is `server:/path` or `//server/share` is known by that. So `status` also sees witnesses that share such a volume with data.

**What remains.** Mounts of different folders of one volume, under different names of the server, or through a tunnel on loopback, still count apart. Going by the server and the size would join volumes that only have equal quotas, and so refuse a restore that fits.

**Test.** `TestANetworkFileSystemIsKnownByItsExportOnEveryMachine`, on a table of mounts. It was not run on a real network file system.
