# A plan reads the other groups' logs

**Tests.** `TestRecoverAllTakesALostWitnessFirstAndThenGoesOnFromTheSurvivingRecords` and `TestGroupsThatHaveLostAllRecordsGetTheirHashSlotsFromTheLatestLog`.

**They asserted** that a plan for group 0 alone warns that it has not checked group 1, whose voters were running.

**Now** the plan [reads that group's log](../bugs/lost-records-leave-hash-slots-with-no-owner.md), so the warning would be false. They kill group 1's voters, require the same warning, and start them again.

**That is as strict,** since every other step and check is unchanged. `TestAGroupThatIsRecoveredAloneTakesNothingThatAnothersLogHas` covers the case with running voters, and requires that nothing is lost.

## A new era's route
`TestEveryDeedThatAMapFollowsIsHandedOn` asserted that a map keeps an owner whose new era claims nothing. That was [a bug](../bugs/routes-keep-a-yielded-hash-slot.md).
It now asserts the same of a new term. `TestTheMapFallsBackWhenANewEraWithdrawsAClaim` requires an exact map after a new era.

## Second reader
A model that wrote none of this read the diff. **As strict.**
