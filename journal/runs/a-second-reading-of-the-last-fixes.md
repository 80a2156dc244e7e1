# A second reading of the last fixes

A model that wrote none of this code read it, and tried to break it. Where no run is named, the verdict comes from reading.

## What was wrong

| change | find | outcome |
|---|---|---|
| a repeated `migrate` | On shared hosts it still waited in vain, since it looked at the witnesses first, and those start only with the files | Mended. `TestAMigrationSendsTheFilesToHostsThatItsWitnessesShare` failed before. Its twin [had a race](../changed-tests/a-repeated-migrate-waits-for-its-hosts.md) |
| a pipeline's order, first version | Its two redirects named two voters. go-redis, against a mock of those replies, kept the older value in 5 runs of 5 | Its author mended it. go-redis now returns an error, and applies only the first write |
| an unproved copy, first version | A plan without files took a trial's log from a latched group outside the plan, as a scenario showed | Its author mended it |
| needless `missed` | Two cases had moved to the limits, though the proof does not cover them | They are a known issue again |
| the outside check | It accepted `ErrOverloaded` without evidence | [Mended](../changed-tests/three-false-alarms-of-the-outside-check.md#the-evidence-of-an-overload). `pods-resizing` then had 636,761 calls and no breach. No voter refused that client in it, so only a unit test has the excuse |

## What held

| change | verdict |
|---|---|
| a laggard holds up no move | The condition is again that of `edbca18c` |
| `--copy` and `NAME:forks` | Sound, also where two groups lack one hash slot at different epochs |
| CI | The split tests have the same protocols and seeds, and the full tier the same counts. `differ_when_full` lists every other package that the tag changes, and compiling with `-exec true` leaves no cached pass |
| lookups and consumers before `--finish` | Only the founder judges the consumers, and a lookup changes no state, so mixed builds cannot diverge |
| a refused connection that is never idle | 512 callers shared one rueidis client through 16 moves. Refusals lasted under 1 ms, and the counter equalled the successful calls. A sender that never lets its socket drain would be refused until it did |
| go-redis and rueidis as a limit | Accepted. They send two parts of one pipeline to two voters at once, and a real Redis would run the later part at once. That was not run. Repeating the earlier redirect might spare rueidis's read |
| a plan's own groups need no proof | Accepted, since the operator confirms that those groups go on from those logs. A group that the plan then drops for lack of room stays exempt |
| two eras in one data directory | One voter gives only its latest log, which `recover` then asks about. Two voters' logs are a known issue |
| the guard of credentials | No way round was found through moves, stand-ins, removed hosts or the passwords file. Restored or shared witnesses are the limit that was proved |

## Remainders that are no limits

A password that is set again could be remembered, unless an earlier release dropped it. And `resize` could refuse loose pods. Neither has a proof, so both are known issues.
A fleet that keeps `--zones prefer` can lose a majority with one zone. That breaks no promise, and `status` fails it.
