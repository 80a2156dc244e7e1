# A take-over asks the survey for a disk

- `TestAZoneThatHasBegunAnEraIsNotGivenUp` required a refusal once every home of the witness was lost, which [was the bug](../bugs/site-lose-misjudged-which-witnesses-it-could-give-up.md). It now requires one if no disk is current, and none if a stand-in's is.
- The made-up survey in `TestOnlyAConfirmedLossOfTheSecondZoneDeletesRecords` had no disks, and now has a current one. Its assertions are the same.

A second reader (a model) compared the versions, and found nothing weaker.
