# Two new checks that were mended at once

A second reader (a model) found these changes unlisted. Neither check is in `85a9e87a`.

- The audit's check of sessions after a loss no longer demands their events, if the plan gave up that group's consumer too. That is **narrower**, and right: a lost subscription collects nothing.
- `TestALoneBatchWithAliasesDoesNotOverloadItsClient` has one write with an alias beside 20 refused ones, and `MaxCalls` of 1, where it had 40 and 2. It still forbids every `ErrOverloaded`.
