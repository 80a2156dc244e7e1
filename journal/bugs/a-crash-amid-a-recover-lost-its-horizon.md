# A crash amid a recover lost its horizon

**Found by** an independent tester (a model), in a random run of salvages with faults.

**How it showed.** A group was rolled back, and its records were lost. Its voters crashed during `recover`, once the witnesses had the new era and before any disk had it. After a second `recover`, the repeat of a lost write was applied as new, in place of `TOOLATE`.

**Cause.** A `recover` with no record puts all births until now behind the horizon, but the records that it created did not say so. The second found whole records, and so added only their births, which were none.

**Fix.** New records begin with the order's horizon. Fences have no such gap, since every founding raises the counter to the date.

**Cost.** None.

**Test.** `TestARecoverThatOnlyItsNewRecordsRememberKeepsItsHorizon`.
