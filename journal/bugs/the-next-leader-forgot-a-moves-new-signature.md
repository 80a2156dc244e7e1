# The next leader forgot a move's new signature

**Found by** a reader of the journal (a model), and reproduced in the simulator.

**How it showed.** The operator's key was replaced while a move was frozen, and its order was signed again. The source's leader changed before the target was back. Nobody served those hash slots until `move --finish`.

**Cause.** Only the leader's courier had the new signature.

**Fix.** From feature level 6 on, a repeated order replaces the one in the replicated parcel.

**Cost.** None was seen.

**Test.** `TestTheNextLeaderSendsAParcelUnderItsLatestSignature`.
