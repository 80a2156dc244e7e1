# A repeat that began inside the window of IDs was applied twice

**Found by** the outside review of `6876a3c`.

**How it showed.** An `Update` with a `client.ID` was applied, and its client was cut off. It got `ErrUnknown`, and repeated the write inside the window, as the documents advise.
The network came back after the window. The repeat was applied again, and replaced a newer value.

**Cause.** Each call has up to 100 s of its own, but a reply was kept for only 5 s beyond the window.

**Fix.** [One invariant](../../docs/internals/exactly-once.md): a reply is kept for the window plus the lifetime of an attempt. The leader states that sum in each entry, with the op that already stated
a window other than the default. Builds of feature levels 2 and 3 apply it alike. The fix holds for the writes that an upgraded leader takes.
Remembering an ID's first use in the client would not have done, since the promise covers a repeat from any process.
At first an idle group was then marked at every entry, since the marker took the longer header for a write. `sim.TestLogTimeAloneIsMarkedSeldomAndAWriteAtOnce` caught that.

**Cost.** Replies are kept for 225 s in place of 125. At 10,000 writes a second a store held 2.26 million of them in place of 1.26, and its heap was 145 MiB in place of 84 (`used_memory` counts 155 and 86).
Snapshots and restarts carry that many more replies, which was not timed. Each entry is 19 bytes longer.
A group at feature level 1 moves to level 2 by itself, so a rollback to the first release needs `MUSTER_FEATURE_LEVEL=1`, under which this bug remains.

**Test.** `sim.TestARepeatThatBeginsInsideTheWindowAndArrivesAfterItTakesNoEffect`.

**A second reader** found [three tests that no longer outlasted an ID](../changed-tests/replies-that-are-kept-for-longer.md), and mended them. An upgrade and a rollback under load passed with 6876a3c, and with the first release under `MUSTER_FEATURE_LEVEL=1`.
