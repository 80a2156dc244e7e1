# The last checks of release 7

A model that wrote none of the product did this, while the last changes for speed were landing. **No saved write was lost, and no answer was wrong.**
It ran 22 of the outside check's 97 scenarios, on one to five cores of a crowded virtual machine. So most runs had `-ease`, which divides the load, and none says anything about speed.

## The list of promises

The reader listed the promises from the requirements and the main pages of the manual, and only then compared that with [the numbered list](../../tools/promises/PROMISES.md). It lacked eighteen, which are now 429 to 446, and 284 was out of date.
Three have new outside checks: `IFOWNER`, `ONCE ... AFTER`, and the proxy's order after a hang-up. The last one fails on `44bc7cb0`, as it must (seed 710402): a fenced owner's create overtook the fence.

No scenario had a log of over 128 MiB, which is written with no zeros ahead, and need not be read back at a restart. `large-ext4` now cuts the power of such a group.

## The runs

| build | scenario | seed | `-ease` | `-seconds` | calls | random faults | promises |
|---|---|--:|--:|--:|--:|--:|---|
| `d07950d6` | `functions` | 710401 | 10 | 40 | 8,357 | 18 | held |
| `d07950d6` | `proxy` | 710401 | 10 | 40 | 12,123 | 17 | held |
| `d2df5fa5` | `pause-40s` | 710403 | 6 | 100 | 23,952 | 0 | held |
| `d2df5fa5` | `large` | 710403 | 6 | 100 | 8,509 | 8 | held |
| `d2df5fa5` | `pipelines` | 710403 | 6 | 100 | 31,484 | 18 | held |
| `74211eac` | `upgrade` | 710411 | 6 | 90 | 219,053 | 3 | held |
| `74211eac` | `upgrade-mixed` | 710412 | 6 | 120 | 153,118 | 37 | held |
| `74211eac` | `large-ext4` | 710413 | 4 | 120 | 9,963 | 4 | held |
| `09927cf1` | `overlaps` | 710414 | 6 | 90 | 31,911 | 24 | held |
| `09927cf1` | `drain` | 710415 | 4 | 60 | 14,717 | 0 | held |
| `09927cf1` | `pools` | 710416 | 4 | 90 | 13,622 | 18 | held |
| `09927cf1` | `witnessed-copies` | 710417 | 4 | 90 | 14,211 | 5 | held |
| `09927cf1` | `features-copies` | 710418 | 4 | 90 | 12,238 | 4 | held |
| `09927cf1` | `proxy` | 710419 | 4 | 70 | 39,014 | 40 | held |
| `09927cf1` | `functions` | 710420 | 4 | 70 | 12,731 | 18 | held |
| `09927cf1` | `pause-40s` | 710421 | 2 | 60 | 33,809 | 0 | held |
| `a57401e0` | `overload` | 710422 | 3 | 60 | 80,288 | 3 | **no verdict** |
| `a57401e0` | `reserve` | 710423 | 4 | 70 | 20,271 | 18 | held |
| `a57401e0` | `overlaps-disks-moves` | 710424 | 6 | 90 | 51,813 | 39 | held |
| `a57401e0` | `pause-40s-three-leaders` | 710425 | 6 | 60 | 100,116 | 3 | held |
| `a57401e0` | `laggards` | 710426 | 4 | 70 | 16,855 | 4 | held |
| `a57401e0` | `overlaps-ext4` | 710427 | 6 | 70 | 37,485 | 31 | held |
| `a57401e0` | `overload` | 710428 | 1 | 120 | 149,148 | 3 | held |
| `294cce84` | `upgrade-mixed` | 710431 | 6 | 70 | 118,449 | 33 | held |
| `294cce84` | `large` | 710432 | 2 | 120 | 18,510 | 8 | held |
| `294cce84` | `overlaps-disks` | 710433 | 6 | 70 | 36,164 | 26 | held |
| `294cce84` | `overload` | 710434 | 1 | 120 | 106,516 | 4 | **no verdict** |
| `294cce84` | `large-ext4` | 710435 | 3 | 60 | 9,446 | 4 | held |
| `294cce84` | `witnessed-links` | 710436 | 4 | 60 | 5,040 | 5 | held |
| `294cce84` | `pools` | 710437 | 3 | 60 | 15,804 | 18 | held |
| `294cce84` | `proxy` | 710438 | 4 | 40 | 24,511 | 26 | held |
| `294cce84` | `cloned-hosts` | 710439 | 3 | 60 | 10,822 | 1 | held |
| `a57401e0` | `overload` | 710451 | 1 | 120 | 132,064 | 5 | **no verdict** |
| `a57401e0` | `overload` | 710452 | 1 | 120 | 599,494 | 10 | held |
| `a57401e0` | `overload` | 710453 | 1 | 120 | 381,805 | 7 | held |
| `294cce84` | `overload` | 710461 | 1 | 120 | 430,073 | 9 | held |
| `294cce84` | `overload` | 710462 | 1 | 120 | 199,562 | 6 | held |
| `294cce84` | `overload` | 710463 | 1 | 120 | 587,153 | 9 | held |

`upgrade` takes a serving fleet of `edbca18c` to this build, back, forward again, and through `--finish`. The judge caught every forgery that it was given.

**Why three runs of `overload` have no verdict.** They broke no promise, but no write was shed, so they did not test what the scenario is for. In each, the checker shared five cores with other scenarios.
In the two records that were examined, it took up to 0.9 s to make a flood, and followers are frozen for at most 0.5 s. So the leader could keep up, or was killed first.
We suspected the new rules for admission, and ran the builds before and after them in turn (seeds from 710451). Both builds shed nothing once on shared cores. With the cores to itself, each run shed writes: 37,103 and 114,148 before, and 11,224 to 148,196 after.
The scenario is unchanged, so it can end like this again on a crowded machine. It should make its floods before it freezes the followers.

**Not run:** the scenarios that break promise 4 by [a known issue](../../docs/limits.md#three-voters-at-new-addresses), such as `new-addresses`, and those of pods, sites and clocks.

## The reading

It covered the product's changes from `44bc7cb0` to `18415d7f`, and found no way to lose a write or to give a wrong answer. These suspicions came to nothing. Only the runs above tested them.

| suspicion | why not |
|---|---|
| The sweeper trusts a hint from a stale voter, and frees a live alias | The hint only chooses what to revoke. `SESSION.REVOKE` goes through the log, and fails for an alias that is carried |
| `ALIAS.CHECK` uses the store's scratch memory from another thread | A porter takes the voter's lock before it gets the store |
| A restarted leader gives Raft entries of an earlier era | They begin after its founding, and must end at the entry that it has applied |
| A snapshot whose view was closed meanwhile passes for complete | Only the view's true end gives the empty last chunk |
| A write in doubt ends in `ErrOverloaded`, so that the proxy makes it twice | Such a write is always sent, and its doubt outranks that error |
| A copied file is kept unread, though its writeback had failed | A fresh copy is in the page cache, and has another time of change. A file that was not cached has been checked as the scan read it |
| A promiser that gives up its founding lets two eras begin | It does what its timeout would do later |

One cost was found. A leader of `edbca18c` lacks `ALIAS.CHECK`, so during an upgrade a sweep tries to revoke the live reservations too. That was not measured.
[The changed tests](../changed-tests/loose-pods-retention-and-the-load-generator.md) have their own page.

## After the last fixes

The final product, as of `df48073c`, ran 14 scenarios on 32 cores, ten at a time, with `-seed 710501 -ease 2 -seconds 60`. Of 1.3 million calls, **no saved write was lost, and no answer was wrong.**

| scenarios | promises |
|---|---|
| `drain`, `witnessed-copies`, `features-copies`, `pools`, `functions`, `pods`, `upgrade-mixed`, `overlaps`, `overlaps-disks-moves`, `pause-40s-three-leaders`, `proxy`, `two-sites`, `large-ext4` | held |
| `disks` | **4, 20, 34 and 36 were broken,** as [before release 6](the-last-checks-of-level-6.md). All five voters of a group returned at new addresses, and latched: "the incumbents of slots [0 1 2 3 4] are silent". That is [a known issue](../../docs/limits.md#three-voters-at-new-addresses) |
