# The dark host is one of six

| test | what changed | why it is as strict |
|---|---|---|
| the outside check's `dark-host` | The witnesses have six hosts, and not five. Each stays dark in turn, and the limit is 15 s in place of 30 | It always failed, and [with five hosts must](../../docs/limits.md#a-dark-host-or-zone). It now asks more of the layout that `init` gives |
| the script `one-dark-or-full-host-keeps-the-fleet-down-after-a-power-cut.py` | It is deleted | It showed the same on five shared hosts, which is now a limit with tests of its own |
| `TestNoPlanMixesTheWitnessesHostsWithTheGroups` | It asks for five slots, which it had by default | It takes one of six witness hosts away, which six slots rightly refuse. `TestWitnessesOfSixStaySpreadThroughEveryPlan` has those |
| the outside check's scenarios with ten witness hosts | They pass `--witness-slots 5`, since `init` would now put twelve voters on the ten hosts | They have the layout, faults and checks that they had |
| `spec/rollcall.pml` | A sound promise may end a twin that waits in the same term. | It allows more runs |

A second reader, a model, has checked these. It corrected the fourth row, and replaced an assumption in the model by [a rule](../six-slots.md#what-the-large-search-found).

## A later reading

A third model checked why five slots must wait. A commit can be on the dark disk and on just two others. If those two were restored, the four that answer look as they would had it never been made.
So going on would let a restored minority lose a write. With six slots a commit is on four, and one of those still shows it. **The old scenario asked for something unsafe, and no fault is hidden.**
The waiting itself is still required, by `TestAWitnessWaitsForDarkSlotsThatAloneShowARollback`.
