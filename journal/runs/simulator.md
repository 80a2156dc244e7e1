# Earlier searches of the simulator

[The simulator's page](../../docs/evidence/simulator.md#what-has-been-run) has the latest.

At `dbacdc9` four seeds failed. [The first three](../bugs.md) were bugs, and in [the last](../changed-tests.md) the referee was wrong. Replay one with `make replay SEED=N SCENARIO=NAME` at that commit.

| scenario and seed | what the referee saw |
|---|---|
| `TestRandom`, 3093165 | a directory that no fault had harmed was reported as damaged, with one file missing, just as a paused voter was copied |
| `TestRandom`, 3122291 | a learner was still far behind after 29 simulated minutes |
| `TestRandom`, 3142215 | the group had not settled after 35 minutes, and one voter was still waiting for a roll call's founding |
| `TestRandomWithTightLimits`, 3059037 | a group that the simulator had rolled back latched, and the referee expected it to serve. The referee may be the one that is wrong |

At `368a6e6`, on a 32-vCPU Xeon 2.3 GHz virtual machine:

| run | result |
|---|---|
| both random tests, seeds 1 to 45,000 | no violation, in 22 minutes on 10 cores |
| every named scenario, seeds 1 to 40 | passed |
| the scenarios of forks and older eras, seeds 1 to 600 | **one failed**: seed 370 of `sim.TestWithManualRollCallsNoNumberOfCopiesForksTheGroup` |
| `go run ./tools/mutants` | all 34 were caught |

That failure was a fault in the scenario. When it had passed its own checks, its clean-up happened to kill all three originals and confirm a `recover` on their copies,
which is beyond the limit and loses what the plan says. It did so once in about a thousand seeds, at `57386da` too. Since `a8afd20` it stops one copy first, is
still judged to the end, and passes 5,000 seeds.
