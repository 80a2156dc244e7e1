# The outside check without marks

These are changes to [`tools/promises`](../../tools/promises/PROMISES.md), by a checker who wrote none of Muster. No time limit, rate or seed has changed. [The runs](../runs/promises.md#every-run) are listed apart.

## To fit the product

| what | it asserted | it asserts | why that is as strict |
|---|---|---|---|
| `-witnesses` is gone | one run with marks, and one with witnesses | the second | No fleet has marks. Every scenario is kept, in its place in the list |
| the operator | named silent voters as `--dead` when asked | names no data voter | `recover` must now work without that word. A lost *witness* is still named, as the runbook requires |
| four `old-disks` and four `fork` scenarios | were `lossy`: repeats, pipelines, `ErrLost` and the last `status` went unjudged | all of those | Stricter. Only `lost-repeat` and `owners`, whose operator confirms a loss, are `lossy` |
| `/readyz` in a `lossy` scenario | a slot's era might go back at one address | it never goes back | Stricter |
| `fork-recover` | `recover` might refuse | it must succeed, and the old voters then give no result | Stricter |
| `fork-recover-dead`, now `-with-witnesses` | no fork after `--dead` | the same as `fork-recover`, and the old voters then reach the witnesses again | Without `--dead` the two were one scenario. The old voters used to stay cut off from the witnesses |
| `old-disks-holders-down`, now `-witnesses-down` | old disks serve nothing while the other group is down, and then latch | the same, with both witnesses down | They now have the evidence |
| "kill the whole fleet, with three on old disks" | restarted the other group twice | restarts the witnesses with it | The same |
| "kill three to five" | no result while four slots had a process | no result while two have one. Then four must become ready unaided, and then five | Any three current disks now restart a group. The ban is as long, and the restart of four is a new demand |
| keeping the fleet's files from a machine | closed its data voters' HTTP ports | closes its witnesses' too | The files could have come by those |
| set-up | made the witnesses' hosts last | makes them first | No fault or load has begun. It saves 25 s a scenario |
| the documented errors | | `NEEDS` is one | It is in the table of errors |
| promise 113 | only `recover --group` might seat a refused process | `recover --all` may too | Only `owners` runs that |

## Mistakes of the check

| seed | mistake | change | why that is as strict |
|--:|---|---|---|
| 9301 | After `replace`, every old file with a `-` in its name had to be set aside. That took `known-witnesses.json` for a log. The old logs and snapshot were under `*.aside` | That one file is left out | It must still be untouched while the process is refused |
| 9301 | After five moved voters had latched, by a known issue, `disks` waited for them a second time. It ran out of time, and read nothing back | The operator comes after the first wait and the Go client's | The first wait, as long as before, now breaks promise 34 too. Nothing changes if it succeeds |
| 9301 | `drain` saw that an heir had won, asked it again just after an election, and took its silence for a defeat. It killed the heir, and in the end restarted the superseded disk, which was rightly refused | It goes by the answer that ended its wait. So does the fault with copies beside their originals | The wait and its demand are the same |
| 9302 | `owners` asked `/readyz` only after a `recover`, which excused the forged refusal | It asks all the time, as the others do | Stricter |
| 9303 | `site return` rebuilt refused voters, as it is documented to, and the check saw no operator | That command may seat its own zone's processes while it runs | No other zone's, and no other `site` command |
| 9305 | A disk still had another voter's log, from an earlier swap. `replace` left that where it was, as the runbook says, and the check wanted it set aside | The check notes whose files it gives to another voter. Those may stay, and a breach names its files | A voter's own files must still be set aside, and none may be lost |

## New

`features`, `features-moves` and `features-copies` put the old faults under a load of puts, patches, searches, lookups, events, timers and fenced owners.
`owners` takes any of three groups back across moves, `both-witnesses` harms both at once, and `sites` loses zones. Seven new forgeries show that the new judges can fail.

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict or stricter.** The ban in "kill three to five" covers fewer processes, as the design requires. No correction hides a breach: the latch after five voters have moved is still reported.
