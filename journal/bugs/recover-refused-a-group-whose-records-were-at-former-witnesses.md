# `recover` refused a group whose records were at former witnesses

**Found by** seed 610000089 of `TestRandomMovesWithEvents`, at `85a9e87a`.

**How it showed.** A group was given other witnesses, and lost its disks before it had moved its records. Every plan was refused with "one of them cannot reach a witness", though all answered. A restore made new records, and left the old era unfenced.

**Cause.** Voters read only the witnesses that their settings and logs name.

**Fix.** If the census has a whole set elsewhere, the order names it, and the founder takes it.

**Cost.** None.

**Test.** `TestAGroupWithNoLogsIsFoundedOnItsRecordAtAFormerWitness`.
