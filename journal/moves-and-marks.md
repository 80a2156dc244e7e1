# Where moves meet marks
<!-- topic: moves and backups -->

[Marks](marks.md) notice that a group's disks have been put back to an earlier time, and [moves](moves.md) pass hash slots
between groups. Each held alone. An outside trial of 2d2e0b2, on real processes, found three faults where a move or a resize
meets something else. The other two concern [holders](holders.md) and [leaders with old files](stale-leaders.md). The design (`docs/internals/marks.md` at `c3c4afb2`) has the rules; this page says why they are so.

## A parcel waits for marks
**The problem.** Marks may miss the last second of a group's log, which we had read as "the last second of writes". But one entry
can install sessions of any age. The trial took a snapshot of a target, moved 200 old sessions to it, and restored the snapshot
0.1 s later. The source had dropped its parcel, nothing latched, and the keys got `MOVED` in a circle.

| a design | what is wrong with it |
|---|---|
| mark an install at once, and wait for nothing | it narrows the window, but the holders may be down or slow |
| keep the parcel for a fixed time | the same, and it would be the first timer in a move |
| the target serves only once it has been marked | a holder's outage would become an outage of the hash slots |
| the receipt carries the mark, and the source keeps it | the target's surveys would have to ask every group that ever gave it hash slots |
| **the target serves at once, and the source keeps the parcel until a holder has the mark** | chosen: the command waits for a holder, and no client does |

While the parcel is held, the source keeps offering it. So a target that is rolled back in that window, with no mark to show it,
simply installs the parcel again, and loses only its own last writes. After the drop, the rollback latches.

- **The freeze is marked too.** A source that is rolled back to before its freeze serves beside the target. So the drop waits for a mark of
  each side. The parcel is *sent* without waiting, for the same reason that the target serves without waiting. That leaves a window, which lasts for as long as
  none of the source's holders answers. It is the stated limit of marks, and the model has it.
- **The leader marks its map of hash slots, and not a list of installs.** Whenever the map changes it sends a mark, and it remembers the map as of the last one that was
  acknowledged. A new leader, an install of many entries and a `recover` then need no cases of their own, and nothing is added to the log.
- **A reply counts even if a later mark has overtaken it.** A busy leader sends a mark each second. Had only the reply to the latest counted, holders that take
  longer than that would have stopped every move for ever. A mark's nonce is now its index, so a late reply says what is held.
- **A holder acknowledges a mark only once it is on its disk.** It used to answer from memory, and write up to 250 ms later. A power cut is a likely reason for restoring
  volumes, so that was too little. The least time between its writes is now 20 ms, since moves wait for them.
- **Mixed builds** need no feature level. The receipt has a new field that means "not yet". An older source ignores it and an older target never sets it,
  so a move in which either is led by an older build is as exposed as it was.

If all of a group's holders are down, its moves do not finish, and `status` says why. In a fleet of two groups each side's holders are the other side's voters, so they are up whenever a move is possible.

## What the model found
The model of a move had one folder that was always right, and rollbacks that always ended in `recover`. That is why it had missed all of this.
It now has marks, unnoticed rollbacks, silent groups, and two operators with folders that are lost, behind or ahead. We ran it on the first version of the rules by which a command
rebuilds the record of moves, and it found three holes.

| the hole | the rule now |
|---|---|
| `recover` told a group that a hash slot had moved on, and left it no signature of that. If the folder was then lost while the target lacked the move, nobody served the hash slot, and no group seemed to be behind | a recovered group keeps the operator's signature of the whole record |
| After a rollback, two groups can be given one epoch. Only a higher epoch changed a group's map, so both served for ever | a group is also behind if it has the record's epoch with another owner |
| A repeated order made the source send an empty parcel, in case the target had been recovered. That emptied a hash slot which no plan had listed | no empty parcel is sent; `recover` starts the hash slot empty, and says so |

It also showed that an order in the folder which has not begun keeps the move before it from being reopened, so that a plan lists sessions as lost which could have travelled
again. We tried reopening first. The model passed, but the simulator found a run in which that lowered an epoch: the later order had been carried out, and both its groups had been
rolled back. So the order comes first, and the model's property is the weaker for it.

Our first statement of "one owner" was too strong in three ways, which are now stated limits. `recover` cannot promise one owner while other groups that were rolled back with their marks still serve.
A silent group matters even when the plan gives the recovered group nothing, since an old parcel may reach that group later. And a parcel that outlives its sender can be installed after `recover`
has found no trace of its move. The model also needs no lock on the folder any more: that rule's mutant is gone, because a finished move is no longer final.
