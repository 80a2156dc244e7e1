# `recover`, `restore`, `move` and `backup` under four faults

A second reader ran each command against two groups of real voters on one machine, with 632 sessions and no other load. Each case ran once.
After each, the fleet had to become healthy and every session was read back. Each backup that was made was also restored and read back. No session was lost.

- **A stale folder** is a copy from before a grow to three groups.
- **A power cut** kills all ten voters and starts them again, with `roll_call = "manual"`, so that both groups latch.
- **A dead host** is one voter of each group killed. Where the command refused, those were started again.
- For `recover`, group 0 had also lost two disks, except in the power cut.

| | from a stale folder | after a power cut | beside a dead host | killed halfway, and run again |
|---|---|---|---|---|
| `recover` | catches up, and finishes | finishes | refuses, names the slot, and says to start a process there; then finishes | killed once the group served: says that it needs no recovery, which was true |
| `restore` | catches up, and fills three groups | finishes | refuses likewise, with nothing changed; then finishes | killed after the emptying: `backup` and `move` refuse and say why, and the same confirmation finishes, also after all ten voters have restarted |
| `move` | catches up, and finishes | refuses with nothing frozen, and points to `status`; finishes after `recover` | refuses, since its target is degraded; then finishes | finishes, also after all ten voters have restarted |
| `backup` | refuses, and says to run `pull`; then finishes | refuses, and points to `status`; finishes after `recover` | finishes | `restore` refuses the partial backup, and a second `backup` into the same folder finishes |

## Further cases

These had 32 sessions.

| case | outcome |
|---|---|
| `restore` is killed with one group emptied and the other still serving | The same confirmation finishes it. If all voters restart first, it is refused, and a new plan finishes it. |
| a `recover` after three lost disks is killed before its repair of aliases | It lost two sessions, within what its plan had said. Run again, it did not say that aliases were still closed. [That is fixed.](../bugs/recover-says-that-nothing-is-left-to-do.md) |
| a group waits for its holders, whose group is dead, with two groups and with four | `recover` asks for `--dead`, and the group then serves with its aliases closed. With two groups it also refuses writes, and `status` says so. The printed `recover --aliases` works once the other group is back. |
| three groups of five are rolled back past two moves, and recovered target first, from two folders in turn | Every session is kept. |
| a fleet is rolled back past two shrinks | The advice went in a circle, and a plan would have deleted the only copy. [That is fixed.](../bugs/a-later-deed-hides-the-only-copy.md) |
| the same, at feature level 3 | The plan lists the deletion. The repair of aliases then waited for hash slots that nobody served. [That is fixed.](../bugs/the-repair-of-aliases-waits-for-unserved-hash-slots.md) |
| five empty disks beside three paused voters | No `--dead` was asked for. [That is fixed.](../bugs/five-empty-disks-need-no-word-on-the-dead.md) |
| one group runs 6876a3c and the other this build | `move` refuses until both are upgraded. `backup`, `restore`, and a `recover` of the older group finish. |
| two moves are frozen under 6876a3c, one of them with no sessions, and then only their source or only their target is upgraded | Both arrive, with every session. A third group's map can stay behind until `move --finish`, as it does when no group is upgraded. |
