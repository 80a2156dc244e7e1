# The merge of the outside checkers

A second reader (a model) read all of `tools/audit` and of the recorder at `edbca18c`, with the tester's patch, against `tools/promises` after [the merge](../one-outside-checker.md).
**Nearly everything had been ported, but some of it had become less strict.** This is what was put back.

| from | what had been eased or lost |
|---|---|
| the audit | After a rollback "of a moment ago" that ends in `recover`, the group must have served nothing meanwhile. The loss was excused without that |
| the audit | No loss excuses half of a transaction. No key that a loss covered was checked for that (`writeTwins`) |
| the audit | Versions and fences must grow also between a loss and the end of its repair |
| both | The default window of IDs, 120 s, was tried nowhere. After the pause of 40 s, every repeat was therefore too late to show anything. Three scenarios have it again (`longIDs`) |
| both | `TOOLATE` from the proxy is a breach. The programs took it for a refusal |
| the audit | The client that counts upwards must get no false `ErrLost`, and no `ErrUnknown` without a cause |
| the audit | Some Go client must really meet a loss, and some marker must have an entry. Both checks could pass empty |
| the audit | A deaf leader for 4 s, not 1 to 4. 15 kills at random, not 10. Eight floods of 6,000, not four of up to that. A witness with all five disks wiped, in every run |
| the audit | The comparison of the judge with an exhaustive search, on 5,000 histories. The new judge prunes too. It passes |
| the recorder | Two swapped disks that are swapped back need no operator. Five backups from 0.3 to 4 s ago latch, with both witnesses up |
| the recorder | Time limits had all become 60 s. They are 15 s for a copy's refusal, 20 s for a latch, and 30 s for an heir, for the dark hosts, and after `replace` |
| the recorder | Moves go on for a whole round. A storm ends with a silent power cut. All groups serve after a witness is rebuilt amid paused leaders. `hosts-back` had half its time |
| the patch | `upgrade` and `--finish` must succeed at their first try, and the backup must be made. `status` must pass after each host of a mixed fleet. Its storms had a third less time |

## What stays different

- A wide load has a tenth of the audit's default rate, and a flood is sent once, where the audit's went on for 2 s.
- No fleet has passwords off. A resize takes one step in a round, where the recorder's never paused.
- `upgrade --finish` in a storm has 180 s, as in the audit, and not the patch's 100. It is killed twice too.
- Early timers are excused beside three wrong clocks. That is just what promise 141 says.
- Once a clock has been wrong, the Go client's `ErrRejected` is not judged. The recorder judged it for aliases.

## Runs

Each ran once, with `-ease` 4 or 6, on three cores of a machine whose load was 250 to 700. The other changed scenarios were not run.

| scenario | outcome |
|---|---|
| `lose-five-backups-of-a-moment-ago`, `lose-every-data-disk`, `pause-40s-three-leaders` | held |
| `upgrade-mixed` | held. One forgery was missed, and is caught since a fix to `deadlineOf` |
| `upgrade` | **failed.** Every step of the upgrade passed, but the reading back had done only 6,694 of 7,109 keys after its 60 s. It went on at an even pace, and no answer was wrong |
| `pods-rollbacks` | all twelve faults held. **It failed at the end:** a restore was killed as it ended, and its repeat now says that it has finished, where it used to offer a new plan. `persist` now takes that for success, and the restored data is judged as before. That change has not been run |

## A second reading of `persist`

Another model read `4609d024`, and did not run it. **It is as strict, and in one way stricter.**

- The message counts only for `restore`, and only after an earlier attempt. The command prints it only if every group is open, and names this very plan as its last restore.
- The reads during the restore, `settle`, the listing and `readAll` all follow as before. So a false message would still show.
- The old code confirmed a new plan there, and restored again, which would have hidden a bad first restore. Now the first is what is judged.

One thing is no longer covered by that second restore. A repeat that says this skips the last steps of the killed command: `signAfresh`, and the wait of up to 5 s until new IDs are accepted.
`judgeLateIDs` already allows for those 5 s, and no more. If deeds are left unsigned, that is the product's fault, and the check no longer hides it.

## The loose scripts

The 61 that are named for a bug, or a lead, and need no earlier release were run against the build of that day.
57 passed. Three could not set up: two need an argument, and `two-slow-followers-and-a-dead-one-stop-timers` lost its leader. **One [showed a bug](../bugs/a-failing-callback-slowed-a-sound-one.md#a-long-lane-still-cost-the-other-callback-its-notices),** in two runs of three.
Those of upgrades from `85a9e87a`, and those with `check` or `random` in their names, were not run. Nothing replaces the random ones but the simulator and the outside check.

## A later reading

A third model read what stays different, and found no fault of the product that it is known to hide.

| what was eased | verdict |
|---|---|
| a tenth of the load | It is less strict about overload and long queues. Drills and benchmarks go higher, but judge fewer promises |
| a window of 30 s | It makes late repeats commoner, and three scenarios keep the default |
| no fleet without passwords | The fleets of `test/` and the drills have none by default |
| the deleted scripts | The second reading ran 61 of them, and the one bug that showed is fixed. The random ones are covered only by the simulator and this check |
| simulator files that need the tag `full` | CI runs that tag, so only the README's command has lost them |
| `overload` without a verdict | **Mended.** On a busy machine, making a flood took longer than the freeze for which it was meant. Floods are now made beforehand. If no write has been shed at the end, the flooders are doubled until one is, up to 64. Three runs of three on four crowded cores then had a verdict, and held |
