# Two lossy voters hid each other

**Found by** the author of [the comparison of voters](../grey-failures.md) (a model), by reading.

**How it showed.** In the simulator, a leader whose host lost 5% of its packets kept the lead if another voter's did too, as when a zone's link is bad.

**Cause.** Its hold-ups had to be three times those among the other four, and half of their links were lossy.

**Fix.** It also loses if it has eight hold-ups or more, and twelve more for each among the best three of the others. Those three may only be lucky, hence the wider margin. With 1, 2 or 5% lost on every link, the lead stayed in 60 seeds each.

**Cost.** None measured. It has not been tried on real processes.

**What stays.** In one seed of 60, no sound voter led within 30 s.

**Test.** `TestALossyLeaderYieldsThoughAnotherVoterIsLossyToo`.
