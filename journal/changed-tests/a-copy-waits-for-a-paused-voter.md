# Tests in which a copy took a paused voter's slot at once

A copy [now waits for a minute](../bugs/a-copy-displaces-a-paused-voter.md) beside a paused voter. These tests needed its seat in order to check what the original does when it wakes. All those checks are as they were.

| test | change |
|---|---|
| `tools/scale freeze` | It waits a minute longer, and still uses no operator |
| `TestAFrozenVoterThatWasReplacedIsRefusedOnWaking`, the drills `pause` (at the claim) and `pods`, `TestASupersededProcessUnderTheLeadersNameKeepsNobodyOut`, and the faults of `test/programs` and `test/udsf` | An operator names the copy, so that the handoff still ends within the pause |
| the outside check's copies of paused voters, and `pause-40s-three-leaders` | The same, but the copy is first banned for 3 s, which is a new demand |
| `TestACopyOfASilentVoterBecomesReady` | The original is cut off, and not paused |

The simulator's other scenarios and its random runs set the wait to zero, so copies race their paused originals there as before.

`TestAFrozenVoterThatWasReplacedIsRefusedOnWaking` did pass with no operator, after the minute. But each change of leader begins that again, so on a busy machine no bound would hold.

## Second reader

A model read these. Each check of the woken original is as it was, but **the suite had become weaker** in four ways.

| what was lost | now |
|---|---|
| Five faults of the outside check freeze a voter for a moment, so that it wakes at any step of its copy's handoff: in `drain`, in `overlaps`, and three of `pods`. They were not changed, and still passed, but no such handoff began any more | They also drop new connections to its peer port, as a frozen machine does. So the copy races it as before, with no operator |
| An operator's order skips the contest. So only `tools/scale` showed on real processes that the wait ever ends, and nothing demanded that it last over 3 s | The scenario `hung-voter` bans the copy for 40 s, and then demands its seat with no operator |
| No scenario with the real wait paused a voter in a handoff that no operator had begun | `TestAPauseHoldsUpNoHandoffThatHasBegunWithoutAnOperator` does, for 40 s, to a leader and a follower at three steps |
| `tools/scale freeze` had used up its 40 s by the time of the seat, so it woke the leader before the stale reads had reached it | It waits two seconds more. Its pause lasts over a minute |

The pause of 40 s in the requirements is also tested with no operator by `pause-40s`, whose leader is cut off as well. The drill `pause` needs none after the pause has begun, except at the claim.

**Still weaker:** in the drill `random`, a copy no longer takes the slot of a voter that is only paused. The simulator's random runs, except those of heirs, set the wait to zero, and so never try a port.
