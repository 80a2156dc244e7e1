# A source dropped the parcel that a `recover` had counted on

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader found it in [the rule that keeps an overtaken parcel](recover-empties-hash-slots-that-a-held-parcel-has.md). Hash slots went from group 0 to group 1 and on to group 2, which lost its disks.
Group 0 still had the first parcel, and group 2's plan went on from that. Group 0 dropped it as soon as it served, and the hash slots started empty.

**Cause.** Group 1 was sound, and had had the parcel, so it gave a receipt. Nothing told group 0 of the plan until its own `recover`. And if the drop came between that plan and its entry, the entry emptied the hash slots, though the plan had kept them.

**Fix.** A plan that counts on such a parcel includes its source, and the command recovers that first: by a founding if it has no leader, and otherwise by one entry. Either unpacks the parcel and freezes it again, for the owner.
The entry does nothing unless the group still has all that it is to keep. The command checks that the source has kept it before it goes on to the owner.

| if | then |
|---|---|
| the command is killed between the two | the new parcel waits for the owner, like any other. If the owner's own disks come back, it gives a receipt, and keeps its later copy |
| the source drops the parcel before the confirmation | the plan has another ID, and the new one lists the loss |
| it drops it after that, and before its entry | the command stops, and the source's next plan lists the loss |
| the source is heard, but cannot be recovered yet | the owner has no plan until it can |
| the source is silent | it must be named as dead. Nothing is counted on, and the plan says "Start empty" |
| the source is below feature level 4 | there is no plan until it is upgraded |

A source that serves can still drop the parcel while the operator reads the plan. No rule can prevent that, since making a plan sends no order, and until then the drop is an ordinary one.

**Not built: a pin in the source's log.** A latched source has no log to write to, and may come back by itself. A pin would also have to be released by someone, and it races with the drop just as the entry does.

**Cost.** `recover --group G` may recover other groups too, and close them to aliases until the repair. The owner must be named with `--dead`, since a source keeps old copies while its disks could still come back.
A latched source cannot be left waiting for newer disks, unless it is stopped and named as dead. The entry that brings a serving group into line now carries moves, but only if it keeps an old copy, which needs feature level 4 already.

**Tests.** `sim.TestASourceKeepsAParcelThatIsTheOnlyCopyAfterAnotherMove`, `sim.TestASourceThatGoesFirstNeverServesBesideAnOwnerThatComesBack` and `sim.TestAPlanLapsesIfTheParcelThatItKeepsIsDroppedBeforeItsEntry` each catch a mutant.
`TestRecoverTakesALatchedSourceFirstIfItsParcelIsTheOnlyCopy` and `TestRecoverTakesAServingSourceFirstIfItsParcelIsTheOnlyCopy` use real voters, and `recovery.TestAGroupIsLeftOutIfASourceThatMustGoFirstCannotBeRecovered` covers the fourth row.

**A second reader** saw both tests with real voters fail without the fix, and `make mixed AGAINST=6876a3c` pass. Real voters kept every session of the parcel with a retired source, serving or latched, and with the command killed between its two steps.
So they did in `TestRecoverTakesTwoGroupsThatHaveEachOthersOnlyCopies` and `TestRecoverStopsIfASourceComesBackWithoutTakingUpItsParcel`. These things were wrong:

- [An older copy could go on in place of a later one](recover-goes-on-from-an-older-copy-than-it-has.md).
- If a serving source had a voter that was down and not upgraded, the owner was offered the same plan again and again, and the source refused it each time. That plan is no longer offered, and the command says what to start.
- A plan could give up the only copy without naming it: if the source was below feature level 4, or if the parcel's own target was recovered before the owner, and so gave a receipt. A warning was added at first, but the plan could still be confirmed. Both are fixed, as told below.
- By reading, the command could panic if the owner came back while a retired source was being surveyed (`recovery.TestAPlanOutlastsARetiredSourceThatIsNoLongerNeeded`).

**The parcel's target is recovered before the owner.** The source now goes first in the target's plan too, and freezes the copy again for the owner. The cost is that the operator must name the owner as dead, or deal with it first.
The owner itself is left as it is. If its own disks do come back, it gives a receipt and keeps its later copy.
`sim.TestAParcelThatIsTheOnlyCopySurvivesTheRecoveryOfItsTarget` has both endings, and catches a mutant. `TestRecoverOfAParcelsTargetKeepsTheOnlyCopyForItsOwner` uses real voters.

An independent tester found, on real processes, that this held only if the owner's voters ran, and so could show that they lacked the hash slots. If they were down and named as dead, the target's plan said nothing of the parcel, and the source dropped it.
The target now has no plan until the owner is heard. The cost is that its recovery waits for a process in each of the owner's five slots, which may have empty disks. The test with real voters now begins with the owner down, and was seen to fail without that rule.
A second tester tried an owner with four voters running, an owner of `6876a3c`, and three latched groups of which two had each other's only copies, and no recovery waited for another in a circle.
With the owner down, the source's own plan lists the copy as "Deleted". With the source down, nobody knows of the parcel, and the target's plan can only say to bring that group back first.

**The copy is in a group below feature level 4,** which cannot keep it. If it has any session, then that group, the owner and the parcel's target are each left out of every plan until that group is upgraded.
This holds for any old copy, in a parcel or not. The cost is that the group can then no longer go back to the older release. `TestNoPlanGivesUpTheOnlyCopyInAGroupBelowLevel4` shows it with real voters, and also the second item above.
`TestRecoverDeletesNoSessionsThatAnOlderBuildCannotKeep` has an owner's own old copy.

The same tester ran voters of `6876a3c` itself, with the copy in its owner, in another group and in a parcel. Each plan was refused, and every session was kept after an upgrade.
But the refusal named only the group with the copy, and with just that one upgraded, the copy [waited frozen for its owner's upgrade](a-move-out-of-a-recovered-group-waits-for-an-upgrade.md). It now tells the operator to upgrade both.

**What is left.** A source that serves drops the parcel as soon as it reaches the parcel's target, which may be before any `recover` has been confirmed. The plan then lists the loss. `sim.TestRecoverListsTheLossOfAParcelThatWasDroppedFirst` shows it.

No rule can close that. The source and the target are sound, and see exactly what they would if the owner were sound too and only cut off from them. The drop can come before anyone has run a command, or a moment before the owner loses its disks.
To keep the copy in every such run, a source would have to keep every parcel for ever, as a backup of sessions that have long been another group's. A pause of the drops while a plan is read would only move the moment.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
