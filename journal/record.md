# The record of moves is a cache
<!-- topic: moves and backups -->

## The problem
`moves.json`, in the operator's folder, was the one authority on who owns each hash slot. Commands compared it with the fleet, and refused when it was
behind. An outside trial copied, lost and outlived that file, on real processes:

| what was done | what happened |
|---|---|
| volumes restored from before a move, and a `recover` some time later | 74 of 300 sessions saved since were deleted. The plan said that nothing could be lost |
| two copies of the folder each moved hash slots to one group | both succeeded, and neither could back up, restore or resize again |
| `restore` from an old folder, with every group latched | it ran, and its plan counted 0 sessions on full disks |
| the file deleted | `backup`, `restore`, `resize` and `recover` were refused, with no way back |

All four come from trusting a file that people copy, in a store that exists because files get copied. A founding also took "finished" as final, so it
emptied whatever was behind that, even when it was the only copy. [The design](../docs/internals/moves.md#special-cases) has the rules that replaced this.

## The options
None of these was measured. The choice was about what can be lost.

| option | why not |
|---|---|
| more refusals, for a folder that is ahead too | each refusal needs a way out, and the only one on offer was to empty the group |
| keep the record in one group's log | that group can be rolled back or lost like any other, and then cannot be mended without its own record |
| believe what each group says it serves | one stolen certificate is enough to answer for a group, and the operator would sign the thief's move |
| believe three voters of a group | a latched group may have its best log on one disk, and a command would have to check who each of the three is |
| keep a rolled-back source's sessions at the old epoch | other maps have the new one, so clients are redirected for ever |
| **merge by highest epoch, from signed evidence, and make rolled-back moves again** | chosen. Deeds existed already, for routing |

Making a move again needed nothing new in the groups. The merge lowers the finished map for those hash slots and lists the move as unfinished, and a founding
has always frozen its group's unfinished moves. Across two moves that is not possible, since a source freezes only the next epoch. Those sessions are listed and deleted.

## What the first draft got wrong
- **A group's one deed is not enough.** When two operators move to one group, each order's deed lacks the other's hash slots, and the second overwrites the first.
  When a target is lost together with the folder, only the source knows of the move. So both now keep every deed that still proves something.
- **A founding taught a group of moves, and gave it no proof of them.** The Spin model found that. The order now carries one deed for the whole map.
  It is left out for a group with an older build, which checks a signature by encoding the order again, and would drop the field.
- **The empty parcel emptied in silence.** It existed so that a recovered target could finish a move whose parcel had been dropped. The model showed a plan that promised the
  sessions, followed by an empty parcel. Now `recover` on the serving target lists them. A source still records the empty parcel, because older builds apply the same log, and drops it unsent.
- **Two groups at one epoch could never be mended,** since a map only took higher epochs. The model found that too. The record now settles a tie.
- **We let a rolled-back move displace a later order** of the same hash slots, to save its sessions. But that order may have been carried out in entries that were rolled
  back as well, and then its epoch falls. A parcel that merely lingered displaced an order in the same way. The simulator found both, in 3 of 1,000 seeds.
- **We heard a leaderless group through three of its logs.** An install that is on one disk can still win the roll call, so it takes all five. That was 1 seed in 1,000.
- **Renewing a deed by moving a hash slot there and back** needs no new kind of entry, but two operators would race to do it. A serving group that is out of line needs an entry
  anyway, so one entry does both, and `move --renew` no longer moves anything.

## A move that only memory remembered
When both groups of a move are rolled back and the folder is lost, the only proof of the move is the deed that other voters saw in a route. They held it in memory, so after a restart of
the fleet `recover` left the move out of its plan. No session was lost by that, since the source kept them, but an epoch fell, and a plan could promise a move that the next one forgot.

| option | why not |
|---|---|
| the founding of the target keeps the deeds of its unfinished moves | it helps only after one `recover`, and the record cannot tell a move that was rolled back from an order that never began |
| store only the deeds that routes have stopped showing | a power cut loses the ones that were still shown |
| start the routing map from the stored deeds | a disk may be old or foreign, and a wrong map would then outlast a restart |
| **every voter stores the deeds that it sees, for commands alone** | chosen. It uses the same kind of file as marks, and the routing map no longer keeps deeds |

Commands now ask for those deeds even if every group serves, so that a move cannot come to light months later. A voter checks one more signature for each deed, and writes at most once in five seconds. Neither has been timed.

## Orders that regroup moves
A deed lists hash slots and epochs, and not the moves that brought them. So the merge can join two moves into one order, or leave part of one, and it cannot be made not to. The source at first compared orders with its parcels
for equality, and then, as a patch, by size. It now asks one question, in its store and in its server alike: is any of these hash slots still in a parcel at this epoch?

## What it costs
Every command that needs the record asks each group once, and a `move` or `resize` asks again at its end. `status` asks only if the folder differs from what the leaders report.
`recover` and `restore` have every process of a leaderless group read its whole log, so for a moment a voter that is still seated holds its sessions twice. None of this has been timed on a large fleet.
The first renewed deed raises a group to feature level 3, which ends the chance to roll that upgrade back. The change adds more code than the refusals that it deletes.

## A regrow that stalled
The trial also saw a retired group take 170 s to come back, once, while the clock of `recover` was jumping. A `recover` takes its term from the wall clock, and other groups
keep a mark of that era. If the clock then goes back, and the group returns on empty disks, no order may be made until the clock passes the mark. `resize` discarded that refusal,
and said only that it was waiting. With a `recover` built to run 40 s ahead, a shrink, and a regrow on empty disks, the regrow ended 41 s after that `recover`. We cannot be sure
that the trial's stall was the same. The wait is right, since the mark would latch the group, so it stays, but `resize` now prints the reason. That has no test.
