# `recover` and `restore` go by the records
<!-- topic: the protocol -->

## The problem
Both commands worked out who owned each hash slot from the operator's `moves.json`, from every other group's leader or logs, and from deeds in routes. A plan was refused beside any silent group, and could pull in other groups to salvage old parcels.
Two bugs that made second owners stayed open. A restore was resumed from a file in one folder. And the simulator ran an imitation of all this, which had drifted.

## Choices
**Steps as values.** Package `rescue` maps observations to the next step. The commands and the simulator each have a driver, and both build the same `admin.Group` from voters' statuses, so the simulator also runs the judgement of health and stamps.
The alternative was straight-line code over an interface, run as a coroutine in the simulator. It reads better, but nothing then stops it from reading a clock or starting a goroutine. It was not built.

**A plan that loses nothing reads no log and no census.** The survey shows that the log fits the records, and the founder checks that again. Only a lossy plan asks the witnesses for the hash slots, and reads the winning log to list the difference.

**A group that has lost a record may be recovered alone.** Another such group's log might be the only trace of a move. Requiring all of them in one plan would be safest, but would force an operator to recover, on empty disks, a group whose hosts are merely off.
So the plan names the groups that it has not checked. If one of them later shows that move, it gives the hash slots up, and its plan lists the loss.

**`--all` makes two plans.** No group's losses are known until its witnesses serve, so one confirmation for both would be blind.

**The groups remember a restore.** Each stores, as the restore's ID, the plan's name and its own earlier stamp, so the name can be worked out again. That needed no new format.
A list of all stamps in each group would not fit an op's key at 400 groups. A record at the witnesses would be lost in the disasters that call for a restore.
The price is that two commands with one confirmation are now the same restore. If they race to set different floors, neither can open a group, and the next plan begins afresh.

**`recover` takes three slots, and `restore` five.** A member refuses a late order of a restore that it knows to be finished. Three followers might not know yet, but all five include the leader.

## What went wrong
- A founding from no log gave every absent slot the number 0, and Raft panicked. No automatic roll call could reach that. The first scenario with three empty disks found it.
  Real processes then found that with no log the founder was always slot 0, even if that was absent.
- The floor was first read from voters' statuses, which any holder of one certificate can forge. It now comes through the group's log.
- A repair of aliases from a folder that predates a grow left the added group out. It showed as a test that passed, but took 110 s. The repair is now refused.
- A slow command could empty a group that a colleague had restored, if a power cut had since hidden that group's era. The old command had the same gap. The first order now needs the stamp that was confirmed.

## What it costs
Salvage is gone. If both groups of a move go back to before it, the moved sessions are listed as lost, though the source's old disks have a stale copy. That copy is set aside, and no command reads it.

These are whole commands, in ms, on one group with one session, on three cores of a crowded machine. The builds took turns, twice. The recover is of five emptied disks. No large input was timed.

| | restore's plan | restore | recover's plan | recover |
|---|---|---|---|---|
| 939c3e24 | 73, 91 | 297, 320 | 81, 63 | 218, 191 |
| 2d7397e1 | 95, 76 | 5,418, 5,381 | 681, 663 | 948, 936 |

Five seconds of the restore are its wait for dated IDs, during which the fleet already serves. Why a plan takes 0.6 s longer was not looked into.

## What remains
- A restore of a fleet's own backup, with whole records, could do without the clocks' births, and so without that wait.
- A restore needs every witness, and five processes in each group. If the founder refused an order that its log shows as finished, three would do.
- A witness is recovered only with five processes, though an empty one tells no more than an absent one.
- The simulator's driver does not read logs for a restore whose records are lost. Real processes test that.

## Every case of a recovery across moves

Each of these needed a rule of its own. [The manual](../docs/internals/moves.md#special-cases) has the principles.

| case | what happens |
|---|---|
| The log has a hash slot that has since left | Its sessions are set aside. The plan says "Deleted" |
| It has left and come back | The group keeps its sessions, unless another can send later ones. The plan says "Older copy" |
| The log lacks one that the records show | If no other log has it, it starts empty, and the plan says so. **Once a parcel is dropped, the target has the only copy** |
| Both groups of a move have logs from before it | The move is made again, so the source's sessions are kept. The source is founded first, with the hash slot frozen, unless the target serves. The same plan or a later one fences the target, has the source ignore earlier confirmations, and founds the target without the hash slot. A target's plan waits for a latched source that has it. A target that would pass `max_store_mib` is left out until that is raised. |
| The logs are from before several of its moves | The group with the latest copy sends it straight to the owner, in the same way. For that the plan must have read the log of every stopped group that has had it since |
| No move can be made again: a record is lost, the owner is being retired or has frozen the hash slot, the copy's group is retired, or groups await each other's parcels | The command [salvages](../docs/operate/salvage.md) the latest copy, from a winning log or a file, and sends it to the owner's founder. The order names it, and the founding loads it before it packs any parcel. The group that has the copy is founded later |
| The records show it frozen | It is packed and sent again, empty if need be |
| The target loses an install that was not settled | The source still has the parcel, and sends it again |
| The target has part of a parcel already | It unpacks only the rest |
| A parcel reaches a group that is being restored | The group takes the hash slots, and loads their sessions from the backup |
| A witness is silent | Nothing is frozen until it answers or is dropped. If a move already waits for it, it is dropped after about three seconds |
| The key that signed the order has been replaced | The target refuses the parcel until `move --finish` signs it again. The source stores that signature |
| A group has lost a record as well as its majority | It gets what the remaining records, and the logs of all such groups, leave to it. A group whose records are whole never yields, and one with a surviving record is fenced before it does. Hash slots that no group in service has start empty |
| Such a group had announced a move | The hash slots that another group's records await are frozen for that group |
| Two commands recover or restore such groups at once | As in Paxos, each bids a number at every witness. It then reads the records again, and stores a *pledge* of the holdings that it will give its groups. A witness refuses a pledge after a higher bid. A pledge counts as a whole set of records, so the later command yields, or asks for a new plan. Only `--forget-records` takes a pledge back |
| Better disks show a move that a pledge lacks | The source is founded with the hash slot frozen, and the target waits for a second plan. A pledge gains any hash slot that the group's log and some record both show to have arrived |
| Every record and log is lost | The hash slots are spread evenly over the groups in service |
