# A recover without two slots applied a dated ID twice

**Found by** an independent tester of the core (a model), at `85a9e87a`.

**How it showed.** A group lost its logs and records, and was recovered on three slots. From then on it took undated IDs, and a late repeat of a dated `INCR` was applied again.

**Cause.** An absent slot counted as a build of level 0, so the founding ignored the order's level and its horizon of IDs.

**Fix.** A founding goes by the voters that are present. An older build that comes later is refused, as in any group.

**Test.** `TestARecoverWithoutTwoSlotsStillRefusesALostID`.

The tester's script passes once its `recover` is given `--dead g0`, which that plan [now needs](a-recover-in-mid-upgrade-forked-a-group.md).
