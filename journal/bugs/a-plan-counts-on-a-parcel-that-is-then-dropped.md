# The plan of a `recover` counts on a parcel that is dropped a moment later

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** Three seeds of the simulator, which were then excused. The plan said that a move would go on with its sessions. The source then dropped them, and a second plan had to start the hash slots empty.

**Cause.** The target had given its receipt before it was lost, and that was still on its way when the source was heard.

**Fix.** When it is heard for a plan, the source disregards the receipts that it has asked for so far, and it answers only when no drop is under way. So it keeps the parcel until the recovered target gives a new receipt.

That left a plan which cannot hear the source. If that has dropped the parcel, the sessions were lost with the target's disks, and no plan could keep them. But the plan said only that the move would go on.
It now says "May be lost", and that another `recover` would then start the hash slots empty. The simulator's excuse is gone: its operator had ordered moves out of such a target, which the real commands refuse, and now refuses them too.

**Cost.** One more round trip for a move that a plan meets. A source of an older build behaves as before.

**Tests.** `TestAParcelThatAPlanCountsOnIsNotDroppedOverAnEarlierReceipt`, `TestATargetThatWaitsForASilentSourcesDroppedParcelIsFoundOutOfLine` and `TestAPlanSaysThatASilentSourceMayHaveDroppedWhatItWaitsFor`.

**A second reader** read the fix, and saw its mutant caught.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
