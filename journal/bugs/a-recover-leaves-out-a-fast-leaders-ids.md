# A `recover` leaves out the IDs that a fast leader accepted

**Found by** reading how a recovery [chooses its clock](../dated-ids.md#whose-clock-a-recover-uses).

**How it shows.** A leader and a client share a machine whose clock is ten minutes ahead. A write is saved, and a `recover` then loses it. Its repeat is applied as new, where it should get `TOOLATE`.

**Cause.** The order's horizon ends 5 s after the fastest clock that is within a minute of most voters'. The lost ID was born later than that. So it is, too, if a fast clock has been corrected since, or its machine is gone.

**First fix.** A witness's record kept the greatest birth. Refusing all births up to that would stop every write for as long as the clock had been ahead, so a founder took only those up to its own clock, and the 220 s below the ceiling. An ID from between the two still applied twice.

**Fix.** The ceiling is a set of births, in the 16 spans that a horizon has. An answer waits until one record covers all the births that the store has applied, and a founder that may lose writes puts its records' births behind the horizon. It reads no clock.
So a `recover` that has all its records no longer refuses new IDs for five seconds.

**A trap.** A bounded union is not associative, since it closes gaps. A member that joined the births of two acknowledged notes could believe in a closed gap that its record had left open. So each of its notes covers the one before, and the union of a set with one that covers it is exact.

**Cost.** With all 16 spans in use, `BenchmarkSet` took 4 ns for a write and 190 ns for each of a round's few unions, with no allocation. A note has 12 more bytes for each span. A busy group has one or two.

**What is left** is [a limit](../../docs/limits.md#a-fast-clock-that-no-record-remembers): the record is lost with the write.

**Test.** `sim.TestALostWriteIsTooLateHoweverFastItsClocksWere`.
