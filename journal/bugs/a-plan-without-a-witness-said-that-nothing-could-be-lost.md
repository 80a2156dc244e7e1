# A plan without a witness said that nothing could be lost

**Found by** an independent tester of the latest fixes (a model), at `d396382a`.

**How it showed.** The east dropped its record at the west's witness, and lost power. The west was recovered, saved a write, and was destroyed. In the east, `recover --dead w0` said "Could be lost: nothing", and a read then gave the older value.

**Cause.** [An earlier fix](a-site-that-was-powered-off-restarted-beside-its-successor.md) made a founder wait for a silent witness, which may hide an era. But a whole set of records still vouched for the plan that did without it.

**Fix.** Records neither fence nor vouch while one of the group's witnesses is silent. The plan lists the loss and the word that it rests on, and its order has the guards of any other loss. The write itself cannot be saved: every copy is gone.

**Cost.** Such a recover closes the aliases until their repair, tells consumers of a loss and refuses earlier IDs, even if there never was another era. The simulator's careful operator no longer confirms such a plan, and its referee takes one for lossy.

**Test.** `TestAPlanWithoutAWitnessOwnsUpToAnEraThatOnlyItKnewOf`.
