# The random operator names no live witness as dead

In random runs of one group, the simulated operator confirmed every plan, whatever it had to name in `--dead`. It now declines one that names a witness, unless that witness's disks have been destroyed and it has founded no era since. The operator of a simulated fleet already declined such plans. Scripts may still confirm them.

| seed of `TestRandomWithWitnessesOfSix` | what the operator did | what followed |
|---|---|---|
| 349, before six slots were merged | named witness 0 and the group's serving voters | Those became ready again when the witness returned. That is [the stated limit](../../docs/limits.md#a-witness-wrongly-named-as-dead) |
| 42 there, and 654 after the merge | named witness 0, which was only cut off | It returned with its old record, and the group latched. That needs a second `recover`, which the referee forbids within the limits |

The manual says to power such a witness off first, so the test was wrong. The size of the witness plays no part: [seed 730003725](../runs/fresh-seeds-before-the-last-fixes.md) did the same with five slots.
No check has changed, and no run is excused. All three seeds pass, each on the code on which it failed. A model made this change.

## A later reading

A second model agrees. In seed 349 the operator's false word let old voters serve, which is the stated limit. In the other two it ended in a latch, which is safe, and only the referee's demand for progress failed.
As a trial, the operator was made to name live witnesses again, and to choose the last copy of a fork in place of the first. Seeds 1 to 400 of `TestRandomWithWitnesses` all passed, with eleven such plans. So the change takes little out of the search.

No fork came up in those seeds, nor in seven minutes of `TestRandomMoves`. **So the choice of a copy hides nothing, but random runs hardly test forks at all.** Scripts do, in `forks_test.go` and `rivalcopies_test.go`.
