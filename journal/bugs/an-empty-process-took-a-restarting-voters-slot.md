# An empty process took a restarting voter's slot

**Found by** an independent tester of the core (a model), at `85a9e87a`.

**How it showed.** A stray process waited on an empty disk while its group restarted. The slot's voter was back after a second, and was refused until `muster replace`.

**Cause.** A roll call waited only for a slot with no process. A leader gives a voter three seconds before it rebuilds its slot, and a roll call gave none.

**Fix.** A roll call that would rebuild a slot waits until the outage is three seconds old, in a data group and in a witness.

**Cost.** A restart with an empty or damaged disk takes at least three seconds.

**Test.** `TestARollCallGivesAVoterTimeBeforeItSeatsAnEmptyProcess`.
