# `init` failed if a host of the witnesses got no voter

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** It wrote the fleet and its keys, and then no join file.

**Cause.** Only the groups' spare hosts were given keys.

**Fix.** The witnesses' spare hosts get them too.

**Cost.** None.

**Test.** `TestInitGivesASpareHostOfTheWitnessesAKey`.
