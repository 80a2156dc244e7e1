# A cursor that went back
Seed 10021007 of `sim.TestRandom` panicked in the check of expiry events. The run was beyond the limits, where that check is suspended, and the disks had gone back to before a `recover`, which renumbers events.
The check turned the lower cursor into a negative index. It now compares without a sign, and demands all that it did before. `sim.TestTheFeedIsReadAfterARecoverIsRolledBack` panics without that.
