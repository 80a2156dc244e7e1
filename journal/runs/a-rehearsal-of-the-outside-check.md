# A rehearsal of the outside check

A model ran it before release 8's last fixes, on the product of `7f459d6c` and, in a few runs, `1d5198c7`. The seeds were 8401 to 8403, and the data was in memory. Up to ten scenarios shared seven crowded cores, so most got less than a core.
**No saved write was lost, and no answer was wrong.** Nothing in the product was changed for it.

| of the 98 scenarios | which |
|---|---|
| 75 held with no `-ease` | all that the other rows do not name |
| 13 held with a quarter or an eighth of the load | `upgrade`, `upgrade-mixed`, `pods-manual`, `pods-replies`, `pods-resizing` (stopped amid its forgeries), `service`, `widen`, `hosts-back`, `witness-troubles`, `witness-disks-ext4`, `overlaps-clocks`, `overlaps-resizes`, `overlaps-six` |
| one broke promise 4, by [a known issue](../../docs/known-issues.md#a-witnesss-third-voter-that-restarts-does-not-rejoin) | `witness-third-restarts` |
| two never passed | `pods` and `machines`, as below |
| one passed only in a shortened form, once it was mended | `hosts` |
| six were not run, for lack of time | `proxy`, `overlaps`, `overlaps-long`, `overlaps-moves`, `overlaps-disks`, `overlaps-disks-moves` |

## Mistakes of the check

- [`hosts` asked for what a limit forbids](../changed-tests/the-outside-check-and-three-shared-hosts.md).
- [A forgery was no breach](../changed-tests/a-forgery-that-was-no-breach.md).
- [A voter in doubt refuses a wrong password in other words](../changed-tests/a-wrong-password-at-a-voter-in-doubt.md).
- [`upgrade` counted five slots in a witness of six](../changed-tests/the-upgraded-fleets-witnesses-have-six-slots.md).
- [A repeat was refused in the other build's words](../changed-tests/a-repeat-in-another-builds-words.md). The records of both upgrades held when they were judged again.
- [The last readers paid for a handshake on most keys](../changed-tests/the-last-readers-keep-their-connections.md).

## Alarms that are put down to starved cores

Each is a bound on time. In `pods`, the checker's threads had waited for a core 22 times as long as they had run.

| scenario | alarm | another run |
|---|---|---|
| `pods` | a call ended 3.2 s after its context, and the last reading ran out of time | none on free cores |
| `machines` | a slot was vacant for a minute amid a slow `rebalance`, and the last reading ran out of time | eased, it had only calls that ended 3.1 s late. None on free cores |
| `upgrade` | the command outlasted its 200 s, a call ended 3.4 s late, and the last reading ran out of time | held, eased, on 1.1 cores |
| `drain-hosts` | on 2.5 cores, one write in each of four untouched groups took over a second | held on 3.7 cores, with that seed |
| `lose-a-moves-two-groups` | the operator needed 62 s of its 60. A witness's election had made one plan say that an earlier leader still got receipts | held, with another seed |
| `hung-voter`, `sites` | a roll call and a `recover` ran out of time | held, with that seed |

In that first `hung-voter` the copy waited for 204 s, since [each new leader begins its minute again](../bugs/a-copy-displaces-a-paused-voter.md).
