# `status` named the wrong way out of two zones

**Found by** running what it printed, in each outage that such a fleet can have.

| the outage | what `status` said | what it says |
|---|---|---|
| a zone is silent | that the groups have no leader, then `site lose` twice, and five lines of evidence for each witness | the zone, and `site lose` |
| the zones answer the operator, and not each other | that groups lack receipts or a far voter. The `site lose` that it named refused, since both zones ran | that the link is down, and to switch one zone off first |
| `site lose` was interrupted | `recover --all`, which counts as a loss, and `site return`, which waits for ever | `site lose` |

**Cause.** Each group explained itself, and none can see a zone's loss.

**Fix.** Where one cause explains every stop, it takes the place of the groups' own explanations, which `--json` and `--group` keep. In any fleet, a lost site's advice is `site return` only once every group and witness serves.

`site lose` also refused to begin while a host of the remaining zone was down, if that left no group three processes. Its plan now says which groups lack disks, and the rest go on.

**Tests.** `TestStatusLeadsThroughACutBetweenTwoZonesAndAnInterruptedTakeOver` and `TestATakeOverNeedsEveryHostOfTheFirstZoneAndNotOfTheSecond`. Every test that loses one of two zones takes its command from `status`, which must name no other.
