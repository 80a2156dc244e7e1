# The outside check comes into the repository

The check of [the promises](../../tools/promises/PROMISES.md) was written for `6876a3c`, outside the repository. One adapted copy was lost, and [its successor was weaker](../runs/promises.md#the-second-check).
So this one starts again from the original, which is commit `61bbb12d`. `git log -p 61bbb12d.. -- tools/promises` shows every difference, and each is listed here.

The 21 original scenarios keep their faults, times, loads, limits and seeds, and the judge keeps every rule.

| no. | difference | why it is as strict |
|--:|---|---|
| 1 | `go run` and `-muster` replace the script and `$MUSTER` | It runs the same scenarios |
| 2 | Every ID that could reach a store is dated, and is made where the old one was | Repeats have the same times and demands. Undated IDs are to be refused |
| 3 | `TOOLATE` is a documented word. It refuses one attempt, leaves an earlier one in doubt, and ends the repeats | The refused value must never be read. A finished write's repeat must still get its first reply. A new rule makes `TOOLATE` a breach within the window, unless a `recover` was confirmed since five seconds before the ID's date |
| 4 | When it mends a group or shows a plan, the operator gives `--dead` if `recover` asks, for that group's voters only | Without it there is no plan. It is true, since each slot then has one process. Losses count as before. `fork-recover`, where it would be false, gives none. **More lenient in one way:** a group counts as mended though the operator had to say more |
| 5 | If a confirmed `recover` fails and advises `--aliases`, the operator runs that once | Otherwise the group could stay closed to aliases, and their load would test nothing. It counts within the same minute |
| 6 | Each address is also asked for its status three times a second. A process that has said `refused` may be ready only after a `replace` that names it, or a `recover` of its group | A new rule. No wait for `refused` was changed, since each is for copied, foreign or superseded data, and never for a process that now says `waiting` |
| 7 | Two more forgeries, for the rules of 3 and 6 | Added |
| 8 | Four more scenarios: `freezes-past-replies`, `forgotten-repeat`, `lost-repeat` and `fork-recover-dead` | Added last, so that no seed changes. Replies now outlive the 38 s of `freezes`, so the first has the same faults for 68 s |
| 9 | Promises 113 to 132 | Added. Numbers 1 to 112 are as they were, apart from 55 |
| 10 | The four longest files are split | No line changed, apart from imports. `git show --color-moved` shows that |
| 11 | `-witnesses`, its scenario and promise 133. Witnesses have hosts of their own, except where machines run `muster up`. They lose power with the rest at the end, and `-with-marks` spares their hosts too | Added. Without the flag there are none. With it every demand is the same, and "the whole fleet's disks" are the data groups' |
| 12 | A token for another alias or key may get `REVOKED`, which is now the documented word, as well as `ERR` | It must still be refused, and a read must now show that no session was made |

## What was left alone

The earlier copies also changed scenarios that the product had begun to fail. These fail as they were written, because the promise is one of the project's requirements:

- Five voters that are killed and move must rejoin with no operator.
- A group that restarts must serve while its neighbour is down, and a group's outage must not stop the other's writes.

## What it lacks

- `late-repeat` and `late-go-repeat` hold an attempt back for about 38 s, which no longer outlasts a reply. `forgotten-repeat` and the audit's spliced fleet do.
- It has none of the 36 scenarios that the second copy added, nor the drain of 300 voters. Its own drain moves 6 of 40.
- It never copies or restores a witness's disks. The audit starts no witnesses at all.
- Its operator never gives `--side`, so a `recover` that asks for one fails the scenario.

## A second reader's verdict

The sources at `61bbb12d` are the original's, byte for byte, and the split of row 10 changes only imports. Every later difference is in the table. Rows 1, 2 and 5 to 12 are as strict.

- **Row 3 was easier.** The Go client's calls on aliases, its takeovers and `late-go-repeat` accepted a `TOOLATE` without recording it, so the new rule never saw those. The function that accepts the word now records it.
- **Row 4 stays more lenient,** as it says. No plan can be had without `--dead`, and the wait for an operator still counts as a breach of promise 4.
