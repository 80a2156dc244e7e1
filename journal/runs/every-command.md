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

The faults in bold are in [one file](../bug-interrupted-publication-is-not-resumed.md), and that of `replace` in [another](../bug-restart-from-an-old-folder.md).

## Where two refusals meet

`host remove` revokes nothing while a group is down, and a group waits for the holders of its marks before a roll call. These runs looked for a deadlock. The two never made one.

| case | what happened |
|---|---|
| A power cut, and two hosts stay dead; two groups, and four | `host remove --gone` of both gave each slot an empty process. Two empty slots latch a group, so `recover` and a second run finished it |
| The same, removing one host at a time; and with one of them revoked first | **The second removal [waited for the first dead host](../bug-dead-host-is-given-voters.md).** It now ends as above |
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
So it did after a finished grow, with each of its slots emptied in turn, and with all five voters moved to other hosts. A rollback to 6876a3c found [one bug](../bug-added-group-latches-after-an-upgrade.md).

## All of them, under load

A third reader repeated the whole table once writes waited for their marks.
