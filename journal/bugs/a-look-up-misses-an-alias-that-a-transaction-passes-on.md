# A look-up missed an alias that a transaction passed on

**Found by** independent testers of the Go client and of clients' records (a model).

**How it showed.** `MULTI` deleted a session and created the next with `ALIAS a RESERVE`. Nearly half of the concurrent look-ups found nothing.

**Cause.** A look-up's second step asks the key that its first step read. That is right only if the alias was free in between, or has an heir, and `RESERVE` makes no heir.

**Fix.** That step also follows the present reservation, if it lies in the key's hash slot, as it must after `RESERVE`. Refusing `RESERVE` in a transaction would have broken programs.

**Test.** `frontend.TestALookUpFollowsAnAliasThatWasReservedAnew`.
