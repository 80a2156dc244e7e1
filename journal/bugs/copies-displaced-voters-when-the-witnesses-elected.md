# Copies displaced healthy voters when the witnesses elected

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** With `roll_call = "fenced"`, three copies that reached only the witnesses took the group from five healthy voters when both witnesses' leaders restarted.

**Cause.** A roll call waits until the witnesses have given no receipt for 1.5 s. A new leader said that it had never given one.

**Fix.** It counts that time from its election.

**Cost.** Just after a witness's election, a roll call that cannot show that the old voters have ended waits up to 1.5 s longer.

**Test.** `TestCopiesDoNotDisplaceHealthyVotersWhenTheWitnessesElect`.
