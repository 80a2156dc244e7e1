# Tokens that do not verify

A write with such a token [now gets `REVOKED`](../bugs/rotate-hints-rejects-aliases.md).

- Six tests in `frontend/ticket_test.go`, two in `routes` and `test.TestAVoterThatGetsHintsUnderAnotherKeyDoubtsAToken` checked the choice between `ERR` and `TRYAGAIN`, which is gone.
  `TestAForgedTokenAndAGoodOneOfAnotherKeyGetOneAnswerAndNoAlias` replaces them and the open bug's test, with the same kinds of token.
- Four tests that expected `ERR` for a foreign token in a write expect `REVOKED`. One that expected `TRYAGAIN` from a group that is closed to aliases expects its `ERR`.
- `TestARepeatGetsItsFirstReplyThoughItsTokensKeyIsGone` runs at both feature levels, with more writes, and requires the exact refusal.

**A second reader** found them as strict: no forged token is accepted, and each expected word is exact. [The outside check had not learnt the new `ERR`](mistakes-of-the-outside-checks.md).
