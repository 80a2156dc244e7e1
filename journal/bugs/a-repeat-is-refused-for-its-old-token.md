# After two changes of `hints.key`, the repeat of an applied write got `ERR`

**Found by** an independent tester, on real processes.

**How it showed.** A session was created with an alias and an `ID`. Two hosts were then removed, and each removal renews `hints.key`. Twenty seconds after the write its repeat got `TRYAGAIN`, and then `ERR that is not a token`.
So a stock client was told to reserve and write again, though the session existed.

**Cause.** A voter accepts the tokens of only one earlier key, for three minutes, and it checked the token before it looked the `ID` up. A window of IDs that is longer than those minutes would have done the same after one change.

**Fix.** A write that has an `ID` and a token or receipt that does not verify is recalled, as [one with an unkeyed token](computed-token-shares-an-alias.md) is. It is never applied: it gets the reply that is remembered for its ID, or else the token's refusal.
If it is in a transaction, every write of that transaction is only recalled.

**Cost.** Such a refusal now takes a read by the leader. In a transaction it comes in `EXEC`'s reply, for each write, and no longer as `EXECABORT`. A token that is still unused after two changes must be reserved again, as before.

**Test.** `frontend.TestARepeatGetsItsFirstReplyThoughItsTokensKeyIsGone`.

**A tester** sent 733 writes and transactions with spoiled tokens to real voters, and none was applied, wholly or in part. After two changes of the key, 60 repeats got their first replies, and 60 new writes were refused whole. That run also showed [an open bug about order](a-tryagain-about-an-alias-stops-no-later-command.md).
