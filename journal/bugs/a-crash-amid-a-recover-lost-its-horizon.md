# A crash amid a recover lost its horizon

**Found by** an independent tester (a model), in a random run of salvages with faults.

**How it showed.** A group was rolled back, and its records were lost. Its voters crashed during `recover`, once the witnesses had the new era and before any disk had it. After a second `recover`, the repeat of a lost write was applied as new, in place of `TOOLATE`.

**Cause.** A `recover` with no record puts all births until now behind the horizon, but the records that it created did not say so. The second found whole records, and so added only their births, which were none.

**Fix.** New records begin with the order's horizon, and with a counter at its date.

The first version had two faults, which a second reader (a model) found. It gave births to the records of a fleet that still takes undated IDs, so that a later recovery would have begun dating them unasked. And it left the counter out, which only right clocks make up for.

The order goes by whether the fleet dates its IDs, and not by the group's log, which is not loaded yet. The two can differ only while an upgrade from release 4 is half finished.

**Cost.** None.

**Test.** `TestARecoverThatOnlyItsNewRecordsRememberKeepsItsHorizon` and `TestAnOrdersCeilingsCoverItsDateAndBeginNoDating`.

**A lead that came to nothing.** An order with no holdings has a horizon and does not set `DatedIDs`, so a record made by it would have no births. But it makes none: either its group has no witnesses, or it takes a whole set, and the founder admits no other set than the plan showed.
