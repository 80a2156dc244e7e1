# After a fault ends, the outage goes on for as long again

**Found by** the outside review of `6876a3c`.

**How it showed.** After 20 minutes of lost snapshots a group was down for 14 more. So it was after its founder had died repeatedly, and so was a voter after a crash loop. Three voters stayed without a leader for minutes after the loss of their votes had ended.

**Cause.** Timeouts double, so that any disk is eventually given long enough. But nothing that was lost was repeated during one, and a dead process was waited for in full.

**Fix.** One rule: repeat what may have been lost, and do not give the doubled time to a process that is gone. A roll call's messages and requests for votes are repeated every 450 ms, and a repeat costs its receiver no scan.
A founding is offered until its era has a leader. A promiser or coordinator whose slot is claimed is probed. A learner earns its successor more time only if it turns out to have been alive.

Treating a probe that meets silence as a death was tried, and broke `sim.TestTwoSilentLearnersOfOneDirectoryDoNotAbandonEachOtherForEver`. That led to the rule for learners.

A founder whose address vanishes with it meets the same silence. So promisers also drop the doubled time when a slot is claimed from other addresses than its promiser's.
They do so only once while that slot's promiser keeps its addresses, so beside a slow founder's rival, later roll calls still get longer (`sim.TestASlowFounderBesideARivalIsStillGivenLongerEachTime`).
The rule needs the successor to have another name or another bound address.
An operator's survey still gets "busy" from a promiser, but that no longer lasts.

**Cost.** A few small messages a second during a roll call, and a probe for some claims.

**Tests.** `sim.TestARollCallGoesOnAsSoonAsItsMessagesGetThrough`, `sim.TestAGroupRestartsSoonAfterItsFounderStopsDying`, `sim.TestAGroupRestartsSoonAfterItsFounderStopsVanishing`, `sim.TestAVoterRejoinsSoonAfterACrashLoopEnds`, `sim.TestAVoterRejoinsSoonAfterItsAddressStopsVanishing`, `sim.TestThreeVotersElectALeaderSoonAfterTheirVotesGetThrough`.

**A second reader** added the rule for newcomers, and found that a promiser of an older build reads its whole log for each repeat of a recheck, so that a slow one would fall ever further behind.
That was seen in the older build's source, and not run. A question is now repeated only after the time allowed for that promiser's disk (`sim.TestAPromiserIsNotAskedAgainWhileItMayBeReadingItsLog`).
By reading, a repeated order to begin an era passes the same checks of its sender, term and named founder as the first.

**A third reader** broke the first rule for newcomers, which counted each new address of a claimant once. In the simulator, a refused rival that came back at a new address every ten seconds kept a group with a slow founder down for all of the 20 minutes that it ran.
The rule now counts each promiser's addresses once (`sim.TestASlowFounderIsGivenLongerThoughARivalKeepsChangingItsAddress`). The cost is that a founder which has had a rival, and then does vanish, gets the doubled time once.

**Two more ways** to keep a slow founder from its time were found afterwards. That rule remembered one promiser for each slot, so two processes in one directory that promised by turns were each suspected afresh: 43 roll calls failed in three minutes.
And a promiser that really vanished every ten seconds kept a group with a founder that needs a minute down, for all of the ten minutes that it ran.

A process now remembers a bounded list of suspected promisers. The coordinator also tells the others whom it has chosen, and from then on only the loss of that founder, or of the coordinator, costs the doubled time.
That takes one optional field in a promise's notice, which an older build ignores. A coordinator that is not itself a promiser sends no notices, so its roll calls are timed as before.
The tests are `sim.TestASlowFounderIsGivenLongerThoughTwoPromisersAlternateInASlot` and `sim.TestASlowFounderIsGivenLongerThoughAnotherPromiserKeepsMoving`, each of which fails under a mutant that takes its rule out.

A second reader checked that the notice of the founder decides only how long a promiser waits. Founding still takes the coordinator's `BeginEra`, and the mutants that let two promisers found an era are still caught.
