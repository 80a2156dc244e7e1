# A recovery deleted a source's copy on the word of an install that had no mark

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader of [the rule that passes held writes](a-held-write-stopped-a-whole-group.md) found it in the simulator. A move's target installed the parcel while its holders were down.
The source was then lost, and recovered from backups that were older than the move. The target's disks then went back to before the install, which no mark showed. Neither group had the sessions any more, though a copy had been on the source's backups.

**Cause.** An operator's question passes the held entries, so the target said that it had the hash slots. The plan took the move for finished, and had the source delete its copy. A source that serves waits for a mark of the install before it drops its parcel, but a plan did not.

**Fix.** A group's answer now says if no mark is stored of its latest step of a move. A plan treats such an install like one that only a log shows: the move stays unfinished, and the source freezes its copy and sends it again.
A target that still has the install discards that parcel, and the source drops it once the mark is stored.

**Cost.** The answer has one more field. Such a move stays unfinished until the target's holders are back. A target whose leader runs 6876a3c does not send the field, and is believed as before.

**Test.** `TestARollbackOfAStepThatAnOperatorHasSeenLosesNoSession` passes a freeze, an install or a drop, shows it to an operator and to the routing map, and then takes it back unnoticed.
Meanwhile the operator's folder may be lost, or the other group recovered. Only the case above fails without the fix, and in none does a hash slot have two owners. It has not been run with real voters.

**A second reader** looked, mostly by reading, for a wait that never ends, and found none. A group without holders counts as marked, marks are also sent where unmarked writes are allowed, and 6876a3c ignores the new field. No mixed fleet was run.
One more cost came to light. If the folder is from before a move, and its source is silent or retired, the move counts as unfinished while the target has no mark, as for a moment after an election.
A command that looks just then waits for that source in vain, and must be run again. `TestAnUnmarkedInstallFromARetiredGroupIsFinishedOnceItIsMarked` shows that the next look finishes the move.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
