# A shed transaction was resent without its watch

**Found by** an independent tester of the client port (a model).

**How it showed.** Under overload, or past its `CLIENT TERMS`, a watched `EXEC` got `TRYAGAIN`. The client resent it, unguarded, and overwrote another's write.

**Cause.** Shedding had a ready-made reply, and did not look at the watches as other refusals do.

**Fix.** It gets a null.

**Cost.** Such refusals are not counted among the `TRYAGAIN`s.

**Test.** `frontend.TestAWatchedTransactionThatIsShedGetsANull`.
