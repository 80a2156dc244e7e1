# A group on old disks served them while the holders of its marks were silent

**Found by** the outside review of `6876a3c`.

**How it showed.** A group was started on backups while the other groups were down, paused or out of reach of UDP. After 1.5 s it served old values and saved new writes.
It did the same if the only holders that answered had been emptied or restored.

**Cause.** When the wait for holders ended, the roll call went ahead whoever had answered. That was a guess that the restart was honest.

**Fix.** All the voters of two neighbouring groups now hold a group's marks. A mark is stored once two voters of either neighbour have it, and an automatic roll call needs, from each neighbour, four that show a mark or all five answers.
Until then the group reports `no-quorum` with the doubt `holders-silent`, which is not a latch, so `status`, `recover --all` and `resize` do not treat it as one.

- A coordinator whose `fleet.toml` has fewer groups than another of the five leaves the roll call to that one.
- A survey waits longer after an answer has come too late, so slow holders cannot block a restart for ever.
- A group with no leader publishes no route, so its moved voters could not be found, and two such groups would have waited for each other. Queries now also go to the addresses that those voters leave at their rendezvous.

**Cost.** A group that has lost its majority stays down while two voters of one neighbour are down, or UDP is blocked, until they return or an operator runs `recover`. That includes groups 0 and 1 while a resize has published group 1 or 2 and its voters have yet to start. A group has up to 15 holders where it had 8, so holders sync about twice as often.
The answer to a survey has one new field, which older builds ignore. A coordinator of an older build still goes on after 1.5 s. If all fifteen voters of groups 0, 1 and 2 have left their addresses in `fleet.toml`, and all three groups lose their majority, they may not find each other, and then one needs `recover`.

**Considered.** One neighbour is enough for this bug. But then writes could not be refused for want of marks without one group's outage stopping another.

**Tests.** `TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark`, `TestAnHonestRestartGoesOnByItselfWhenTheFixedHoldersReturn`, `TestAProcessThatKnowsOfFewerFixedHoldersCallsNoRoll` and `TestAWholeFleetRestartsUnaidedThoughVotersHaveLeftTheirHomes`.

**A second reader** cut the power to fleets of seven, three, two and one groups, after growing or shrinking to each, and started the voters in random order. Each was ready within a second of the last start.
Two dead hosts held up two intact groups until `host remove --gone`, which ended the wait. Three groups went from 6876a3c to this build under load, slot by slot and group by group, with a power cut after each step, and then back (`TestMixedBuildsHoldEachOthersMarks`).
Only a power cut in the middle of going back group by group left a group waiting. That and the other waits are [an open bug](one-groups-fault-reaches-another.md).
