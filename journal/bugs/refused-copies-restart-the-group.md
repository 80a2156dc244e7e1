# Copies that have been refused restart the group among themselves

**Found by** the outside review of `6876a3c`.

**How it showed.** Copies of a group's five disks were started beside the originals, and each was refused. A write was saved, and the originals were stopped. Seconds later the refused
processes were ready and served the old value. The originals were then refused in their turn, and `recover` preferred the copies' log.

**Cause.** A survey judges seals by the best log that it finds. Among the copies, that log is from before the originals' new seals, and a process kept its refusal to itself.

**Fix.** A ruling states the committed revision of the slot by which it refuses: the era, and the seat's version. The claimant stores that in its manifest before its status says `refused`, and every
survey sees it. A roster from before that revision cannot vouch for the storage, which then counts as superseded. So the group latches, the copies found no era that could outrank the originals' log,
and a plan says that entries are missing for certain. When the originals return, the group restarts by itself.

Two simpler rules were considered and not built. A flag would condemn an original that shares its directory with the refused process. A list of the refused seals would
condemn a good disk that a deposed leader had refused by an old roster. A revision does neither, since any later roster overrides it.

A second reader showed that a revision is not enough, and [the refusal now names an entry](refused-disks-of-a-trial-restart-the-group.md). Reading the code that frees disk space showed no way for it to drop a refusal, since it keeps every manifest.

**Cost.** One field in rulings, manifests and summaries, which older builds ignore. So the rule holds only if the copy and the coordinator have this build. [An older leader](copies-refused-by-an-older-build-restart-the-group.md) needed a rule of its own. A refusal costs the copy one synced write.

**Tests.** `TestRefusedCopiesDoNotRestartTheGroupAmongThemselves` and `TestARefusalInASharedDirectoryDoesNotCondemnTheOriginal`.
The simulator no longer counts such a process as an unsound slot, and fails any run in which one promises or joins without an operator's order.
