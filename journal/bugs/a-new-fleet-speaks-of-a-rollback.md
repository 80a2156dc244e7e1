# A new fleet's status spoke of a rollback

**Found by** [a first reading](../runs/first-reading.md). `status` said "Upgrade: rollback closed" of a fleet that had had no upgrade, since its groups had used the newest level.

**The fix.** It speaks of a rollback only if some group shows that it comes from an earlier release: it awaits its records, was enrolled, or takes undated IDs.
Nothing stores the level at which a fleet began, so a recovery from empty disks can erase those signs. The manual's rule is therefore now the safe way round: go back only after "rollback open". Level 6 will need a sign of its own.

**Test.** `TestResizeOnHosts`. The tests of upgrades still await both "rollback open" and "rollback closed".
