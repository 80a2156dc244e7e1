# The outside check of sites and overload

At `dcde36b3`, with seed 15621, these two scenarios of `tools/promises` failed, among others. A model reran them at `5a66de25`, on eight cores of a machine whose load was 280 to 500.

    go run ./tools/promises -seed 15621 -only '^(sites|overload)$' -keep

## `sites`: the check was wrong

It counted 1,608 good calls that got `TOOLATE`. That record was not kept. The rerun counted 156:

| seconds | event |
|--:|---|
| 40.5 | `recover` begins. The records are in doubt, so it goes by clocks, and also refuses the IDs of the next 5 s |
| 43.015 | the load makes an ID for a handover, whose outcome becomes unknown |
| 47.302 | the date of the last ID that got `TOOLATE` |
| 47.578 | `recover` returns, having waited for that |
| 48.4 | `site lose` has ended, and the check stops excusing `ErrTooLate` |
| 51.0 | the load stops repeating the handover, after 910 replies of `TOOLATE` |

All 156 were repeats of that one ID. No ID from after the return of `recover` was refused. In the first run too, promise 114, which goes by each ID's date, held.
Two fixes were wrongly suspected: those of [slow clocks](../bugs/slow-clocks-let-a-recover-lower-fences.md) and of [a recover without two slots](../bugs/a-recover-without-two-slots-applied-an-id-twice.md).

The check [now goes by the ID's date](../changed-tests/an-old-id-that-was-repeated-past-a-recover.md). It passed two runs of two, and both repeated such an ID for seconds after `recover`.

## `overload`: the flood does not always overload

The scenario ends without a verdict if no write is shed. Two builds each ran it five times:

| build | writes shed |
|---|---|
| `385c47fb`, before the last fixes | 31,003, 0, 18,246, 0, 37,736 |
| `5a66de25` | 0, 18,680, 0, 15,528, 43,282 |

So those fixes did not cause it. None of the ten records had a breach.

The likely cause, from reading `internal/serve/frontend/overload.go`: a leader sheds only if its unread input does not shrink, or it has lacked room for half a second, and it gets time to catch up after a pause.
Each of the four flooders sends 6,000 writes and waits for all the replies, so the input mostly shrinks. In one run that shed nothing, a leader had served a whole flood 0.4 s after its followers were thawed.
No run was made on a quiet machine, so the part that the machine's load played is not known.

The scenario was [mended later](../changed-tests/the-merge-of-the-outside-checkers.md#a-later-reading).
