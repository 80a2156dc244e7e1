# A grow put two of a new witness's voters on one host

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A fleet with three shared hosts in each of two zones grew from one group to two, and the new witness had two voters on one host.

**Cause.** It was offered only the data groups' hosts, of which two were in the second zone.

**Fix.** If those hosts are too few for a witness, it may have the present witnesses' hosts too.

**Cost.** None.

**Test.** `TestAnAddedWitnessHasAHostForEachVoter`.
