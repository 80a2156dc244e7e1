# `site lose` misjudged which witnesses it could give up

**Found by** an independent tester (a model), who set out to break [the rule for zones that were given up](../given-up-zones.md).

**How it showed.**

- The data was in two zones, and a witness had two voters in each, and one in a third. The first zone was cut off, and gave both others up. One restored data disk then let those serve old data.
- Both of a witness's hosts in the first zone had been lost, and a stand-in there had the whole log. `site lose` of the second zone said that no disk was left, and no group served.

**Cause.** Only a witness whose majority is in the second zone waits for the first, but the command forgot the records of any whose majority was lost. And it looked for a disk by the slots' homes, wherever their voters were.

**Fix.** The command refuses to forget the records of a witness that lacks that majority, or that has a lost voter in a third zone, which it would count as the first zone's. It asks the survey whether a disk is current.
Making such a witness wait for the first zone was not built, since it would end that fleet's fail-over.

**Cost.** A fleet of that layout that loses two zones at once needs `recover --all` with `--dead`.

**Tests.** `TestAWitnessThatWouldNotWaitForTheFirstZoneIsNotGivenUp`, `TestAZoneThatHasBegunAnEraIsNotGivenUp`.
