# Earlier searches of the simulator

[The simulator's page](../../docs/evidence/simulator.md#what-has-been-run) has the latest.

After the fixes that followed the review of `6876a3c`, 20,770 fresh seeds between 80,000,001 and 80,021,000 were run, and none failed. There were 10,500 of `TestRandom`, 5,250 with tight limits, 2,940 with moves,
950 on small disks, 950 with stray messages and 180 with random timing. Earlier searches found about one failure in 100,000, so this one was too small to show that none is left.

| commit | seeds |
|---|--:|
| `230c1a1` | 990 |
| just before `10eb665` | 2,000 |
| just before `fef2c2a` | 2,000 |
| `fef2c2a` | 6,000 |
| `a45edae` | 8,000 |
| `c4c07b1` | 1,780 |

Another 2,000 seeds at `230c1a1`, and 2,000 at `fef2c2a`, had far more copies, drains, power cuts and operator's orders than usual, and also passed. That variant is not in the repository.
No seed at `230c1a1` found [the bug of a deposed leader](../bug-a-deposed-leader-condemns-recovered-disks.md), which that commit has. A script did.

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
