# A removed user went on writing

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A user's removal reached only the witnesses' hosts, and the groups' hosts never fetched it.

**Cause.** A host asked only a data group's other hosts for news.

**Fix.** It asks any host of the fleet.

**Cost.** None.

**Test.** `TestADataHostAsksTheWitnessesHostsForChangesToo`.
