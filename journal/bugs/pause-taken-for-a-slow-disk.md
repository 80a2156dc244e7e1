# A pause during a scan is taken for the speed of the disk

**Found by** the outside review of `6876a3c`.

**How it showed.** A promiser that was paused for 40 s while it read its log kept its group down for five minutes. A voter ignored surveys for as long as it had been paused.

**Cause.** The time of a scan entered the timeouts, up to eight times over, with no check.

**Fix.** A scan is believed up to one second, or twice the time of the one before it. A process's first scan is believed in full.

**Cost.** A log that has become slow to read may cost one more attempt.

**Tests.** `sim.TestAPauseDuringAScanIsNotTakenForASlowDisk`.

**A second reader** reran the three original cases, which no longer show. No existing test of slow disks was changed for this fix.
