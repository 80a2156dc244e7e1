# A shrink outlasts its timeout beside a slow consumer

**Found by** an independent tester (a model).

**How it shows.** A consumer polls every 30 s, and 25 sessions expire each second. The shrink gives up after its default two minutes.

**Cause.** The leader's pause of expiries doubles once for each poll, from 5 s. The first that outlasts a period ends after 150 s.

**Fix.** The first pause is 80 s, which outlasts the minute for which a consumer counts as active. So the move begins at the second poll. A pause still ends ten seconds after the command's last order.

**Cost.** If a consumer dies just after it has caught up, the group's sessions expire up to 80 s late while the shrink waits, where it was 5 s.

**Test.** `TestAGroupGivesAwayItsLastHashSlotsInTimeBesideAConsumerThatIsBarelyActive`.
