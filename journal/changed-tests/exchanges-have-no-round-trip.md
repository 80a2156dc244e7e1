# The tests of an exchange no longer expect a round trip

The empty round trip [has been deleted](../bugs/a-rollback-across-opposite-moves-lost-sessions.md), and one side of an exchange is salvaged instead.

| test | before | now |
|---|---|---|
| `TestARollbackAcrossAnExchangeOfHashSlotsKeepsBothSidesSessions`, `TestTheNextPlanFinishesAnInterruptedExchange` | both sessions have their old versions | both are there. A salvaged one has a new version by design |
| `TestAHashSlotHasOneOwnerThoughAnExchangeIsCutShortByBetterDisks` | one hash slot ends empty, with the wrong group | both keep their owners and their sessions |
| `TestOneRecoveryKeepsTheSessionsOfHashSlotsThatMovedInACircle` | the plan says "Round trip" | it says "Salvaged", and needs no flag |

The rig's operator, who names the dead when asked to, now also gives up copies when asked to. The tests of salvage do not use it for data groups.
The referee excuses a resident's loss in a salvaged hash slot only if the copy had no session there.

**Second reader.** Not as strict, and mended (a model). The exchange's tests had come to check only that both keys exist, though just one side is salvaged. They now check both values, and that the side which moves again keeps its version.
The rest holds. The rig's operator gives up copies only where the old plan did so unasked, and those tests still check which keys are left. The referee excuses less than it did.
