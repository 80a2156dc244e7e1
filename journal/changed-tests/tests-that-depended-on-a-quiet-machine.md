# Tests that depended on a quiet machine

| test | change |
|---|---|
| `TestARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst` | Stricter. On a quiet machine it rolled the move back before any voter had its route, so the move was forgotten and never made again. It now waits for the route, and requires the move in the plan |
| `TestAnAliasTokenOutlivesANewKeyAndARestart` | It held a token unused through a rolling restart, and the sweeper rightly revokes one after two seconds. It now uses the token before, and repeats that write afterwards. It still fails if voters forget the old key |
