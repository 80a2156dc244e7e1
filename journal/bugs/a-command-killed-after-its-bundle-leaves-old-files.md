# A command that was killed between the bundle and the other files could not be run again

**Found by** an independent tester, on real processes.

**How it showed.** A `resize` was killed just after it had replaced the folder's bundle. Its repeat, `move`, `rebalance` and `apply` all failed with "fleet.toml does not list the fleet's groups", until `muster pull`.

**Cause.** The bundle is replaced first, and `fleet.toml` last. The next command could not tell a file that had been left behind from an operator's edit.
That held for every command that signs or catches up, and for each file that may be edited. Where the difference was one that an edit may make, `muster apply` would have published the old file, and so undone the change.

**Fix.** A command first writes `bundle.unpacking`, which has the new bundle's ID and the files that come with it, and deletes that at the end. Every command begins by finishing such a record, under the bundle's lock.
It drops one that is not of the folder's bundle, and leaves alone a file that has changed since. Hosts need no record, since `muster up` unpacks their bundle when it starts.

Writing the bundle last would not do, since the new `fleet.toml` would then look like the edit.

**Cost.** One more file and two more syncs for each change to an operator's folder.

**Tests.** `TestAChangeThatStoppedAfterItsBundleIsFinishedByTheNextCommand`, `TestAFileThatAnInterruptedCatchUpLeftIsNotTakenForAnEdit` and `TestFinishingAChangeOverwritesNoLaterEditAndUsesNoOtherBundlesFiles`.
A tester killed `user add`, `host add` and `resize` at that point, went on with four commands at once, with `6876a3c`, with a read-only folder and with an edit, and found nothing wrong.
