# A healed cut latched the zone that had gone on

**Found by** the first run of the outside check's scenario `two-sites`.

**How it showed.** The west, which has the witnesses' majority, was only cut off. The east went on without it. When the link came back, both witnesses latched as forked, and every group stopped. No write was lost.
The documents said to switch the west off first, which whoever is cut off from it may be unable to do.

**Cause.** A witness that hears of a later era tests whether it still has a quorum, and latches both eras if so, since its groups may have served on its receipts. The west's had a quorum. But its groups could not have served: three voters of each were in the east.

**Fix.** The order that restarts such a witness names the latest era of each data group, and the new roster keeps that. The old era gives way, unless a later era owns one of that group's records. Only a take-over in the west leaves such an owner, so two zones that have both gone on still latch.

| option | why not |
|---|---|
| the east ignores word of a fork from a site that is marked lost | it would hide two zones that have both gone on. The west would also still latch, and refuse `site return` |
| the west gives way once its files say that it is lost | they arrive a second after the two eras meet |
| it gives way if it has given no receipt since the new era began | that takes clocks in both zones |
| it gives way to every later era | a witness that is wrongly named as dead in three zones can have whole groups on its side |

At first it named one era for the whole fleet. But only operators' clocks order the eras of different groups. If the west took over some groups, and another's era was above their new ones, the witness gave way and hid the fork.
A second reader found that, and the simulator repeated it at the witness. A group of which the east can see no era still goes by the latest of all, but no plan calls such a group lossless.

**Cost.** One number for each group, in a witness's roster. The order has them only if all its processes have feature level 7.

**Tests.** `TestAWitnessThatWasGivenUpWithItsZoneGivesWayUnlessANewEraHasUsedIt`, `TestTheSecondOfTwoZonesIsGivenUpWhileItRunsAndItsReturnStopsNothing`, and `no_hidden_fork` in `spec/twosites.pml`.
