# The repeat of an applied `Put` said that it was not applied

**Found by** an independent tester of the Go client (a model).

**How it showed.** A put with an ID and an alias was applied, and its reply was lost. The alias went to another session, and the repeat gave `ErrAliasTaken`. In reverse, a refused put was applied by its repeat.

**Cause.** The client gave up when it could not reserve, so the ID never reached the session's group.

**Fix.** It sends the put with `TAKEN` in place of its tokens. The leader logs that as a write whose token cannot be verified, so it gets its ID's first reply or a remembered `REVOKED`. The state machine is unchanged. A put's `INHERIT` is parsed as the token 0, which has the same effect, and so no longer makes attempts differ.

**Cost.** One more write for such a refusal, and a new word in `SESSION.PUT`. A leader that is yet to be upgraded gives the first reply, but does not remember the refusal.

**Test.** `TestTheRepeatOfAPutGetsItsFirstOutcomeWhoeverHasItsAlias`.
