# After a fault ends, the outage goes on for as long again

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

**Still open.** That rule remembers one promiser for each slot. If two processes in one directory promise by turns, each is suspected afresh, and no roll call is given longer.
In the simulator, with the turns forced by dropping surveys and a founder that needs 20 s, 43 roll calls failed in three minutes. Without the turns the fourth succeeded. Nothing is lost, and the group restarts once one of the two is stopped.
A promiser that was started at a new address every ten seconds also kept a group with a founder that needs a minute down, for all of the ten minutes that it ran. There the promiser really does vanish each time, and that case has no test.
No fix has been tried. Remembering several promisers for each slot should end the first case (`sim.TestOpenBugTwoPromisersThatAlternateInASlotKeepASlowFounderFromItsTime`).
