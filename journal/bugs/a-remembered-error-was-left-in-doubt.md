# A remembered error was left in doubt

**Found by** an independent tester of clients' records under faults (a model).

**How it showed.** With the leader paused, `INCR` of a word gave `ErrUnknown`, and made the proxy close its connection.

**Cause.** The store remembers such errors under the ID, but their first word is `ERR`, which the client took to speak of one attempt. `Raw` had the opposite mistake: it gave `NEEDS`, which is not remembered, as final after an unanswered attempt.

**Fix.** The client knows the remembered ones by their text, since Redis's words must stay. `Raw` gives `ErrUnknown` for that `NEEDS`.

**Cost.** None.

**Test.** `client.TestAWriteThatDoesNotSuitItsKeyIsNotLeftInDoubt`, `client.TestARawPutStaysInDoubtAfterNeeds`.
