# An attack on moves, rollbacks and folders

[The record of moves](../record.md) had just become a cache, and [parcels](../moves-and-marks.md) had begun to wait for marks. An engineer who wrote none of that read the code,
looked for places where two features meet, and tried each on real processes, on loopback. Each attack ran once or twice, so "held" is weak evidence.

## The earlier trial, again
None of the outside trial's scripts lost a session in silence. A transaction still could not pass an alias on. The script that widened a user's keys now stops at that refusal.
A target that is rolled back just after a move still loses the sessions that it was given, but it latches, and the plan lists their hash slots.

## What broke
The model and the simulator's operators know every group. A real command knew only those that its `fleet.toml` has in service, and three of the four faults lay in that gap.

| attack | what happened | the rule now |
|---|---|---|
| shrink from three groups to two, then put back every disk and the hosts' files | `recover` said that a third of the hash slots would "start empty", and named no other owner, though the retired group was serving them. Clients lost 99 of 300 sessions. `resize` refused to bring the group back | Retired groups are asked whenever they could have sessions, so the move is made again. If they are silent, the plan names them |
| a second folder moves hash slots to a group while a shrink lingers | the shrink said "They hold no sessions: stop them" of a group with 75, and succeeded. Both `resize` and `apply` then refused to bring it back | A shrink checks again after it has retired the groups. A `resize` upward first puts such groups back at their old addresses |
| `recover` from a folder that is older than a grow | the new group was not among the "possible second owners" | An owner that the folder has no address for is silent, and the plan says when voters have other files |
| put back every disk past two moves, or past a grow and a shrink | `status` passed every check above a problem that said otherwise. `backup` refused until `recover` had deleted sessions that were being served, 75 of 300 in one run | That fails a check. `backup` accepts groups that serve each hash slot once, so a backup and a restore lose nothing |

For the last we considered letting a group keep its sessions while its epoch jumps. That changes what a log entry means, and helps only if the hash slots came back to the same group.
Two pieces of advice were wrong too. `status` called a move impossible to repeat when its target was merely silent, and blamed UDP for maps that differ after two groups were given one epoch.

## What held
- After a rollback of the whole fleet past two moves, the plan for the last target names the first source as a second owner, and that one's plan counts its sessions.
- A rollback past a grow, with the new group on empty disks, loses nothing. Nor do hashes, lists or the replies of `ONCE`, across a move that is rolled back and made again.
- A group that is put back from before a move and a restore, with no `moves.json`, has its old copy listed and deleted.
- With voters of two builds and no `moves.json`, `backup` works, `move` refuses, and `recover` lists what starts empty.
- Two groups that were given one epoch, by a confirmed plan with a silent group, are reported, and `recover` ends one.
- A Go client that stayed connected through three kinds of rollback reported each group's loss before any old value, raised no false alarm, and followed a map whose epochs had fallen.

A thief with one certificate, users' shares, `up`'s rules and storage that is set aside were only read, apart from the trial's scripts. That found nothing new.

## A wrong guess: moves do not wait seconds for marks
`client.TestWhatSurvivesFailoversSurvivesResizes` takes most of a minute, and its moves are often seen as "held". But it took as long at 2d2e0b2, before parcels waited for anything.
Its writers leave megabytes of remembered replies, which move at the default rate of 3 MiB a second, in dozens of orders for each move. On a busy machine an order took tens of milliseconds, marks included, which is about what that rate allows it.

## Limits that remain
- Under a stale folder, `recover` warns and does not refuse. If no voter that answers knows of a grow, nothing can tell.
- After two groups have had one epoch, some voters' maps stay wrong until those hash slots move again. `status` fails, and says so. That has [since been fixed](../bugs/maps-stay-wrong-after-two-owners.md).
- A backup and a restore lose the writes made between them, so the clients must stop.
