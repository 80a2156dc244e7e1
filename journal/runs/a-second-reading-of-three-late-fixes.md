# A second reading of three late fixes

A model that wrote none of them read them at `0d7bc322`, for a few minutes. It confirmed three gaps with unit tests that were not kept, ran no fleet, and mended nothing.

## Pods that may share a zone (`f88d5076`)

**A group with all five pods in one zone passes.** `CheckPlaced` counts each group's own zones, so it takes that group for a fleet of one zone. `status` counts the whole fleet's.
With loose pods in the zones `aabbc` and `aaaaa`, `placement` failed and `CheckPlaced` returned nil. So `move`, `resize`, `migrate` and `restore` would put sessions there. `formOne` passes only one group, so `form` would too.

The smallest mend is to count zones as `placement` does, over every group and witness, and to give `formOne` that count.

## The writes of a program that hung up (`7ff6e73a`)

Each case begins with `sendBeyondTheWindow("INCR a", write)`. Another connection then sends a command.

| the write | the later command | it waited |
|---|---|---|
| `LOOKUP.RESERVE x n k` | `GET x` | yes |
| `SESSION.CREATE k smf v LOOKUP n x RESERVE` | `GET k` | yes |
| the same | `LOOKUP.RESERVE x n other`, or `GET x` | **no** |
| `SESSION.CREATE k v ALIAS x RESERVE` | `GET x` | **no** |
| `OWNER.FENCE k old`, or `SESSION.TAKEOVER old new` | `SESSION.UPDATE k v IFOWNER old` | **no** |

- **A will leaves out the hash slots of what a write reserves,** though its job has them. So a later program can take the alias first. `makeWill` should add the routes that `reserving.parse` finds.
- **A will has nothing for a write to every group.** From reading, such a write never becomes an orphan either, and `fleetWrite.alone` waits for no orphan or will. So it can also overtake a hung-up program's writes.
  `makeWill` should mark every hash slot for a fence or a take-over, and `alone` should call `awaitOrphansIn` for them. A dead group would then hold up more commands.

Both break the order that the proxy's manual promises after a hang-up. Neither concerns a write that was acknowledged.

From reading, lone commands and runs of `GET`s bypass nothing: neither begins while there is an orphan or a will.

## A password that is given back (`cfbb3d8b`)

Reading found no gap. Drafts, merges, `status` and running voters all use `SetDefault`, and no command takes a chosen password for another user.

## The known issues

None is a lost write, or a wrong answer to a client. Two are wrong reports to an operator: `site lose` may say that a witness has restarted, and `top` counts a sweep as the user `default`.
The hash slots that "start empty" after a move had lost their sessions with all of the target's disks.

## What came of it

Zones are now counted over all the data groups (`TestAGroupInOneZoneIsRefusedWhereOthersHaveSeveral`), and a will has what its writes reserve (`TestAWillHasWhatItsWritesReserve`).
A model that wrote neither mend read both, and ran nothing. It found no fault that they add, and two paths that they miss:

- **`CheckPlaced` still counts fewer zones than `status`.** It leaves out the zones that `fleet.toml` lists, and the witnesses' unless it is forming one. So if every data pod is in one zone and the witnesses are in others, `placement` fails, but `form`, `move`, `resize`, `migrate` and `restore` pass this check. One data group is enough for that.
- **A will parses a `SESSION.ATOMIC` without its database's prefix.** If its keys share a hash slot only once they have the prefix, as `k` and `{p:k}x` do under `p:`, then `parse` gives up, and the will can lack what the command reserves.

A fence or take-over is still overtaken after a hang-up. The manual states that exception, and it is in the known issues.
