# Races that were forced

These were found by reading, or in CI. A model made the changes. Where a row says "forced", the old test failed with that delay, and the new one passes with it.

| test | the race | the change |
|---|---|---|
| `TestALimitedUserHasAllOfTheGoClientAndVotersNeedNoPassword` | Its set-up sent 2,500 writes in one pipeline of go-redis, which waits a second and repeats no write. Forced by pausing the voters for 2.5 s | It sends a hundred at a time, and repeats them. The limited user's scan is repeated too if it fails. A scan that shows another's keys still fails at once |
| `TestAParkedNoticeOutlivesItsSubscriptionsExpiry` | If its first subscription expired too soon it made another, and took the first one's end for the second's. Forced by a delay of 1.2 s | Each attempt has its own callback for its end. So it has in `TestASubscriptionExpiresInAFullStore`, which could have passed by the wrong one |
| `TestAnInterruptedRestoreServesNothingHalfRestored` | It killed a group when it had read "loading". A test that was held up could do so after the opening | The restore runs in the test, whose meter kills the group as loading begins. A second later it is cancelled, where it was killed. It does nothing more after either |
| `TestAnInterruptedRestorePagesAndIsNotReady` | It too killed the command on reading "loading", and relied on 40 MiB to take long enough | It ends the restore as loading begins, and needs only one key |
| three tests in `cmd/muster` and `deploy` that set up through `goredis` | One write, with a second to be answered | Those that are safe to repeat are repeated. Those that are counted use the Go client |
| `TestAMoveEndsThoughItsTwoLeadersCannotReachEachOther` | It waited for the preferred voters to lead. One that is found slow is passed over for longer than the rig waits | It uses `PromotePreferred` |
| `TestARestoredFleetDoesNotGrowWhileAGroupIsDown` | It gave the command five seconds for each step | It has the default. The refusal is no timeout |
| the script `one-users-timers-slow-anothers-writes.py` | It measured at once, but timers get more time only as they fall behind. With 19,000 they hardly did, and it showed in one run of six. In another, a change of leader ended its set-up | It makes 300,000, follows the leader, and measures for up to a minute. The threshold is the same. It showed in three runs of three, and its control passed. With [the fix](../bugs/rapid-timers-held-up-other-users.md) it passed two of two, and is now deleted |

`TestResumingARestoreKeepsWhatOpenGroupsHaveSaved` is unchanged, since [the product was wrong](../bugs/a-restore-offers-empty-disks-to-a-group-that-it-has-opened.md).

**Second reading** (another model), of 2ce63668 and the floods of `tools/promises/overload.go`: as strict. Only set-up is repeated, and writes that are counted are sent once. A flood's calls are dated from their sending, which leaves the judge less room.
