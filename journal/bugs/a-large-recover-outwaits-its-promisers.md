# The promisers of a large recover gave up before the founder had loaded

**Found by** reading, and then by a scenario. It was never released.

**How it showed.** A log took 30 s to load, and an order to recover came to nothing. That happened if the log was damaged, or if the plan had read it to learn its hash slots.

**Cause.** A roll call waits in proportion to each process's last scan. Since [large logs are read once](../large-restarts.md), that scan is almost instant, which is right only if the first one has left the log loaded.
A damaged log is not, nor is a refused copy's, or the better of two that was read second. And the plan's reading used up what had been loaded.

**Fix.** A process whose best log is large and not loaded reports the time of its longest scan. A plan reads a copy, and so needs memory for two for a moment.

**Not chosen.** Always reporting the longest scan. Every survey would then wait four such scans for a silent slot.

**Test.** `TestOneOrderRecoversALargeGroupThatIsSlowToLoad`, and a mutant for each half.
