# The plan of a `recover` counts on a parcel that is dropped a moment later

**How it showed.** Three seeds of the simulator, which were then excused. The plan said that a move would go on with its sessions. The source then dropped them, and a second plan had to start the hash slots empty.

**Cause.** The target had given its receipt before it was lost, and that was still on its way when the source was heard.

**Fix.** When it is heard for a plan, the source disregards the receipts that it has asked for so far, and it answers only when no drop is under way. So it keeps the parcel until the recovered target gives a new receipt.
The simulator's excuse now covers only a plan that could not hear the source, which it had to name as dead.

**Cost.** One more round trip for a move that a plan meets. A source of an older build behaves as before.

**Test.** `TestAParcelThatAPlanCountsOnIsNotDroppedOverAnEarlierReceipt`.

**A second reader** read the fix, and saw its mutant caught.
