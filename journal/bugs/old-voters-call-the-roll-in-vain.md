# Old voters call the roll in vain, and starve a migration

**Found by** `TestMixedBuildsServeUnderLoad`, twice, on very crowded machines.

**How it showed.** After all five voters of a mixed group were killed, `muster migrate` waited for over two minutes: "in the middle of a roll call or a restart".

**Cause.** Unless `roll_call` is "manual", as `muster upgrade` sets it, the last release's voters call the roll by themselves. Upgraded voters answered their surveys, but promise nothing without records. The logs have seven such roll calls in a row, each of which held the three old voters for 13 to 27 s. The gaps of a few seconds were too short for a survey and an order.

**Fix.** Once an upgraded voter has ignored such a roll call, it answers the surveys of old claimants with "busy", until the group has a leader. That answer only ends a survey, so it can lose no write. An operator's plan then comes from an upgraded voter.

**Not chosen.** Joining the roll call could lose writes that no mark covers. Putting off old voters from the start would keep them from latching and saying why.

**What remains.** A migration still waits out the first roll call. Voters that are held at feature level 4 put off nobody.

**Test.** `TestOldVotersSurveysArePutOffAfterOneVainRollCall` catches three mutants. The simulator cannot run the last release, so voters of its level stand in, and the script sends their `Prepare`. No scenario checks that a leader ends the putting off.

**Obsolete.** No voter [runs beside one of that release](../one-release-back.md) any more.
