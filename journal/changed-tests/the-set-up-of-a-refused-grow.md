# The set-up of a refused grow

The set-up of `TestARefusedGrowLeavesNoMoveOfTheLostTimeInTheRecord` moved into a helper, which an open bug's test shares. Its steps and checks are unchanged.

A second reader checked this, by reading the diff. The same statements run in the same order, so it is as strict.
