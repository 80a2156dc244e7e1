# A take-over needs each of a witness's voters in the first zone

Two tests of `operate/sites` had a take-over go on while such a voter was silent, which [brought old data back](../bugs/heirs-brought-a-zone-that-was-given-up-back.md#a-host-that-missed-the-take-over). Their assertions are unchanged.

| test | its fleet now |
|---|---|
| `TestAZoneThatHasBegunAnEraIsNotGivenUp` | has the disks of both those slots, where it had one |
| `TestATakeOverWakesOnlyTheStandInsThatItNeeds` | in the case of west and `e0`, has only that host's data voters down |

`TestTheSecondZoneIsNotGivenUpWhileAWitnessVoterInTheFirstIsOff` and `TestNoGroupGoesOnAloneUntilTheFirstZonesWitnessVotersServe` insist that the old cases are refused.

A tester (a model) read this change, and found the tests as strict as before.
