# Mistakes of the outside checks

Each failed [a run](../runs/promises.md#every-run) in which Muster did what its documents say.

| seed | mistake | change | why it is as strict |
|--:|---|---|---|
| 9101 | A user with prefixes asked for a foreign alias while the group was closed to aliases. It got the `ERR` that has replaced `TRYAGAIN`, and the check wanted `NOPERM` | `tools/promises` judges that one `ERR` as it judged the `TRYAGAIN` | The reply is the same for every alias, and is still searched for foreign data. Callers that insist now repeat it again |
| 9102 | Five backups were started while the other group was paused. One was later than the rest and showed that they had gone back, so the group latched at once. The audit waited for `no-quorum` | For backups, `recovery-required` will do too | The group must still serve nothing, and latch in the end. An honest restart must still say `no-quorum` |
| 9103 | With witnesses, five voters restarted with two empty disks. The records showed that the other three had every saved write, so the group served, and the check wanted a latch | With witnesses the group must then serve unaided. The fault is repeated with three empty disks, and that must latch | The latch, its bans and the `recover` are all still checked, and no write may be lost in either half. Without witnesses nothing has changed |
| 9103 | The first fault killed all five voters while the proxy was starting, so it found none and exited with that error | The load waits until its first proxy listens | The faults are the same, and the proxy now meets the first one too |

The audit also begins no fault in a fleet that it has given up. Two that had been waiting for their turn did, and each reported a breach at once.

`.ci/deep` gives the check `-known`. That changes no verdict, only the exit status. It cannot tell a new cause from the known one, if both break the same promise in the same scenario.

**A second reader** read these changes, and ran none. No time limit, rate or seed has changed.

| change | verdict |
|---|---|
| the `ERR` about aliases | As strict. Only that one text is accepted. But `turnedAway` also requires that a pipeline's next command is refused, which Muster does not do after this `ERR`. That could raise a false alarm about promise 47 |
| backups that latch at once | **A little easier.** The ban on serving and the final latch are unchanged. But a group that latches at once shows nothing of the wait for holders, or of their marks, and the run still counts. To be as strict, the fault needs backups of one instant, and the old demand |
| two empty disks | As strict, and unchanged without witnesses. With them the demand is reversed, as [the design](../../docs/design.md#a-power-cut) says, and promise 21 gained a sentence to match. A failure to serve breaks 19, which `-known` does not pass |
| the wait for the proxy | As strict. It is set-up, though the first proxy no longer starts amid a fault |
| no fault in an abandoned fleet | As strict. The same condition is now tested after the wait for a turn |
| `-known` | **Easier, as a gate.** The report is unchanged, and an unfinished run or a missed forgery still fails. But it exits with 0 after lost writes in three scenarios. In `disks` it passes promises 4, 20, 34 and 36 for every fault, though only two meet a known issue: so it would pass a failed wait for a rejoin in "restore a superseded backup". And no test removes an entry when its bug goes. Those two faults should be a scenario of their own |

**Both easings were taken back.** `-known` is deleted, so the check fails on every breach. The audit again demands `no-quorum` of the backups,
and can therefore repeat the false alarm of seed 9102 until that fault takes its backups at one instant.
