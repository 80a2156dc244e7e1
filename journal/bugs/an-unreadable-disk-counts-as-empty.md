# A file that cannot be read counts as no file

**Found by** trying troubles from public reports on `939c3e24`.

**How it showed.** A group's five disks were restored from a snapshot. Its holders' disks were intact, but belonged to root at first. The holders said that they had no mark, so the
group restarted, and gave a stale read in 5 runs of 8.

**Cause.** `Memo.Read` discarded every error.

**Fix.** One rule, for voters and for the fleet's folder: only "no such file" shows that nothing is there. We went through the product's reads, listings and stats, and found these too.

| what could not be read | was taken to mean | now |
|---|---|---|
| marks, for a survey or at the start | there is no later mark | the holder is silent, and logs why |
| marks and deeds, before pruning | they may be deleted | the subdirectory stays. If it must be set aside, its memos are still read there |
| deeds, at the start | there are none | they are read again at each question |
| `bundle` | no group was formed, nothing has moved, nothing was edited, nothing is left to unpack | an error |
| a host's bundle and its head | any bundle is newer, so a removed user could come back | an error |
| `served/`, a data directory, `operator/` | it is new, so `form` or `init` may go ahead | it counts as used |
| `admitted` | it was in use under no grow | unadmitted, until it can be read |
| `operator.key` | this is a host's folder, so its passwords may be deleted | an error |
| an editable file | it was not edited, and may be replaced | an error |
| `hosts.json`, `gone`, `ca.pem`, the replaced operators | nobody is revoked or dead; the fleet is new | an error, in commands that change the fleet |
| `fleet.toml`, `hosts.json` or `bundle`, just after a change | the change has been seen | it is read again |

Also, if a memo's first write failed, the next never synced the file's name.

**Left as they were.** `status` does without the bundle's details and the list of revoked hosts. A backup goes ahead if it cannot list the notes of losses. EIO in the middle of a log
counts as damage, which is reported, and is never taken for the log's end.

**Cost.** A restart waits while two holders of a neighbour cannot read their disks.

**What failed.** The first version answered 503 for unreadable deeds. Commands only add up what voters show, so that hid the deeds in memory and gained nothing.

**Tests.** `storage.TestAFailedLookIsNeverTakenForNothing` fails every look of a start in turn. The simulator has the fault "disk cannot be read", for any kind of look, at a file, a subdirectory or a whole directory, on one disk or all.
Its holders have no disks, so they have `server.TestAHolderThatCannotReadItsDiskSaysNothingUntilItCan`. The folder has `fleet.TestAFileThatCannotBeReadIsNotTakenForNone` and `fleet.TestAHostThatCannotReadItsBundleTakesNoOlderOne`.
