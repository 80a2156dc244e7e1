# The simulated operator ends a wait for the first zone

Seed 7118 of `TestRandomInTwoSites` once failed for want of liveness. A witness's disk in the first zone had been deleted while its group was stopped, a roll call had seated the empty one, and the group had too few current disks there to do without it.
That is [the documented wait](../../docs/operate/two-zones.md#losing-one), which takes a `recover`, and the test demanded that the group restart unaided.

`awaitsVouching` now lets a group with no leader rest, and has the operator recover it, only if a process gives that reason and a witness's roster has an unvouched voter. The group must then serve, and no check of safety has changed.
At the commit where the seed failed, it then passes by that `recover`.

A tester (a model) read this change, and found it weaker for liveness: any unvouched voter excused the wait, whether or not the wait was necessary.
So `needsUnvouched` now also requires that the witness has no vouched voter in the first zone, or that those and the group's sound disks there are fewer than three.

**Second reading** (another model): that is the rule of `HearsFirstZone`, worked out from the simulator's own disks, and not from the voter's verdict. So only the documented wait is excused.
