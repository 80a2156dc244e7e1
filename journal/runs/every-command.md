# Every command, at a bad time

Someone who had not written the commands ran each that changes the fleet, apart from `recover`, `restore` and `move`, in six conditions. The fleet had three groups on six hosts and a spare,
each host a `muster up` on a loopback address of one machine, with no TLS. A client wrote throughout, and at the end every acknowledged key was read back and `status --wait` had to pass.
Each cell was run once before the fixes below, and once after. **No acknowledged write was lost.**

- **Old folder:** it had missed a new user, a resize and the move of a voter.
- **Power cut:** every host was killed. The command ran while they were off, and in another run as they started.
- **Dead host:** one host was killed for good, and in another run did not come back from a power cut.
- **Killed:** the command was killed after 10 ms, and then 35% later each time, until a run ended by itself or the delay reached 8 s.

"Again" means that it refused, said why, and finished when run again once the fleet served. "Remove" means that it refused, and finished after `host remove --gone`.

| command | old folder | power cut | dead host | killed |
|---|---|---|---|---|
| `form`, of a formed fleet | finished | again, or finished | finished. With the power cut it timed out, and showed why | finished |
| `resize`, up | finished | again, or finished | finished. With the power cut, remove | finished |
| `resize`, down | finished | again, or finished | remove | finished |
| `rebalance` | finished | again | remove | finished |
| `host add`, `apply` | finished | finished; with the hosts off, said to run `apply` later | finished | finished |
| `host remove` of a live host | finished | again | remove | finished |
| `replace` | finished, **but did not catch up** | again, or finished | finished | finished |
| `restart` | finished | again | remove | finished |
| `upgrade` | finished | refused; the restart had upgraded the hosts | remove | finished |
| `rotate certificates`, `authority`, `password` | finished | again | asked for `--unchecked`, and finished | **waited for ever**; now finishes |
| `rotate routes` | finished | again | finished. With the power cut, refused until `--unchecked` | finished |
| `rotate hints`, `operator` | finished | again, or finished | finished | finished |
| `user add`, `set`, `remove`, `rotate begin` and `cancel` | finished | finished | finished | **the change could stay unsent**; now it arrives, and the command may say that it is made already |
| `user rotate finish` | finished | again | asked for `--unchecked`, and finished | **refused for ever**; now finishes |

The faults in bold are in [one file](../bugs/interrupted-publication-is-not-resumed.md), and that of `replace` in [another](../bugs/restart-from-an-old-folder.md).

## Where two refusals meet

`host remove` revokes nothing while a group is down, and a group waits for the holders of its marks before a roll call. These runs looked for a deadlock. The two never made one.

| case | what happened |
|---|---|
| A power cut, and two hosts stay dead; two groups, and four | `host remove --gone` of both gave each slot an empty process. Two empty slots latch a group, so `recover` and a second run finished it |
| The same, removing one host at a time; and with one of them revoked first | **The second removal [waited for the first dead host](../bugs/dead-host-is-given-voters.md).** It now ends as above |
| Three hosts stay dead | The same steps. Four of 40 keys were lost, by a confirmed plan which said that they could be |
| Two hosts die with no power cut, one of them silently | They were removed one at a time |
| A dead host, and a power cut during or after a shrink | The host was removed, and the next `resize` finished |
| A grow onto a host that never starts | `host remove --gone`, `resize` and `host remove --gone` again, as `status` advised |
| A grow from one or two groups onto five hosts that never start, and then a power cut | The old groups served until the cut, and then waited for the new group's voters, which `status` named. Resizing back freed them with no `recover` |
| `host remove --gone` of three live hosts whose HTTP ports are cut off | It refused, since the others followed a leader there |
| A power cut as a grow moves hash slots; and one after a grow by 6876a3c, with this build started in its place | Every group restarted by itself |

## Again, under load

Another reader repeated this for `resize`, `recover`, `restore` and `form` after they had changed, on three groups and six hosts. Sixteen clients each read a key and wrote it as fast as they could, a few hundred times a second in all, on a crowded machine.
Every read had to give the last acknowledged value, or one that was in doubt. A key could go back once for each confirmed plan that said so, and for `restore` no further than the backup. **No other answer was seen.**
Here the power was cut while the command ran.

| command | old folder | power cut | dead host | killed |
|---|---|---|---|---|
| `resize` up, down and up again | finished | finished when run again | finished; down, remove | finished |
| `recover --all`, with `roll_call = "manual"` | finished | a new plan finished | remove | finished |
| `recover` of five empty disks | finished | a new plan finished | remove | finished |
| `restore` | finished | a new plan finished | remove | a new plan finished |
| `form` | finished | finished when run again | timed out, and finished once the host was back | finished |

A killed `restore` may have done its work. Running it again then offers a new plan, which says that it would lose what has been written since.
The first two runs of that cell reported keys that went back twice. The script had confirmed such plans without counting them. The third run counted them, and had only 272 writes.

A grow or a regrow was also cut at 19 moments, and the next `resize` always finished. At the five moments after the added group had begun to serve, every group restarted by itself.
So it did after a finished grow, with each of its slots emptied in turn, and with all five voters moved to other hosts. A rollback to 6876a3c found [one bug](../bugs/added-group-latches-after-an-upgrade.md).

## All of them, under load

A third reader repeated the whole table once writes waited for their marks.
The fleet had three or four groups on seven hosts, each a `muster up` at its own address on one machine, with TLS and a password. Their data was in memory, so a "power cut" killed every process and lost no unsynced bytes.
Twelve clients made about 500 writes a second in all, half to new keys and half to keys that they had just read. At the end every key was read back.
A key could go back only across a confirmed `restore`, no further than its backup, or by a second at the fault before a `recover` of emptied disks. **No other answer was seen, and no command outlasted its timeout.**

Each cell was run once on each of two builds, the second a few commits after `10ed1933`. The power was cut at a random moment soon after the command began, so a quick command had often ended.
The old folder had missed a user, a move of hash slots, new keys for routes and, except for `replace`, a grow and the move of a voter.

| command | old folder | power cut | dead host | killed |
|---|---|---|---|---|
| `backup`, which was then restored | said to `pull`, and then finished | again, or finished | finished | finished |
| `restore` | finished | finished | remove | finished, with a new plan each time |
| `resize` down and up | finished | finished; once `status` asked for `apply` | remove | finished |
| `move`, and `move --finish` | finished | finished | remove | finished |
| `replace --all` | finished | **succeeded, having done nothing.** It now names `recover`, which lost nothing | finished | finished |
| `host remove` | finished | again, or finished | remove | finished |
| `host remove --gone` | finished | finished | finished | finished |
| `rotate certificates`, `authority`, `password` | finished | again, or finished | asked for `--unchecked`, and finished | finished |
| `rotate routes`, `hints`, `operator` | finished | again, or finished | finished | finished |
| `upgrade` from 6876a3c, and back | finished | the restart had changed the build | remove | again |
| `form` of a formed fleet | finished | finished | finished | finished |
| `restart` | finished | again | remove | again |
| `recover --all`, with two disks of two groups emptied | finished | again | remove | finished, or found nothing left to recover |

The fault in bold has [its own file](../bugs/replace-all-succeeds-without-hearing-a-group.md).

**A host that dies during a restore.** In eight runs one or two hosts died for good as the groups were being emptied, loaded or opened, in four of them with a power cut.
Each restore finished, some only after `host remove --gone`. The guide to backups had said that a dead voter never holds one up, and has been corrected.

**Commands in a random order.** Another 26 fleets each had up to nine commands, and 125 of those were struck while they ran: by a kill, a power cut, or a host that froze, restarted, lost its disk or died for good.
A failed command was often left until after the next, or was run again from the other operator's folder. Five runs began on 6876a3c, and went back to it at the end, as `status` said that they could. The script followed the advice of `status`, and ended with a power cut.
All but three ended healthy. One was ended early by a fault in the script, and two are explained by the first point below, and passed when they were repeated with the right advice.
One further run was stopped by hand, since the script overlooked some of the advice, and passed once that was mended. Where the script resumed a restore on that advice, it allowed any later write to be lost, so those runs show less.

- [`status` blamed UDP](../bugs/status-blames-udp-after-a-new-key.md) after a power cut between `rotate operator` and `move --finish`.
- [A refusal suggested `--gone` for a live host.](../bugs/a-live-host-is-suggested-as-gone.md)
- `rebalance --move` [gave a voter to a host that was gone](../bugs/dead-host-is-given-voters.md), which the runbook said that it would not.

A grow still places voters on a host that is down, and then times out, whereupon `status` names the way out. And `status` does not mention a `host remove --gone` that stopped before it revoked the host. Only the command itself says to run it again.
The first `form` of a fleet, the `user` commands, `apply` and Kubernetes were not tried again.
