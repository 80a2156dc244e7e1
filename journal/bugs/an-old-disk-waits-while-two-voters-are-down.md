# An old disk waited for ever while two voters were down

**Found by** `sim.TestRandomWithWitnesses`, when a change to the timers sent seed 4 down another path.

A process on an earlier era's disk believes its refusal only once three slots have answered. If just three voters ran, and it could not dial one of them, it said `waiting` for as long as that lasted. It was never admitted, but nothing told the operator to replace it.

The voters introduced an outsider to each other only if their roster had an absent seat. A leader now does so whenever any voter fails to answer it. That costs a few greetings for each request of a claimant.

The test is `sim.TestAnOldDiskIsRefusedThoughTwoVotersAreDownAndItCannotDialAThird`.
