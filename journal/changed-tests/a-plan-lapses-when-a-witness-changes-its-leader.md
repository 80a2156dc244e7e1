# A plan lapses when a witness changes its leader

`TestWithWitnessesARollbackOfTheOnlyGroupLatches` failed once in CI: `recover` refused to confirm the plan that it had just offered. The witness had changed its leader at that moment.

**Cause.** A new leader cannot tell at first that no era gets receipts. So the first plan said "That era is still answering", and the second did not. With the leader killed just before the plan, and a pause before confirming, exactly that happened.

**Change.** The test plans again if that sentence has come or gone, at most twice. Any other failure still ends it, and every plan's text is checked.

**Second reading.** Another model found the refusal right, and the test otherwise as strict. It asked for a bound on the repeats, and suggested one. There are two, since one change of leader brings the doubt and then ends it.

## A later reading

A third model read the test again, with `orders/records.go`. **It hides no fault, and two repeats are right.**
While an era may still answer, the plan's name leaves out how far the records have come, and the operator agrees to lose all that the era goes on to save. Otherwise it names the position.
So the two plans really differ. A witness's new leader cannot know when its predecessor last gave a receipt, and must assume the worse. The cost is one more confirmation, and nothing is changed meanwhile.
One change of leader switches the plan twice. With one repeat the test would fail a product that is right, and with no bound it would pass one whose plans never settle.
