# The witnesses' records say who owns a hash slot
<!-- topic: moves and backups -->

## The problem
Nothing that outlived a group's disks knew its hash slots. So each command [rebuilt that](record.md) from `moves.json`, the groups' logs and the deeds that voters had stored, and then looked for old copies to salvage.
That was about 1,700 lines, and 46 of the first 251 bugs. Three stayed open: a group wrongly named as dead was a second owner, so was one that ran on old disks during another's recovery, and a lost grow spoiled the file.

With witnesses there is one linearizable place to keep it. [ownership.pml](../spec/ownership.pml) models the rules, and [the design](../docs/internals/moves.md) states them. This entry is about what the model leaves out.
Commit `618c572e` still has the old design, with its simulated operator and `spec/move.pml`.

## Choices
| question | choice | why not otherwise |
|---|---|---|
| What are the holdings of a group that no move has touched? | Computed from the fleet's first group count | An entry that states them would need a migration of stores, and every op would then look up its hash slot |
| Who decides a founding's hash slots? | The founder, from the records that it takes. The order only signs them, and fails if they have changed | An order is made before the Take, and an era that still serves can move in between |
| A log that does not fit has a later epoch than the records | The records win | Keeping it would be a valid move, but of a fenced era, which may not have seen a bar |
| How is a bar lifted? | A bar is a serial and a group count, and the greatest stands | With a list of barred groups, a late copy of a lifting order undoes a later shrink |
| Two operators, of whom one shrinks and one undoes that | The groups that were to go get the new bar first, so the Close fails on its version | Numbering each life of a group also works, but an abandoned shrink must then close its groups and form them again |
| A witness is silent during a shrink, and keeps an open record | A closed record voids all whose base is no later | Waiting for every witness would stop a shrink for as long as one is down |
| A parcel that a founding packs again | It carries no deed, and `recover` ends by renewing deeds | The order would depend on the target's holdings too |
| A witness falls silent in the middle of a move | The leader drops it after three unanswered notes, and not after 30 s | A drop is always safe. Asking every record before each freeze only narrows the window |
| How does `status` know of an interrupted resize? | The bar says whether it has ended | An uneven map may be deliberate |

## What was given up
**Old copies are no longer salvaged.** If both groups of a finished move go back to before it, the source sets its sessions aside, and the target starts empty. The old design sent them again. Each plan lists this, and a backup or the newer disks bring them back.
That case took a third of the old rules. It also had to take a group's word for a step that the records contradict.

**A record is its group's own word.** The old design signed nothing that an operator had not signed before, and so needed `--trust-keys` after a change of key. Now a command signs only if all the records together give each hash slot one owner.
So a thief of one group can stop moves and backups with a false note, or give that group's hash slots away. It cannot get a deed for another's.

**Lending a hash slot** to a group with unread events has gone. A recover no longer begins a move, so it can empty a group only if the records show that its events had been acknowledged.

The folder's `formed` stays, since nothing else remembers a witness that has lost all five disks. So does `gone`, which is about hosts.

## What the simulator found
`TestRandomMoves` runs up to three operators at once on two or three groups, while groups and witnesses are copied, rolled back, paused and cut off. No hash slot had two owners in any seed.
Seeds 1000 to about 1500, 2000 to 2900, and 3000 to 3599 were run while the code changed, and these failed.

| seeds | whose fault | cause |
|---|---|---|
| 1176 | the product's | A retired group whose disks were of two histories could not be founded again |
| 2789 | the product's | [A record left with a former witness](bugs/a-record-at-a-former-witness-stopped-recover.md) made `recover` refuse for ever |
| five | the referee's | It asked for a receipt for another group's token in a revocation |
| one | the adversary's | A copy was counted in the wrong group |
| 1191, 1203, 1318 | the referee's | It did not know that a witness's lossy recover deletes its records |
| 2720 | the script's | It waited to recover a group that a grow had founded meanwhile |
| 3183 | the product's, **not fixed** | See below |

## What remains
- If a retired group is founded on its old disks, and the founder dies after creating one of two records, the other seems lost. `resize` then waits in vain. That [has since been fixed](bugs/an-unfinished-shrink-holds-up-a-grow.md).
  A founder on empty disks leaves a base at entry 1, which `showsService` ignores. On old disks the base is later, and `FoundingOrder` refuses a set with a lost record.
  Dropping that refusal is not plainly safe. A survey shows the same if the second record gave receipts and was then lost, and a step may be taken long after the census in which the group owned nothing. The order would then be a lossy recover that nobody confirmed.
  It [now goes ahead](bugs/a-grow-waits-for-a-record-that-was-never-made.md) if the second witness still has the group's closed record, since a witness loses all its records or none.
- A group that has lost all its records goes by the other groups' records and the logs that the plan has read. A parcel that it sent, and that is still on its way, was seen by neither. That [did give two owners](bugs/a-lost-sources-late-parcel-made-a-second-owner.md), so the target's records [now show it first](bugs/a-late-parcel-reached-a-target-that-nobody-had-asked.md). [parcel.pml](../spec/parcel.pml) checks this case.
- A pair that a resize adds takes over half of the groups, since they are dealt out by number. Their old records are never deleted. A shrink removes no witness.
- A retired group whose disks name a witness that the fleet lacks cannot be founded on them.
- A grow from 40 groups to 41 is tested only in its files. Real processes add a witness only in a grow from one group to two.
- On Kubernetes the emptied groups are closed in the operator's pod, and show as latched until the files are written outside the cluster.
- The lifting of a bar is checked by the simulator, and not by the model.
- Every step of a move sends a group's whole holdings to its witnesses. That has not been timed with hundreds of groups.
