# A plan lapses when a witness changes its leader

`TestWithWitnessesARollbackOfTheOnlyGroupLatches` failed once in CI: `recover` refused to confirm the plan that it had just offered. The witness had changed its leader at that moment.

**Cause.** A new leader cannot tell at first that no era gets receipts. So the first plan said "That era is still answering", and the second did not. With the leader killed just before the plan, and a pause before confirming, exactly that happened.

**Change.** The test plans again if that sentence has come or gone, at most twice. Any other failure still ends it, and every plan's text is checked.

**Second reading.** Another model found the refusal right, and the test otherwise as strict. It asked for a bound on the repeats, and suggested one. There are two, since one change of leader brings the doubt and then ends it.
