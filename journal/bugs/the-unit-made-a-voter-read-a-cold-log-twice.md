# Under its unit, a voter read a cold log twice

**Found by** an independent tester (a model), who booted a host under `deploy/muster.service` and counted a voter's reads from the device.

**How it showed.** After a power cut a voter read 111 MiB for a log of 62.

**Cause.** A kept file is read back unless `mincore` shows that none of it was cached. `@system-service` does not include that call, and a refusal counts as "cached", which is safe and silent.

**Fix.** The unit allows `mincore`. The tester's script then read 61 MiB for a log of 61. No other call that Muster makes by number was refused.

**Cost.** None. An operator who keeps the old unit keeps the second read.

**Test.** `TestTheUnitAllowsEveryCallThatIsMadeByNumber` compares the source with systemd's own lists, so the next such call fails it too.
