# Fresh seeds before the last fixes

Two short searches ran on four cores of a crowded machine. Replay a seed at its commit, since any change to the voter shifts it:

    go test -tags full ./internal/lab/sim -run '^TEST$' -seeds SEED -kind witness -narrate

| code | test | seeds | CPU seconds for each | failed |
|---|---|--:|--:|--:|
| shortly before `5aaa3e3a`, from 711000000 | `TestRandomMoves` | 304 | 2.5 | 3 |
| | `TestRandomMovesWithEvents` | 74 | 3.7 | |
| `5aaa3e3a`, from 712000000 | `TestRandomWithWitnesses` | 775 | 0.6 | |
| | `TestRandom`, with a data group | 620 | 0.5 | |
| | `TestRandom`, with a lone witness | 360 | 0.2 | |
| | the three tests with moves | 527 | 2.3 | |
| | `TestRandomRivals` | 248 | 0.9 | |
| | `TestRandomRollbacksOfWitnesses` | 240 | 0.4 | 2 |
| | `TestRandomRestores`, `TestRandomEnrolment` | 300 | 0.3 | |

None of the five lost a write that no plan had listed. A model diagnosed each from its trace.

| seed | at fault | outcome |
|---|---|---|
| 711000005 | the product: [an emptied group latches](../bugs/a-group-that-restarts-between-a-shrinks-closes-latches.md) | open |
| 711000011 | [the referee](../changed-tests/a-fence-from-a-lost-answer.md) | mended |
| 711000083 | the product: [`recover` had no plan](../bugs/a-record-at-a-former-witness-stopped-recover.md) | fixed |
| 712000574 | the simulated operator. It begins a survey every 1.5 s, and a slow voter took 2 s over each turn. So its survey with a side always met one without, and was refused as busy | not mended, so it will recur |
| 712002570 | [the referee](../changed-tests/a-write-that-came-back-from-a-tail.md) | mended |

The audit's 13 fleets that go beyond the limits also ran once at `5aaa3e3a`. Each had 7,200 to 8,700 operations judged with no excuse before its loss, and twelve had 1,100 to 2,500 after it.
That new check wrongly expected events after all five disks had been wiped, with the consumer's subscription. It was mended, and that one fleet then broke no rule.

The first 9,580 seeds of the last search, from 730000000, had five failures. Two were [the referee's](../changed-tests/a-write-that-came-back-from-a-tail.md), and two are [open bugs](../bugs/three-finds-of-the-last-search.md).
In 730003725 of `TestRandomWithWitnesses`, the simulated operator named a live witness and live voters as dead, and two eras answered. That is [a stated limit](../../docs/limits.md#a-witness-wrongly-named-as-dead).
