# A shrink ended with its records open

**Found by** an independent tester of resizes (a model).

**How it showed.** A pair of witnesses that served only retiring groups was down as the shrink ended. Afterwards `backup` and `move` refused, since those groups were in use.

**Cause.** A group of which no record was heard was taken to have none.

**Fix.** The shrink then waits until every witness has answered.

**Cost.** A shrink over a group that was never formed waits for silent witnesses too.

**Test.** `TestAShrinkWaitsIfAllOfARetiringGroupsWitnessesAreSilent`.
