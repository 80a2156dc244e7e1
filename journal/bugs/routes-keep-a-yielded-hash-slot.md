# Clients were sent in a circle after a group had yielded hash slots

**Found by** reading, and then on real processes.

**How it showed.** All records are lost. A move's source is recovered on old disks while its target is down, so the target later gives the hash slots up.
A third group's voters had stayed up, and passed the target's old route on. Every voter then sent clients to the target for good, and the repair of aliases never ended.

**Cause.** A routing map only ever took higher epochs, and this is the one step that lowers one.

**Fix.** If a group's new era withdraws a claim that the map still follows, the hash slots go to the best claim that is left. After an ordinary move the map has a higher epoch by then, or gets it with the target's route.

**Not chosen.** Raising the source's epochs at its recovery. A store keeps a hash slot's sessions only at the same epoch.

**Test.** `TestClientsFindHashSlotsThatAGroupHasYielded`, `TestTheMapFallsBackWhenANewEraWithdrawsAClaim`.
