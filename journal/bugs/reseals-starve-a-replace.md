# One slot's reseals kept a `replace` of another from ever being logged

**Found by** the simulator's random runs.

**How it showed.** In seed 84003306 of `TestRandom`, a slot whose voter was dead stayed empty for 29 simulated minutes, though four processes asked for it.

**Cause.** Two extra processes in another voter's directory had it resealed in turn, and on slow disks each reseal took 15 s to commit. Raft takes one such change at a time.
The leader proposed a `replace` only at the instant at which the named process's claim arrived, and none arrived between two reseals. While that process was asking, no other could be admitted either.

**Fix.** The leader remembers the named process, and proposes it as soon as the change in progress has been applied, before any contest.

**Cost.** None is known.

**Test.** `sim.TestAReplaceThatArrivesDuringAnotherChangeTakesTheNextTurn`, which fails without the fix.
