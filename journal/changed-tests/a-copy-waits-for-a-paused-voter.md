# Tests in which a copy took a paused voter's slot at once

A copy [now waits for a minute](../bugs/a-copy-displaces-a-paused-voter.md) beside a paused voter. These tests needed its seat in order to check what the original does when it wakes. All those checks are as they were. **No second reader has checked this yet.**

| test | change |
|---|---|
| `tools/scale freeze` | It waits a minute longer, and still uses no operator |
| `TestAFrozenVoterThatWasReplacedIsRefusedOnWaking`, the drills `pause` (at the claim) and `pods`, `TestASupersededProcessUnderTheLeadersNameKeepsNobodyOut`, and the faults of `test/programs` and `test/udsf` | An operator names the copy, so that the handoff still ends within the pause |
| the outside check's copies of paused voters, and `pause-40s-three-leaders` | The same, but the copy is first banned for 3 s, which is a new demand |
| `TestACopyOfASilentVoterBecomesReady` | The original is cut off, and not paused |

The simulator's other scenarios and its random runs set the wait to zero, so copies race their paused originals there as before.

`TestAFrozenVoterThatWasReplacedIsRefusedOnWaking` did pass with no operator, after the minute. But each change of leader begins that again, so on a busy machine no bound would hold.
