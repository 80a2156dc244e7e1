# A hung-up take-over steps aside

[One rule](../bugs/a-hang-up-in-a-take-over-stopped-the-proxy.md#one-rule) replaced the proxy's reads of each key's owner, so the tests of those reads went with them. This awaits a second reader.

| was | is |
|---|---|
| `TestACommandPassesAHungUpTakeOverThatCannotTouchItsKeys`, `TestACommandPassesTheHungUpRepeatOfATakeOverToo` and two tests of open bugs | `TestNoCommandWaitsForTheConsumersOfAHungUpTakeOver`, which also checks that nothing passes before the first pause |
| `TestATransactionWaitsUntilAHungUpTakeOverHasLeftAllItsKeys` | nothing. **That wait was the circle,** and it now lasts only until a second after the first pause |
| `TestNoCommandPassesTheWritesBehindAHungUpTakeOver` | `TestNoCommandPassesTheWritesToItsKeyBehindAHungUpTakeOver` and `TestNoWriteThatGoesEverywherePassesAHungUpTakeOver`. A `SET` now passes an unfence that waits behind a paused fence |
| `TestACommandBehindAHungUpWritePassesAHungUpTakeOverToo` | the same, without the reads |

Two others changed only in the signature of a function that they pass.
