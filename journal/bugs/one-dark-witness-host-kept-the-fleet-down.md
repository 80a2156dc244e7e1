# One dark host of the witnesses kept the fleet down after a power cut

**Found by** a tester (a model) who cut the power of five hosts, and started four.

**Cause.** A witness restarted only from all five of its slots, and no data group restarts without its witnesses.

**Fix.** [Witnesses of six slots](../six-slots.md), which restart from any five. `muster widen` gives them to a serving fleet. One of five slots still waits, and [must](../../docs/limits.md#a-dark-host-or-zone).

**Cost.** A sixth small host.

**Tests.** `TestAFleetComesBackWithoutAnyOneWitnessHost`, `TestTheFleetComesBackUnaidedWhileAWitnessHostStaysDark`, and the outside check's `dark-host` and `dark-host-ext4`.
