# Bugs found

These were found up to `6876a3c`, and each has a regression test. [Later bugs](.) have a file each.

- A claimant that could not read or fill its data directory made a new subdirectory at every attempt, without bound. Found in review; `TestClaimantLeavesNothingBehindWhileItsDiskFails`.
- routes: a new leader's rumour died unheard when its four neighbours were down (`TestAWaveOfElectionsWhileAFifthOfTheFleetIsDown`).
- routes: after a partition, a voter whose predecessors were all on the far side kept a stale map until its next slow repair (`TestRepairMendsAPartition`).
- A go-redis client that forgot TLS saw only `EOF`: it ignores errors to its greeting, so the voter's one "needs TLS" reply was spent on `HELLO`. The voter now answers the whole greeting. (`test.TestTLSAndPasswords`)
- A voter rebuilt after damage reported ready a few syncs before it had set the damaged files aside. Killed in that window, its sound new log counted as damaged, and with one more empty disk the group latched for no good reason. Found by `TestAnEmptyOrDamagedDiskIsRebuilt` on a busy disk; `TestARebuiltVoterIsReadyOnlyOnceItsDamagedFilesAreGone` failed 5 runs of 5 before the fix.
- A crowd of more than 256 honest TLS clients connecting at once could cut each other's handshakes off, since the oldest made way for the newest at once. Found in review; `TestIdleHandshakesMakeWayButNotAtOnce`.
- A learner that was still waiting for its snapshot could begin a checkpoint, fail, and claim again for ever. It took a checkpoint limit far below the default. Simulator; `sim.TestALearnerTakesNoCheckpointBeforeItHasALog`.
- Every survey doubled the waits of the next roll call, so after a long outage one failed roll call cost over a minute more. Now only failed roll calls and late answers lengthen them. Simulator; `sim.TestARollCallThatFailsAfterALongOutageIsSoonTriedAgain`.
- `recover` could be shown the answers to a survey that had begun up to 16 s earlier, and so a plan that named dead processes. Simulator; `sim.TestAPlanNamesNoProcessThatDiedBeforeItWasAskedFor`.
- A `recover` order that arrived twice began its roll call again, with a term that all five had just promised, and so failed. Simulator; `sim.TestAnOrderGivenTwiceIsCarriedOutOnce`.
- Three live incarnations that could elect nobody (a seat entry that can no longer commit), with ambiguous evidence, said `no-quorum` for ever and never asked for `recover`. Simulator; `sim.TestThreeDeadlockedVotersLatchIfNoRollCallMayGoAhead`.
- A refused copy in a latched group went on advising `replace`, which needs a leader. Simulator; `sim.TestARefusedCopyToldOfALatchAdvisesRecover`.
- Five directories that had been mixed up called themselves `unformed`, and would have obeyed `form`. Simulator; `sim.TestFiveDisksThatHaveBeenMixedUpAreNotANewGroup`.
- A process that had just latched on a fork lost the latch to a ruling from a leader that had yet to hear of it. Simulator; `sim.TestWhenForkedErasMeetBothLatchUntilRecover`.
- After a `recover` on five new addresses, an older era that still had a leader never met the new one, and went on serving and reporting ready. Leaders now greet the addresses that their roster lacks. Simulator; `sim.TestRecoverOutranksAndWritesOffAnEraThatItCannotSee`.
- With syncs of 600 ms or more, as when 2,000 voters share one disk, a restarted group never came back. Waits were counted from before the process's own blocking syncs and were shorter than another's; a caller promised to itself before its request had left, so the others began rival calls; and the caller with the highest term dropped its own call on promising to a lower one. Found by drills that ran beside such a fleet; `TestARollCallSucceedsOnSlowDisks`, and `voter/flow/estimate.go`.
- When every disk was slow, leaders handed over again and again, and each election cost five more syncs. 2,000 voters on one machine; `sim.TestALeaderStaysWhenEveryDiskStalls`.
- **Could delete acknowledged data.** A promiser that installed its founding late made a new subdirectory, believed itself seated, and pruned what it had listed: with two processes in one directory, the files of the successor that had since been seated in its place. The slot became unsound with no copy or restore involved. A founding now goes into the subdirectory made for the promise. Found by reading; no random seed has found it. `sim.TestALateFoundingDeletesNothingOfASuccessors`.
- A leader waiting for its next paced round left the rest of a full read in the socket, which capped one connection at a few reads a round. Found in review; `TestALoopDoesNotSleepOnInputThatItLeftUnread`.
- Under overload the queue stood in socket buffers, unseen by the backlog limit, so answers came seconds late and few were refused. Found by `measure overload`; `TestAFloodIsShedOnlyWhileItLasts`.
- `muster bench` overstated the voters' CPU when one was frozen or stalled. Found by `measure follower`; `TestOnlyAFallInCPUTimeIsARestart`.
- A leader joined all the appends for a voter that was 16 MiB behind into one message, larger than a link carries, and would have panicked. Found by reading; `sim.TestAVoterThatIsFarBehindIsSentItsEntriesInPieces`.
- 2,000 voters under `muster up` would have used up a kernel's default 32,768 pids, with threads that Go starts before `serve` can lower GOMAXPROCS. 2,000 voters on one machine; `TestUpKeepsVotersRunningAndBringsBackTheData`.
- After `kill -9` of a whole fleet, `up` restarted a group's voters seconds apart, and the groups latched meanwhile. 500 voters on one machine; `supervisor.TestDueChildrenStartInTheirOwnOrder`.
- A claimant that no leader answered asked ten times a second for ever, which for 2,000 of them is most of a machine. 2,000 voters on one machine; `sim.TestUnansweredClaimsSlowDown`.
- Blank lines from a client without a password were not counted against it; 50 such connections stalled a leader for 5.8 s and deposed it. Found by the security audit; `frontend.TestUnauthenticatedClientGetsLittle`.
- Twenty `SCAN`s with a costly `MATCH` stalled a leader for 13 s, and a read's size counted for nothing in the backlog. Found by the security audit; `session.TestACostlyFilterEndsAPageEarly`, `frontend.TestScansCountAsTheWorkThatTheyAre`, `frontend.TestLargeOrCostlyReadsFillAShare`.
- Tags, owners and remembered replies could grow a full store without end. Found by the security audit; `frontend.TestNoCommandSwellsAFullStoreWithoutEnd`.
- A client's password was enough for `POST /v1/survey`, and asking in a loop held back the roll call after a power cut. Found by the security audit; `server.TestASurveyNeedsTheOperatorsPermitForThatVoter`.
- Idle connections to the HTTP port could cut off an operator's survey. Found by the security audit; `server.TestUnauthenticatedConnectionsCannotCrowdOutAnOperatorsSurvey`.
- A claimant that bound an idle incumbent's address in another network was admitted without a challenge, even on an empty disk. Found by the security audit; `sim.TestBindingALiveVotersAddressInAnotherNetworkTakesNoSeat`.
- A route with a higher era, from another fleet with the same `hints.key`, misdirected a group's clients for good. Found by the security audit; `routes.TestLeadersOverruleRoutesFromAnotherFleetWithTheSameKey`.
- A client could choose `ID`s that put all remembered replies in one hash chain, on every voter. Found by the security audit; `session.TestAClientCannotChooseItsRepliesBucket`.
- The sweeper would have panicked on a reply of the wrong shape from a hinted address. Found by the security audit; `sweeper.TestAReplyOfAnyShapeIsSurvived`.
- `/readyz` told anyone why a voter was not ready, with paths and addresses. Found by the security audit; `server.TestOnlyThoseWhoMayReadTheStatusLearnWhyAVoterIsNotReady`.
- Unfinished TLS handshakes took a voter from 25 to 386 MiB. Found by the security audit; `loop.TestAnUntrustedHandshakeIsLimitedInLength`.
- A copy took the slot of a live voter whose disk was slow: the incumbent wrote its new seal before it answered the challenge, and so seemed silent. Safe, but not what the table says. The process tests on a saturated disk; `sim.TestACopyDoesNotOustAnIncumbentWhoseDiskIsSlow`.
- `up` explained a stuck start once, and then kept quiet when the reason changed. The process tests on a saturated disk; `TestProgressExplainsEachNewReasonOnce`.
- A voter whose log took seconds to read was reported as "no process" for over a minute after a restart of all five, and `recover` could not see it either. Each survey cost its own reading, so its answers fell several surveys behind, where they no longer counted as late; and an operator's survey never waited over 2 s. Waiting surveys now share one reading, and late answers lengthen every wait of a roll call. Found by `tools/audit` on a `-race` binary; `sim.TestARollCallWaitsForAVoterWhoseLogIsSlowToRead`.
- The example SMF's lease of 3 s lapsed when syncs took 1.5 s, so a healthy instance stopped; and it paid a sync for each address in use that it tried. Found by CI on a saturated disk; `smf.TestTheDemonstration`, with syncs delayed by `strace`.
- `up` wrote a new fleet before it found one of its ports taken, and then ignored the `--base-port` of the next attempt. Found on [first use](../runs/first-use.md); `TestUpWritesNoFleetOnAPortInUse`.
- A flooded connection refused every create, so their retries kept the flood going. Found by 180 s runs at 200,000 a second; `TestAFloodIsShedOnlyWhileItLasts`, `TestRetriesBackOff`.
- The load generator backed off without jitter, so operations refused together came back together, and a store with little room served few of them. Found by CI; `bench.TestRetriesBackOff`.
- `/readyz` said 503 for a healthy voter if leadership was handed over meanwhile: Raft dropped its `ReadIndex`, and nobody asked again. Found by a flake in `internal/serve/server`; `sim.TestAVoterStaysReadyWhileLeadershipIsHandedOver`.
- Each second's remembered replies were dropped in one lump, so write p99 more than doubled after 125 s at a high rate. Found by a 180 s run; `TestASecondsRepliesAreNotDroppedAtOnce`.
- The Go client gave every attempt the same second, so on disks that took longer every write ended in `ErrUnknown`. A call now doubles its wait after two timeouts. Found on reading; `client.TestAWriteSlowerThanTheAttemptTimeoutGetsItsAnswer`.
- One stolen certificate and a home-made authority could fence, lead or recruit a group's voters. The first was found by the security audit, the rest while mending it; `test.TestAThiefsOwnEraFencesNoVoter`, and `sim.TestOneCertificateFencesNobody` and its neighbours.
- Any voter's `hints.key` could misdirect every group's clients. Found by the security audit; `routes.TestOnlyAGroupItselfCanSayWhereItIs`.
- Replayed TLS hellos took all of a leader's cores, failed its probes and deposed it. Found by [a flood of them](../floods.md); `server.TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot`.
- A client with no password could send any number of small TLS records, each with sixteen changes of key, for the loop to work through. Found by reading; `server.TestTLSRecordsAreLimitedOnlyBeforeAuthentication`.
- A leader encoded 16 MiB for a voter that was behind in one turn, and its clients waited up to 300 ms. Found by [logging slow turns](../catch-up.md); `sim.TestABusyLeaderLimitsWhatALaggardIsSent`.
- A snapshot that awaited a small ration was given up and begun again for ever. Found by `sim.TestRandomWithTightLimits`; `sim.TestASnapshotIsNotGivenUpWhileItAwaitsItsBudget`.
- The referee took a right answer for an unsaved one, if an older era's leader found a write committed only after the next era had inherited it. It checked nothing else about such entries, and now holds them to the founder's disk and to three synced slots. Found by 600 seeds of one scenario; `sim.TestALeaderThatWakesInANewerEraMayAnswerWhatThatEraInherited`.
- With second opinions, a fork that had one surviving witness left the newer era serving. Found by review; `sim.TestOneSurvivorThatMeetsOneVoterLatchesBothEras`.
- A voter that was cut off while the other four moved asked for second opinions only at their old addresses, and did not follow the new leader. Found by review; `sim.TestALaggardFollowsAGroupThatHasAllMovedAway`.
- A replacement whose second opinion was lost or early waited two seconds to ask again. Found by review; `sim.TestAReplacementAsksAgainPromptlyForASecondSlotsRoster`.
- A fleet's folder from before signed routes could not be started, and the error said to copy a file that did not exist. Found by review; `TestAFolderWithNoKeysForRoutesIsMendedAsItsErrorSays`.
- After two overlapping handoffs, three live voters could elect nobody, since neither of two could vouch for the third. Found by review; `sim.TestAnyThreeLiveVotersCanVouchForTheirLeader`.
- Of the rounds that a leader began in one turn, only the last brought a ration, so under a load of large values a laggard could lose ground for as long as the load lasted. Found by review; `sim.TestRoundsThatBeginTogetherAllAddToTheCatchUpBudget`.
- A founder that came to lead charged all that it had sent of the founding to the ration of any voter still receiving it, which then got ten chunks a second until that was paid. Found by review; `sim.TestWhatWasSentOfAFoundingIsNotChargedToTheCatchUpBudget`.
- Campaigns could back off past the ten seconds after which live voters call the roll, so four that could have elected a leader were stopped instead. Found by `sim.TestALeadersRestartCallsNoRoll` with `-seeds 1-200`; `sim.TestVotersCampaignOnceMoreBeforeTheyCountAsDeadlocked`.
- A voter with a slow disk read its log again for each rival caller whose term it had already passed, and so answered the winner too late. Found by `sim.TestARollCallWaitsForAVoterWhoseLogIsSlowToRead` with `-seeds 1-200`; `sim.TestAPromiserDoesNotReadItsLogForACallThatHasLost`.
- Once in a thousand seeds a scenario's clean-up killed three originals and confirmed `recover` on their copies, and the referee rightly saw writes lost. That is beyond the limit; the scenario now stops one copy first. Found by 600 seeds of `sim.TestWithManualRollCallsNoNumberOfCopiesForksTheGroup`.
- One expired value that the codec rejected, such as a plain key, stopped the Go client's `Consume` for good, since the event was never acknowledged. It now goes to `Consumer.Undecodable`, or is skipped. Found by an outside trial; `client.TestAValueThatDoesNotDecodeBlocksNoOtherEvent`.
- In a fleet of more than 20 groups a follower left itself out of `CLUSTER NODES`, and `redis-cli --cluster check` crashed for want of the line that says `myself`. Found by an outside trial; `frontend.TestClusterNodesAlwaysSaysWhichNodeIsMyself`.
- Commands that were said to work as in Redis had only been checked against our own reading of its manual. `TTL` rounded up, an `EXPIRE` that overflows deleted the key, `INFO` ignored its sections, `CONFIG GET` its patterns, some `MATCH` classes matched other keys, and repeated options, dates and quoted inline commands were refused. Found by an outside trial; `test.TestCommandsWorkAsInRedis` now compares with a real `redis-server`.
- Commands were weighed by their number and their own length, so a pipeline of `SESSION.TOUCH` on a session of 1 MiB stalled all five voters, and a restart replayed every touch. Weight now includes the records that a command copies, and so does the decision to write a checkpoint. Found by an outside trial; `frontend.TestCommandsOnALargeSessionAreWeighedByItsSize`, `session.TestRewritingALargeRecordIsHiddenWork`.
- Sixty `MGET`s of 250 bytes each built 32 MiB replies in one turn, and their buffers kept that capacity uncounted: gigabytes, and an election. Found by an outside trial; `frontend.TestNewcomerIsLetInHoweverManyAreGreedy`, `frontend.TestCommandsHeavierThanAnyShareTakeTurns`.
- Each `DBSIZE` counted every overdue session, so a pipeline of them during a mass expiry deposed the leader. Found by an outside trial; `session.TestOverdueSessionsAreCountedOncePerLogTime`.
- A write that had been applied, resent with its ID to a full group, got `OOM`, which means "not applied". Found by an outside trial; the transcript `admission`.
- Under overload one command was refused and the connection's next was applied. ioredis resent the first, so the older value stayed, and `redis-cli --pipe` lost keys. The same could follow `MOVED` around an election. Found by an outside trial; `frontend.TestOverloadRefusesNothingOnAnOrderedConnection`, `frontend.TestNothingSucceedsAfterARefusal`.
- Commands that need no voter, such as `COMMAND`, were not weighed at all, and one read could hold 32,000 of them. Found by reading the table; `frontend.TestCommandsThatNeedNoVoterAreSpreadOverTurns`.
- With the manifests as they were, three pods killed together, or a site's power cut, latched a group for good, since a pod's old IP address neither answers nor refuses. Found by an outside trial; `kube.TestByDefaultAnyVoterCanBindAnyNodesAddress`, `test.TestThreeKilledPodsNeedNoOperator`, `test.TestPodsNeedNoOperatorOnceTheirOldNodesReturn` and `muster drill pods`.
- `status`, the page and the runbook said to wait for every latch, including those that no waiting clears. Found by an outside trial; `health.TestALatchSaysWhetherWaitingCanHelp`.
- The manifests requested 256 MiB for a voter that could store 2,048 MiB. Found by an outside trial; `kube.TestMemoryFollowsTheSizeOfTheStore`.
- The deployment page put the configuration and credentials on the data disk, so a host whose disk had been replaced failed at its next restart. Found by an outside trial; the data disk is now mounted at `data/`.
- `muster bench` left 22,500 sessions a group in the fleet, with no expiry and no warning. It now deletes them, also after an interrupt, unless given `--keep`. Found by an outside trial; `target.TestARunLeavesNoSessionsUnlessAskedTo`.
- A write with `ALIAS` inside `MULTI` or `SESSION.ATOMIC` crashed the voter, since its parser had no key to verify the token with. Found by `hostile.BenchmarkBystander`; `frontend.TestWritesInATransactionMayAddAliases`.
- With `--bind 0.0.0.0`, any claim had the leader's bound address, so the leader took itself for departed: a copy of its disk was seated, and restarted followers never rejoined. Found by an outside trial; `sim.TestWithWildcardsACopyOfTheLeaderIsRefused`, `sim.TestWithWildcardsTwoRestartsRejoin`, `sim.TestBindingTheLeadersAddressInAnotherNetworkTakesNoSeat`.
- A voter that had been silent for a moment while a claimant had its address counted as departed for good, so the next copy of it was seated unchallenged. Found in review; `sim.TestAVoterThatSpeaksAgainIsNoLongerTakenForDisplaced`.
- A copy that took the live leader's name never reached it, got every redirected client, and refused them all, while `status` said that the group served. Found by an outside trial; `sim.TestACopyThatTakesTheLeadersNameIsRefusedAndStrandsNoClient`, `server.TestClientsAndStatusFindALeaderWhoseNameLeadsElsewhere`, `health.TestAGroupIsServingOnlyIfItsRedirectsLeadToItsLeader`.
- A refused process with the leader's name replaced the leader in a claimant's directory, and kept that slot's restart out. Found by an outside trial; `sim.TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut`.
- After `recover` under the same names, both eras went on acknowledging writes on a whole network, and the plan had called voters silent that its probes had reached. Found by an outside trial; `sim.TestFiveCopiesUnderTheSameNamesFindTheirOriginals`, `sim.TestLeadersGreetThePreviousEraEvenWhereItRefuses`, `sim.TestAPlanShowsTheIncumbentsFoundAliveAndDependsOnThem`.
- A link that had been dialled by name was used for that name for as long as it lasted, even after the name had moved. Found in review; `peer.TestANameIsDialledAgainWhenItHasMoved`.
- Two claimants of one slot that both held a `replace` order overwrote each other in the roster for ever, and neither was admitted. Simulator; `sim.TestTwoReplaceOrdersForOneSlotAreCarriedOutInTurn`.
- A connection that was paused and resumed read another 256 KiB each time, however much it had left over, so its input could pile up until it was dropped. Found by reading; `loop.TestInputDoesNotPileUpBehindAHandlerThatKeepsPausing`.
- Slabs were given back only when wholly empty, and indexes never shrank, so voters with 13 MiB in use held 1.1 GiB. Found by an outside trial; `session.TestRealMemoryFollowsTheAccountThroughFragmentation`, `test.TestVotersStayWithinTheMemoryFormula`.
- Under a cgroup limit lower than `max_store_mib`, voters were killed before any answered `OOM`. Found by an outside trial; `test.TestVotersUnderACgroupLimitAnswerOOMAndLive`.
- An idle group dropped only 4,096 old replies every ten seconds, so one that was full of replies went on answering `OOM` long after they had expired. Found by reading the code; `session.TestAnIdleStoreAsksToForgetItsReplies`.
- The sweeper freed at most 166 reservations a second, so faster churn filled a group that had no session. Found by an outside trial; `sweeper.TestWorkFollowsWhatThereIsToFree`, `client.TestUnusedReservationsAreSweptAsFastAsTheyAreMade`.
- One `SESSION.REVOKE` with a forged or foreign token blocked a hash slot's aliases for good. Found by an outside trial; `TestOnlyThisFleetsTokensCanBeRevoked`.
- A consumer that kept up still lost events when more than 64 MiB of sessions expired together. Found by an outside trial; `session.TestAnActiveConsumerMissesNothingInAMassExpiry`, `client.TestARunningConsumerMissesNothingInAMassExpiry`.
- A delayed copy of an `Unsubscribe` undid a later `Subscribe`, and events were lost without a sign. Found by an outside trial; `session.TestALateUnsubscribeCannotUndoALaterSubscribe`.
- A client that read large replies a little more slowly than they were made had its one output buffer grown and copied again and again, in turns of up to 130 ms. Found by `hostile.BenchmarkBystander`; `loop.TestReservedOutputArrivesWholeAndInOrder`.
- The systemd unit stayed failed for good after five quick restarts. Found by booting it; `shipped.TestTheUnitUnderSystemd`.
- In the image, a new volume at `/data` belonged to root, so a voter could not write it. Found by running it; `shipped.TestAFleetInContainers`.
- A voter whose name had several addresses tried to listen on the first, even if that was another container's. Found by `shipped.TestAFleetInContainers`; `server.TestOfANamesAddressesAVoterListensOnItsOwn`.
- A voter on a nearly full disk spent whatever space was freed on a needless copy of its intact log, and never rejoined. Found by an outside trial; `sim.TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy`.
- Timeouts had ceilings, so a log that took 17 s to read kept a group down even through `recover`, and one that took 21 s kept its voter out. Found by an outside trial; `sim.TestAGroupRestartsHoweverSlowItsDisks`, `sim.TestAVoterRejoinsHoweverLongItsLogTakesToRead`, `sim.TestRecoverWaitsForASlowLog`.
- A learner with a hung disk blocked its slot, even against `replace`. Found by an outside trial; `sim.TestALearnerWithAHungDiskGivesWayToARestart`, `sim.TestReplaceOverridesALearnerThatMakesNoProgress`.
- With syncs of over ten seconds no election could finish, and with syncs of over three every write timed out. Found by reading every timeout; `sim.TestALeaderIsElectedAndWritesHoweverSlowTheSyncs`.
- A founder timed its transfers from before it read its log, and so gave up a large founding at once if the reading was slow. Found by reading every timeout; `sim.TestASlowFounderDeliversALargeFounding`.
- A disk with room for a claim but not for a promise spoiled every roll call, and never asked for space. Found by `sim.TestRandomWithTightLimits`; `sim.TestADiskWithNoRoomToPromiseAsksForSpace`.
- Beside a slow disk, two processes of one slot called the roll with one term at one moment, every time. Found by `sim.TestRandom`; `sim.TestTwoProcessesOfOneSlotDoNotSplitEveryRollCall`.
- An incumbent whose disk was much slower than the leader's passed for silent while it wrote a new seal, so processes in one directory took the slot in turn. Found by `sim.TestRandom`; `sim.TestCopiesInASlowDirectoryDoNotTakeTheSlotInTurn`.
- A slow reader in a live voter's directory never got to claim, and so was never refused. Found by `sim.TestRandom`; `sim.TestASlowReaderInALiveVotersDirectoryIsRefused`.
- No test failed if the real syncs did nothing, or if a joined append kept the old commit index. Found by an outside trial; `server.TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt`, `storage.TestNothingIsDurableUnlessTheKernelHasSyncedIt`, `sim.TestAConfigurationEntryBringsNewsThatTheLastIsCommitted`.
- The README's limit counted only copies and backups, though two backups and one empty disk can lose a write too. Found by an outside trial; `sim.TestTwoBackupsAndOneEmptyDiskAreBeyondTheLimit`.
- Refused processes in a slow incumbent's directory kept it so busy with new seals that it was seldom ready. Found by `sim.TestRandom`; `sim.TestCopiesInASlowDirectoryLeaveTheIncumbentTimeToWork`.
- A transaction whose replies passed 16 MiB grew its buffer to 39 MiB, which stopped the leader for up to 200 ms. Found by `hostile.BenchmarkBystander`; `frontend.TestRoomIsReservedForLargeRepliesAndNotMuchMore`.
- A process that read slowly in a live voter's directory spent all its time on the scans of its own surveys, and never learnt that it was refused. Found by `sim.TestRandom`; `sim.TestASlowReaderInALiveVotersDirectoryHasTimeToBeRefused`.
- With the short wait for a busy leader, one transaction with a 16 MiB reply could cause an election on a crowded machine. Found by `hostile.TestTheHeaviestTransactionsAreHarmless`; `sim.TestALeaderIsNotReplacedWhileItAnswersAHeavyRequest`.
- Each move of a hash slot back to a group that it had just left doubled its remembered replies, and after twenty moves one entry took nearly a second. Found by `session.BenchmarkMove`; `session.TestMovingBackAndForthDoesNotMultiplyReplies`.
- A group that had given away all its hash slots kept its consumers, who could never unsubscribe there, and would have kept events for them when it was used again. Found by reading; `session.TestAnEmptiedGroupForgetsItsConsumers`.
- A restore of three or more of a group's disks rolled it back, while `status` said that all was well. A stated limit until there were [marks](../marks.md); `test.TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss`.
- A copy with the leader's name and IP address, which a third process had taken the name from, could not reach the leader and said `waiting` for ever. Found by `sim.TestRandom`; `sim.TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits`.
- A learner waited for ever if its incumbent came back and was one of only three live voters. Found by reading a failed seed of `sim.TestRandom`; `sim.TestALearnerIsAbandonedIfTheGroupCannotDoWithoutItsIncumbent`.
- Two processes with one address and one slow disk each took the other for dead, and took the slot in turn. Found by `sim.TestRandom`; `sim.TestTwoSlowProcessesAtOneAddressDoNotTakeTheSlotInTurn`.
- A group stayed latched although a second process of one slot had the evidence to restart it. Found by `sim.TestRandomWithTightLimits`; `sim.TestTheOnlyProcessThatSawTheDeathsCallsTheRollThoughItIsNotChosen`.
- A refused process with a voter's name and a very slow disk forgot the leader between claims, and stranded that voter's clients. Found by `sim.TestRandom`, seed 2676; it has no test of its own.
- A leader counted voters that had just closed their connections as healthy, retired an incumbent on the strength of them, and lost its quorum. Found by, and tested by, `sim.TestALearnerIsAbandonedIfTheGroupCannotDoWithoutItsIncumbent`.
- `recover` gave a source its unfinished moves unsigned, so if it had lost the freeze, the target refused the parcel for ever. Found by reading; `main.TestAMoveFinishesAfterItsSourceHasLostEverything`.
- Any group's key could claim every hash slot in its route, and so draw all the fleet's clients to itself. Found while writing SECURITY.md; `routes.TestAGroupCannotClaimWhatNoOperatorGaveIt`.
- `restore` took a fleet that had shrunk below its first size for one with a stale `fleet.toml`. Found by reading; `main.TestResizeUnderUp`.
- The Go client's `Lookup` dropped `ErrLost` when it guessed the key, in either group, and then returned the older state with no warning. A call with several steps could also hide it behind another error. Found by the audit, by reading; `client.TestALookupThatGuessesReportsALossInTheSessionsGroup`, `client.TestALookupThatGuessesLeavesALossInTheAliasesGroupToBeReportedOnce`, `client.TestAnotherErrorOfTheSameCallHidesNoLoss`.
- On a slow disk, a second process in a live voter's directory spent a quarter of an hour on fifty attempts to read it. Found by `sim.TestRandom`; `sim.TestASlowReaderGivesUpOnADirectoryThatKeepsChanging`.
- With a short `id_window_seconds`, `Consume` ended in any outage of over 15 s, because it knew an outage by a command that had taken 90. Found by review; `test.TestAConsumerOutlastsAnOutageThatIsLongerThanTheWindowForIDsAllows`.
- A leader whose name did not lead to it never swept aliases, so its group would have filled up: it looked for its name in the route, which had its bound address. Found by review; `server.TestALeaderWhoseNameLeadsElsewhereStillSweepsAliases`.
- Any voter's `hints.key` could stall any group's leader for 30 s with 3 s of forged marks, which queued without bound and were verified on its loop. Found by the security audit; `server.TestAFloodOfHoldersRepliesDoesNotPileUpForTheLoop`.
- Any voter's `hints.key` could grow any other voter to 4 GiB with parcels, which were read and decoded before any signature was checked. Found by the security audit; `server.TestOnlyAGroupsKeyHasAParcelReadAndOnlyAFewAtOnce`, `courier.TestAHeaderMayHoldTheLargestMoveAndNoMoreValues`.
- The default user could depose a leader, and grow it to 1.4 GiB, with unsigned orders of 2 MiB, which the loop encoded again to check. Found by the security audit; `server.TestOnlyTheOperatorCanHaveALongOrderRead`, `server.TestAForgedOrderNeverReachesTheLoop`.
- After one forged alias token had been revoked in a group, every target refused its parcels, so hash slots that it was ordered to move stayed frozen for ever. Found by the security audit; `session.TestAForgedRevocationDoesNotHoldUpAMove`.
- Any user could depose a leader with `HELLO`s that repeat `AUTH`, each of which read two files on the loop. Found by the security audit; `frontend.TestOneCommandRereadsTheUsersOnce`.
- `muster status` sent the default user's password to every voter, although voters are given only its hash so that one of them opens no other group. Found by the security audit; `fleet.TestCommandsKeepTheDefaultPasswordFromVoters`.
- With two voters down and a third whose syncs took 3 s, the other two began a new term before each of its votes arrived, for ever. The rising terms also spoiled every roll call, and a leader that did get elected handed over to the preferred voter, which began it all again. Found by `sim.TestRandomMoves`; `sim.TestThreeVotersElectALeaderHoweverSlowlyOneOfThemVotes`.
- A round's timeout allowed only for the leader's own disk. If its quorum needed followers whose syncs took 4 s, every write was committed and answered `UNKNOWN`, however often it was repeated. Found by review; `sim.TestAQuickLeaderWaitsForTheSlowFollowersThatItsQuorumNeeds`.
- ioredis raised an error for a transaction on a hash slot that had moved, because it follows that redirect only if `EXECABORT` is in Redis's own words. With those words it lost an update instead: the source redirected a queued command although the key was watched, and the client resent the transaction with no `WATCH`. Found by review; `test.TestIoredisFollowsAMoveInsideATransaction`, `test.TestATransactionWhoseWatchedKeyHasMovedGetsANullAndNoRedirect`.
- The status showed a move with the operator's signature, so a thief with the source's key and no seat could install an empty parcel, and the real one was then dropped. Found by the security audit; `test.TestTheStatusDoesNotGiveAwayAMovesOrder`.
- A writer who gave a source new consumers before each move could make the target's first piece too long for a backup or a parcel. Found by the security audit; `session.TestAdoptedConsumersMakeNoPieceTooLong`.
- While voters were held at feature level 1, `muster resize` rewrote `fleet.toml`, which ended the way back to the first release, and left a new group that could not start. `muster restore` stopped a serving group, which then stayed down. Found by following the runbook as a new user; `test.TestResizeAndRestoreChangeNothingBeforeTheUpgradeIsDone`.
- A split vote, or a leader that lost its clients or its quorum just before its last follower, made a fast failover take 600 ms. Found on several machines; `sim.TestAnElectionThatFailsIsSoonRepeated`, `sim.TestALeaderThatIsCutOffByDegreesIsReplacedSoon`.
- A slow follower that had once been ranked among the two prompt ones stayed there, and every round waited for it. Found on several machines; `flow.TestASlowFollowerDoesNotStayPrompt`.
- A voter with a very slow disk had something to send in every turn, so it never received its own answer to its survey, and `recover` through it could not finish. Found by seed 20 of `sim.TestRandom` at a8146f7; it has no test of its own.
- A leader that had resigned forgot its successor, and answered `CLUSTERDOWN` until it exited. Stock clients then took it for a crash, and node-redis waited over five seconds at an orderly shutdown. Found by timing those clients; `sim.TestAResignedLeaderRedirectsItsClientsUntilItExits`.
- If the fleet's folder had an apostrophe or a backslash in its name, the commands that `muster status` suggested could not be pasted into a shell. Found while merging two functions that quoted paths; `admin.TestASuggestedCommandQuotesTheFolderForAShell`.
- If an election needed a voter whose log took seconds to read, the other processes' surveys kept it reading, so each leader lost its quorum at once. Found by `sim.TestRandom`; `sim.TestSurveysLeaveAVoterThatReadsSlowlyTimeForAnElection`.
- A process that was paused for 6 s while it promised took that for a slow disk, and kept its group down for 100 s, waiting for a roll call that the others had left. Found by `sim.TestRandom`; `sim.TestAPromiserGivesUpOnceAnotherHasLeftTheRollCall`.
- `TakeOver` could return no error, and leave out a session that it had handed over, if that handover ended in `ErrUnknown` while hash slots moved. Found by an independent review; `client.TestTakeOverReportsAnUnknownHandoverThoughItsListingGoesStale`.
- On a starved machine, a leader handed over after one bad second. Found by the tests of real processes on two cores; `sim.TestALeaderThatIsSlowForAMomentStays`.
- A user with prefixes could compute an `ID` that collided with another user's, whose write then got `ERR`, or at worst was acknowledged and not applied. Found by the second security audit; `session.TestAWriteToOneKeyCannotTakeTheIDOfAnother`.
- Two aliases whose XXH3 hashes collided, which a client could arrange, made a good backup impossible to restore. Found by looking for the same mistake elsewhere; `backup.TestAliasesWhoseFastHashesCollideAreBothRestored`.
- A roll call could seat the first release in a group that had used feature level 2, where it would ignore new flags and so apply the log differently. Suspected by a reader, and reproduced with that release's binary; `sim.TestTheFirstReleaseCanReadNeitherTheLogNorASnapshotOfALaterLevel`, `test.TestMixedBuildsNeverServeFromTheFirstReleaseAtALaterLevel`.
- The Go client kept one position for each group, which did not follow a move. So it read old data with no `ErrLost` if a write was lost after its hash slot had moved, and reported a false loss if the write's first group lost its disks or was formed afresh. Found by the audit; `test.TestTheClientNoticesARestoreAfterAMove` and the other tests in `test/movedloss_test.go`.
- A voter that was killed before it was seated, and came back at another IP address, waited 10 to 21 s for its dead predecessor. Found by the audit; `sim.TestALearnerThatRestartsElsewhereDoesNotWaitForItself`.
- Only the leader kept entries for a missing voter, so after a change of leader that voter needed a whole snapshot. Found by reading the code; `sim.TestAVoterThatMissedAChangeOfLeaderNeedsNoSnapshot`.
- A refused copy that had bound a learner's address in a network of its own had that learner abandoned whenever it read its log slowly, for ever. Found by `sim.TestRandom`; `sim.TestARefusedCopyAtALearnersAddressDoesNotKeepItOut`.
- After a `recover` that lost writes, new expiry events took the numbers of lost ones, so a late `EXPIRED.ACK` discarded them unread. A late `EXPIRED.UNSUBSCRIBE` could match a new subscription's version in the same way. A restore and a move already voided old cursors. Suspected by a reader, and reproduced; `sim.TestAnAcknowledgementOfEventsThatARecoverLostDiscardsNoOthers`.
- While a majority was briefly down, the other voters logged `recovery required` as an error and named `muster recover`, which was not needed and could not have run. They seldom logged that it was over. Found by cutting the power of real machines; `sim.TestTheLogCallsForRecoverOnlyWhenWaitingCannotHelp`.
- A running `muster backup`, or the planning of a restore, locked the fleet's folder against `muster recover`. Found by the audit; `test.TestRecoverDoesNotWaitForABackup`.
- A deposed leader answered `UNKNOWN` for writes that the next leader's log had overwritten for certain. Found by `test.TestStockClientsSeeOnlyRedirectsInAResize` on two cores; `sim.TestADeposedLeaderLearnsWhichOfItsWritesCommitted`.
- On a starved machine, a busy leader was replaced for a stall of 70 ms. Found on two cores; `sim.TestAStarvedLeaderIsNotReplaced`.
- A leader that was shutting down handed over to a voter that was shutting down too, and its group took no write for 540 ms. Found in a drain of the whole fleet; `sim.TestAHandoverToAVoterThatShutsDownTooIsNotAwaited`.
- A leader that stepped down with no successor waited 450 ms before it campaigned. Found in a run of the whole fleet; `sim.TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain`.
- After several failed roll calls, one promiser's timeout had grown to two minutes. It went on waiting for a dead coordinator when all the others had given up, and so kept the group down. Found by `sim.TestRandomMoves`; `sim.TestAPromiserThatHasReportedGivesUpOnceThreeOthersHave`.
- A survey judged marks by the best log of any process that answered. If that process was not the one chosen for its slot, an automatic roll call went ahead without its log, and lost marked entries. It needed more than two unsound slots. Found by `sim.TestRandomMoves`; `evidence.TestAMarkIsNotCoveredByALogThatTheRollCallWouldLeaveOut`.
- In a fleet whose hash slots had never moved, a voter judged positions for every hash slot, not only its group's. So if an address came to lead to another group's voter, the Go client reported `ErrMaybeLost` though nothing was lost, and forgot the positions that it had. Found by review; `client.TestAVoterOfAnotherGroupReportsNoLoss`.
- `muster resize --hosts` refused a list of the fleet's own hosts and one new `HOST@ZONE`, and accepted remote hosts for a fleet on loopback, which they can never reach. Found by following the documents; `fleet.TestHostsForNewGroups`.
- Of two resizes begun at once, the second waited five seconds for the lock, and so undid the first with no error if that was quick. Found by following the documents; `main.TestAResizeThatWaitedForAnotherDoesNotUndoIt`.
- The manifests gave every voter 8 GiB of disk, whatever `max_store_mib` was, which is too little even for the default. Found by following the documents; `kube.TestAVolumeHoldsAFullStoreAndItsLog`.
- With a wrong password, `muster status` said that no group was serving. Found by following the documents; `health.TestAWrongPasswordIsNotCalledAnOutage`.
- If each new leader was silent for over 450 ms while it worked through the calls that clients had sent again, elections went on until those calls gave up: about 150 in 90 s, in two groups. Found by `client.TestConcurrentCallsEachGetTheirOwnReply` under the race detector on crowded cores; `sim.TestLeadershipSettlesIfEveryLeaderStalls`.
- One connection that pipelined `AUTH` or `COMMAND` took 4 ms of every turn. After about four seconds the leader judged itself slow and handed over, and the next did the same. The fuzzer's attacks are too short to show that. Found by attacks of ten seconds, four of four; `frontend.TestOneConnectionCannotMakeALeadersRoundsSlow`.
- Leadership returned every few seconds to a preferred voter whose syncs took a second, because the comparison counts at most 100 ms for a sync and the other disks took 60. It stepped aside each time, and a slow learner never caught up. Found by `sim.TestRandomWithTightLimits`; `sim.TestLeadershipDoesNotReturnToADiskThatIsTooSlowToMeasure`.
- A leader that was being replaced stepped aside for a voter that clients could not reach, which handed leadership straight back. With a slow learner the handoff never ended. Found by `sim.TestRandomMoves`; `sim.TestALeaderThatIsReplacedDoesNotTradePlacesWithAnUnreachableVoter`.
- A leader kept its log for a slow follower however old the entries were, so the follower trailed for half an hour where a tiny snapshot would have done. Entries that are two minutes old now stay only while they are smaller than two snapshots. Found by `sim.TestRandomWithTightLimits`; `sim.TestAFollowerThatTrailsByMinutesIsSentASmallSnapshot`.
- If a voter's last sync before the group lost its majority had stalled, it took its disk to be that slow until there was a leader again, and so did those that it told. Each survey then took over a minute. A sync that is suddenly slow is now followed by another. Found by `sim.TestRandom`; `sim.TestOneStalledSyncDoesNotDelayTheLatch`.
- Calls that arrived together could take the Go client past `MaxCalls`, or a group past its share. Found under the race detector; `client.TestCallsThatArriveTogetherDoNotExceedTheBound`.
- The same happened if the stalled sync was followed by the write of a snapshot, which is not timed. Found by `sim.TestRandomMoves`; `sim.TestAStalledSyncBeforeASnapshotIsMeasuredAgain`.
- A promiser doubled its timeout for every roll call that failed, even one that was deserted at once. After a few seconds of those it waited for minutes, and kept the group down. Found by `sim.TestRandomWithTightLimits`; `sim.TestDesertedRollCallsDoNotLengthenAPromisersWait`.
- A learner whose disk was both damaged and full saved the snapshot that it had failed to install, and so used up the room for its next attempt, each time that the operator made some. Found by `sim.TestRandomWithTightLimits`; `sim.TestADamagedAndFullDiskIsRebuiltOnceThereIsRoomForOneCopy`.
- A second process in a voter's directory caused a configuration entry every two seconds for ever, and a follower that stored entries more slowly than that was never ready. Found by `sim.TestRandomWithTightLimits`; `sim.TestASecondProcessInOneDirectoryDoesNotKeepASlowFollowerBehind`.
- The simulator's own check rejected a correct history. A create that was repeated after its ID was forgotten counts as unanswered, but the check still used the repeat's status, and so did not let the earlier session expire before it. Found by `sim.TestRandomWithTightLimits`; `sim.TestAReplyThatSaysNothingOfTheFirstAttemptIsIgnored`.
- The rule that drops entries after two minutes also dropped those that followed a snapshot which a follower was still storing. If that took over two minutes in a small group, the follower was sent snapshots for ever, and was seldom ready. Found by review; `sim.TestOneSnapshotIsEnoughHoweverLongItTakesToStore`.
- `server.Run` could return while another goroutine was still closing its UDP socket, so a test that restarts a voter inside one process could find the port in use. That was seen once, on a crowded machine. The cause was found by reading: 1,000 restarts did not show it again, so it has no test.
- A founder that was elected and then handed over to the preferred voter stopped sending the founding. A promiser that had not yet received all of it waited out its timeout, and joined as a learner 11 s after a power cut. Found in [the power cuts](../runs/audits.md#power-cuts); `sim.TestAFounderThatStopsLeadingStillSendsTheFounding`.
- A voter that started or installed a snapshot synced every reply segment before it acknowledged anything. On a slow disk and under load, the leader had dropped its log by then, and sent one snapshot after another. That first snapshot is now one file. Found by `sim.TestRandomMoves`, whose segments hold 16 replies; `sim.TestInstallingASnapshotTakesFewSyncsHoweverManyRepliesItHas`.
- A promiser that had missed its founding, and shared an address with a learner, started from the learner's snapshot. Its Raft term was then older than its last entry. An invariant caught that before anything followed from it. Found by `sim.TestRandom`; `sim.TestAPromiserThatGetsALaterSnapshotTakesItsTerm`.
- Two stalled syncs in a row still left a voter without a leader believing its disk to be slow. Such a voter now syncs again every so often, and drops a survey whose timeouts rested on the stall. Found by `sim.TestRandomWithTightLimits`; `sim.TestTwoStalledSyncsDoNotDelayTheLatch`.
- The Go client took a reply on a newer connection for the later write. If leadership passed away and back while both connections were open, it could keep the earlier position, and miss a loss of the later write. Found by review; `client.TestOnlyAConnectionOpenedAfterAWriteDisplacesIt`.
- A loss that the Go client found just as a hash slot changed groups stayed with the old group, which might never be called again. The first fix passed the loss on, but only after it had forgotten the write, so one call could slip between. The write is now left for the new owner to judge. Both were found by review; `client.TestALossFoundJustAfterAMoveStillStopsTheNewOwnersCalls`.
- A claimant that an operator had named ended any handoff that made no progress for a fixed time. On a slow disk it then missed the vacancy, the same slow process was admitted again, and the slot stayed empty for ever. That wait now doubles each time it runs out, until a learner is seated. Found by `sim.TestRandomWithTightLimits`; `sim.TestASlowNamedClaimantDoesNotEndEveryHandoff`.
- In a group with three live voters, a learner named by `replace` waits, since its incumbent cannot be retired. A second process named for that slot then waited behind it, neither admitted nor refused, until a fourth voter came. The leader now abandons the first after ten seconds. Found by `sim.TestRandom` (seed 2196498); `sim.TestASecondReplacementDisplacesALearnerThatCannotBeSeated`.
- A method of the Go client that called several groups took the report of a loss from each, and returned only one, or none if its context ended. Reads then gave the older state with no error. A loss now stops calls until it has been returned to the application. Found by an outside trial; `client.TestAMethodThatMeetsTwoLossesHidesNeither`, `client.TestAMethodThatRunsOutOfTimeHidesNoLoss`.
- Making a user a `monitor` dropped its prefixes, so making it a writer again gave it every key. Found by an outside trial; `TestARoleAloneNeverGivesAUserEveryKey` in `cmd/muster`.
- `SESSION.DESCRIBE` and `SESSION.LIST` showed aliases outside the user's prefixes. Found by an outside trial; `frontend.TestASessionShowsOnlyTheAliasesWithinThePrefixes`.
- After a `WATCH` that got `CROSSSLOT` or `MOVED`, `EXEC` ran unguarded. Now any key that a `WATCH` names and gets no version for fails the transaction. Found by an outside trial; `frontend.TestAWatchThatWasRefusedFailsItsTransaction`.
- A source dropped its parcel as soon as the target had installed it. A rollback of the target by 0.1 s then lost sessions of any age, with no latch. Found by an outside trial; `test.TestATargetThatIsRolledBackJustAfterAMoveLatches`.
- A resize onto new hosts replaced all of a group's holders, and the old ones were never asked again, so a rollback went unnoticed. Found by an outside trial; `test.TestARollbackIsNoticedWhileTheHoldersThatAResizeBringsAreDown`.
- A voter whose host had missed a resize took leadership back, and answered `TRYAGAIN` for moved keys for ever. Found by an outside trial; `test.TestAVoterWhoseHostMissedAResizeLeavesLeadingToAnother`.
- A `fleet.toml` from before a resize made `muster up` stop groups that held sessions, and `status --wait` then succeeded. Found by an outside trial; `TestAnOldFleetFileStopsNoGroupAndIsNotCalledHealthy` in `cmd/muster`, and [the journal](../stopping-voters.md).
- A voter could be moved so that one zone held three of its group, with no warning. The runbook's move raced with `up`, and a host without `routes.pub` restarted its voters for ever. Found by an outside trial; `TestAMoveByHandThatGivesAZoneThreeVoters`, `TestMovingAVoterAsTheRunbookSays` and `TestUpWaitsForAMissingFile` in `cmd/muster`.
- A planned shrink paged for a day, a lost zone paged once for each group, and a fleet closed by an interrupted restore raised no alert and said that it was ready. Found by an outside trial; `deploy.TestAPlannedShrinkRaisesNoAlert`, `deploy.TestALostZonePagesOnce`, `deploy.TestAnInterruptedRestorePagesAndIsNotReady`.
- `user rotate finish` succeeded though `begin` had reached no voter, `user list` succeeded though voters had other users, and `resize --hosts` said "Done" when it had nothing to place. `status` listed a dead group after every dead host, or not at all. Found by an outside trial; `TestAUsersRotationIsNotFinishedBeforeItHasArrived` and `TestAResizeThatAddsNoGroupTakesNoHosts` in `cmd/muster`, and `health.TestALostZoneIsOneProblemAndADeadGroupComesBeforeIt`.
- `muster bench` printed "0 failed" for every second of an outage, because it printed each second before its calls had reached their deadline. It now waits until they have ended. Found by an outside trial; `bench.TestProgressShowsTheFailuresOfAnOutage`.
- A process that pruned a shared directory deleted files inside another's unfinished subdirectory, which its owner then renamed into place, damaged. Every subdirectory is now renamed before its files are deleted. Found by `sim.TestRandom` (seed 3093165); `storage.TestPruningNeverDamagesASubdirectoryThatIsBeingMade`.
- A leader kept one figure for each slot's disk, so a refused copy's claims replaced that of a slow learner, which was then abandoned again and again. Figures now belong to boot keys, and a refused process shortens no wait. Found by `sim.TestRandom` (seed 3122291); `sim.TestARefusedCopyDoesNotShortenTheWaitForASlowLearner`.
- One slow scan answered four surveys, and the slow voter then promised to each of four roll calls in turn, too late for all of them. It now promises only the highest term that waits, and a roll call's timeout doubles whole. Found by `sim.TestRandom` (seed 3142215); `sim.TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait`.
- With `superseded_storage = "rebuild"`, superseded storage was deleted, though it may hold the only copy of writes that a `recover` gave up. It is now set aside. That duty is in the manifest, so a crash cannot cancel it, after `replace` and `recover` either. Found by an outside trial; `sim.TestRebuildingSetsSupersededStorageAside`.
- A late order of a finished restore emptied nothing, but a follower that had not yet heard of the opening gave up its seat for it. The coordinator now refuses such an order. Found when another change shifted the timing of `sim.TestALateOrderDoesNotEmptyARestoredGroup`.
- A learner with no room for its first snapshot claimed again at once, and was sent the snapshot four times a second. It now writes a trial copy first, as any voter does after a full disk, and says that it needs space. Found by `sim.TestRandom` (seed 5001399); `sim.TestALearnerWithNoRoomForItsFirstSnapshotWaitsForSpace`.
- The Go client never slowed its dialling: 6,300 dials a second with 399 groups down, and a refused password was tried for ever, which used up the voters' allowance for other users. Its error blamed the network for a group with no majority. Found by an outside trial; `client.TestAClientBacksOffFromGroupsThatAreDown`, `client.TestAClientWhoseUserIsRemovedBacksOff`, `client.TestAGroupWithoutAMajorityIsNotBlamedOnTheNetworkAndIsUsedWhenItReturns`.
- `Dial` abandoned the handshakes that it had begun beside the one that won, which a voter counts toward a flood, and gave up at the first reset. Found when 250 clients started together; `client.TestDialLetsASlowVoterFinishItsHandshake`, `client.TestDialOutlastsAVoterThatIsTooBusy`.
- `Lookup` waited for the group of a wrong guess, even if that was down. Found by an outside trial; `client.TestALookupDoesNotWaitForTheGroupOfAWrongGuess`.
- `Commit` never returned if two writes had one alias, since each evicted the other's reservation. It also reserved one write at a time, and ignored `Reserve`. Found by an outside trial; `client.TestATransactionThatGivesOneAliasToTwoSessionsIsRejected` and the two after it.
- `TakeOver` overloaded its own client if `MaxCalls` was small, a bad password at `Dial` did not match `ErrRejected`, and a closed client said to retry. Found by an outside trial; `client.TestTakeOverStaysWithinItsClientsBound`, `client.TestDialSaysWhetherTheLoginOrTheFleetIsAtFault`, `client.TestCloseFailsCallsInProgress`.
- The Go client took the least 64-bit integer for a malformed reply, and reset the connection that all its callers share, at every repeat. Only a raw command can get that reply. Found by comparing the proxy with Redis; `client.TestAReplyIsTakenOnlyWhenWhole`.
- After disks were restored from before a move, `recover` emptied the move's hash slots, with every session saved since, while its plan said that nothing could be lost. Found by an outside trial; `TestRecoverKeepsWhatWasSavedAfterARollbackThatNobodyNoticed` and `TestARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst` in `cmd/muster`.
- Two copies of the folder moved hash slots to one group at once. Its deed then lacked half of them, and neither copy could back up, restore or resize again. Found by an outside trial; `TestTwoFoldersMoveToOneGroupAtOnce` in `cmd/muster`.
- When every group was latched, `restore` accepted a folder that was behind the fleet, and counted no sessions on full disks. Found by an outside trial; `TestRestoreReadsTheLogsOfALatchedFleet` in `cmd/muster`.
- Without `moves.json`, `backup`, `restore`, `resize` and `recover` were refused for good. Found by an outside trial; `TestEveryCommandDoesWithoutTheFoldersRecord` in `cmd/muster`.
- A repeated order sent an empty parcel, so a target that had lost a move served its hash slots empty, and no plan said so. Found by `spec/move.pml`; `sim.TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan`.
- A leader repeated a pending change of the roster every 100 ms, and Raft logged an empty entry for each. If commits waited for a voter that stored entries more slowly than that, a handoff took minutes. A change is now proposed once. Found by `sim.TestRandomWithTightLimits` (seed 5100676); `sim.TestAHandoffThatWaitsForASlowVoterDoesNotFillTheLog`.
- A `resize` that could not recover a returning group, because a mark was ahead of the clock, waited without saying why. Found by an outside trial; [reproduced by hand](../record.md#a-regrow-that-stalled).
- A user with many connections could hold all of a voter's buffers, so that others' connections were dropped, or fill every connection. Found by an outside trial; `frontend.TestMemoryIsTakenBackFromTheUserWhoHoldsMost`, `frontend.TestAUserWhoFillsEveryConnectionMakesWayForOthers`.
- A connection's first command in a turn never waited, so a reader with many connections could depose the leader. Found by an outside trial; `frontend.TestThousandsOfConnectionsGetOneUsersShareOfATurn`, `hostile.TestCrowdsThatOnceHarmedAnotherUser`.
- Wrong passwords used up the tokens for handshakes, and then honest clients were reset. Found by an outside trial; `loop.TestWrongPasswordsLockNobodyOut`, `server.TestACrowdThatStartsTogetherConnectsAfterManyFailedLogins`.
- A crowd of clients could keep a leader so busy that it took itself for slow and handed over, and then do the same to the next. Found by `test/hostile`; `sim.TestALeaderThatIsSlowedByItsClientsStays`.
- On a host whose own name leads to loopback, and which sets `MUSTER_BIND`, a leader's marks never reached the holders on that same host. Found when `muster host remove` waited for them; `shipped.TestTheUnitUnderSystemd`.
- Two claimants in one slow directory claimed at the same instant every time, so one of them never got a ruling. Jitter did not help, since each survey put them in step again. A claim that finds a contest under way is now judged again after it. Found by `sim.TestRandom` (seed 5200420); `sim.TestAClaimantThatAlwaysComesSecondGetsARuling`.
- Once roll calls' timeouts doubled from the first failure, a coordinator that had given up went on waiting as a promiser, for four times as long. It now stops at once. Found by `sim.TestRandomMoves` (seed 5200954); `sim.TestACoordinatorThatGivesUpStopsWaitingForTheFounding`.
- After a rollback past a shrink, `recover` started hash slots empty while the retired group still served them, and did not name it. Found by [an attack](../runs/attack-on-moves.md); `muster.TestARetiredGroupThatIsRolledBackSendsItsSessionsAgain`, `muster.TestAResizeBringsBackARetiredGroupThatWasRolledBack`.
- A shrink said that a group held no sessions after another operator had moved some there, and no command could bring that group back. Found by the same attack; `muster.TestAShrinkNoticesAnotherOperatorsMoveToAGroupThatItRetires`.
- A fleet that was rolled back past two moves passed every check of `status`, and could not be backed up until sessions had been deleted. Found by the same attack; `muster.TestAFleetThatIsRolledBackPastTwoMovesKeepsItsSessionsByABackup`.
- From a folder older than a grow, the plan of `recover` did not name the new groups as silent. Found by the same attack; `muster.TestAFolderFromBeforeAGrowNamesTheGroupThatItCannotAsk`.
- The manifests' Secret for the operator's pod lacked `operators.pem`, which commands need once they gather the record of moves from the fleet, so `muster backup` failed there. Found by running a backup with only that pod's files; `kube.TestOperatorCanOrderButNobodyCanCertify`.
- Any user of the machine could read a folder's lock files, and so hold them and keep every command out. They and `hosts.json` are now private. Found by `test.TestOnlyItsOwnerCanReadAFleetsSecretsOrData`.
- The proxy answered guesses at its password as fast as they came. `proxy.TestGuessesAtThePasswordAreSlowHoweverManyConnectionsMakeThem`.
- After a rollback, one connection to the proxy could read the older state before the call that found the loss had closed it. Found by reading; `proxy.TestNoReplyOvertakesTheNewsOfALoss`.
- If an `MGET` over several hash slots found a loss while its own connection was ending, the proxy dropped the news and closed no other. Found by reading; `proxy.TestALossThatAClosedConnectionFindsClosesTheOthers`.
- A write was applied twice if the Go client or the proxy was frozen for longer than the window of IDs while the network held up its repeat: the kernel went on trying, and delivered it a minute later. Found by `go run ./tools/audit -fleets proxy`; `coalesce.TestTheKernelGivesUpOnWhatAFrozenProcessHasWritten`.
- A source that still held the parcel of an earlier move said that a repeated order for the same hash slots contradicted it. Found by `sim.TestRandomMoves` (seeds 6001838 and 6004382); `session.TestAnOrderIsRepeatedWhileAnEarlierParcelIsHeld`.
- A command that looked at a group in the moment between two leaders gave up: `restore` said to bring the group back first. A look now waits up to a second for the next leader. Found on a crowded machine; `health.TestALookOutlastsAnElectionButNotAnOutage`.
- A move was rolled back, its target was recovered, and `moves.json` was then lost. The routing maps went on naming the target but had dropped its deed, so `recover` of the source knew of no move, and clients were sent to the wrong group for good. Its test had passed only because it rolled back before the route had spread. Found on a crowded machine; `routes.TestEveryDeedThatAMapFollowsIsHandedOn`, `muster.TestARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst`.
- A shrink published the `fleet.toml` that it had planned at its start. That dropped the zone of a host which was added meanwhile, and could put voters back on one that another operator had removed. Found by reading, for [the audit](../audit.md); `muster.TestAShrinkPutsNoVoterBackOnAHostThatWasRemovedMeanwhile`, `muster.TestAShrinkKeepsTheZoneOfAHostThatWasAddedMeanwhile`.
- After an interrupted move of a voter, `resize` failed with advice to edit `fleet.toml`. Found by `go run ./tools/audit -fleets hosted`; `muster.TestAResizeSaysHowToFinishAVotersMoveFirst`.
- `muster init` overwrote the authority's and the operator's keys in a folder that had nothing else, and `status` advised running it there. Found by [an operator's trial](../operators-trial.md); `muster.TestAnOperatorsSlipsAreNamed`.
- After `rotate operator`, running voters ignored `replace` until they restarted, and `muster restart` refused until the group was whole. Found by the same trial; `muster.TestARunningVoterObeysANewOperatorsKey`.
- A folder from before a rotation said that no group was serving, and reported success for changes that every host had refused. Found by the same trial; `muster.TestAFolderFromBeforeANewAuthorityDoesNotSayThatTheFleetIsDown`, `muster.TestAStolenOperatorKeyIsReplacedWithNoOutage`.
- A thief of the operator's key kept `hints.key` after it was replaced. Found by [stealing each key](../stolen-keys.md); `muster.TestANewOperatorsKeyTakesAwayTheKeyForHints`.
- A stolen host could hold up its own revocation with offers that it never finished, and could replay an operator's login. Found in the same way; `muster.TestAStolenHostCanNeitherOfferABundleNorReplayALogin`, `muster.TestTheAuthoritysOfferDoesNotWaitForAThiefs`.
- An operator's key could replace `routes.pub`, and after a split `rotate operator` could undo a host's revocation. Found in the same way; `fleet.TestAnOperatorCannotStandInForTheAuthority`, `fleet.TestANewOperatorsKeyBringsNoRevokedHostBack`.
- A command that was killed between the two parts of an offer left hosts with a bundle whose credentials only its own folder had, and no other folder could change anything. Found by [an operator's trial](../operators-trial.md); `fleet.TestAHostTakesNoBundleThatAnotherOperatorCouldNotGoOnFrom`.
- After `rotate operator`, `move --renew` could not renew a move that another folder had ordered, and restarted voters misdirected clients. Found by the same trial; `muster.TestANewOperatorsKeyCanRenewAMoveThatAnotherFolderOrdered`.
- `recover` asked only one voter of each group for the deeds in its routing map. If those had restarted since the target of a rolled-back move was recovered, and `moves.json` was lost, the plan left the move out, though every other voter could prove it. It now asks all five. Found by reading; `muster.TestRecoverFindsARolledBackMoveAfterTheFolderIsLostAndEveryVoterRestarts`.
- The sweeper checked every live alias again and again, on a new connection each time. Found by an outside trial; `client.TestTheSweeperRestsWhileEveryAliasIsInUse`.
- If a password was rotated while the Go client was connecting, the waiting calls failed with `ErrRejected`. Found by a test on a crowded machine; `client.TestALoginThatARotationOvertakesFailsNoCall`.
- With any voter's credentials, `ONCE id SESSION.REVOKE` stored a reply under any key of any group. That took memory, and made the key's owner get `ERR` for that ID. Found by reading, for [the audit](../audit.md); `frontend.TestAnotherGroupsVoterCannotStoreAReplyWithOnce`.
- A voter that had promised to a roll call refused to show its log to `recover` and `restore`, so its whole group counted as silent. After one very slow read of its disk it waited 203 s for a founding that never came, and for that long no other group could be recovered without the risk of a second owner. Found by seed 7004451 of `sim.TestRandomMoves`; `sim.TestAGroupIsHeardWhileItsVotersAwaitAFounding`.
- A resize that waited for a dead host kept the folder's lock, which `host remove --gone` needs, so a group stayed at four voters. A wait of over 15 s now gives way. Found by `go run ./tools/audit -seed 19`; `muster.TestAResizeThatWaitsForADeadHostGivesWayToItsRemoval`.
- `Lookup` could fail with the error of resolving an alias, without trying the right guess that it had. Found under the race detector on a crowded machine; `client.TestAWrongGuessOfAnAliasIsNeverTheAnswer`.
- A voter whose full disk was also damaged saved its memory in the room that had been made for it, founded an era, ran out of room, and saved its memory again, for ever. It now asks for space until another copy fits. Found by `sim.TestRandomWithTightLimits` (seed 7022197); `sim.TestAFullDiskThatHasSavedItsMemoryStillWaitsForRoomToRejoin`.
- A `move` to a latched group held the folder's lock for as long as `recover` waits for it, so a script that retried the move kept the group down. It now gives up at once if the lock is wanted. Found by `go run ./tools/audit -seed 20`; `moves.TestAMoveThatCannotBeginKeepsNoOtherCommandFromTheLock`.
- `recover` could make no plan if the name of the process with the best log led to a copy of it, so a latched group stayed down until the copy was stopped. It now asks at the bound address. Found by `go run ./tools/audit -seed 20`; `moves.TestRecoverHearsAWinnerWhoseNameLeadsToItsCopy`.
- A leader whose quorum needed a very slow voter gave rounds up and proposed new ones faster than that voter stored them, so a handoff took half an hour. It now begins no round while sixteen entries await their commit. Found by `sim.TestRandomWithTightLimits` (seed 8002219); `sim.TestALeaderDoesNotBuryASlowQuorumInEntries`.
- A source said that an order contradicted it, if the merged record had joined a frozen move to an earlier one. It now says that the order is frozen. Found by `sim.TestRandomMoves` (seed 8001904); `session.TestAnOrderWaitsForEveryParcelThatHasSomeOfItsHashSlots`.
- The first fix of that full and damaged disk never saved the voter's memory a second time. If the volume was swapped meanwhile, the current seal was written beside an old log. Found by review; `sim.TestAFullDiskThatLosesItsSavedMemorySavesItAgain`.
- A transaction that deleted a session and gave its alias to a successor failed with `ErrAliasTaken`. The successor now [inherits it](../passing-aliases.md). Found by an outside trial; `client.TestATransactionPassesAnAliasOn`.
- If `moves.json` was lost and every voter had restarted, `recover` left a rolled-back move out of its plan, because voters held other groups' deeds only in memory. They now store them. Found by reading; `muster.TestRecoverFindsARolledBackMoveAfterTheFolderIsLostAndEveryVoterRestarts`.
- A source's leader answered "dropped" to an order that joined a frozen move to earlier ones, though its store had said "frozen", so a command could report a healthy target as rolled back. A join of about the frozen move's size was still called a contradiction. Both now go by hash slots and epochs. Found by reading; `session.TestAnOrderWaitsForEveryParcelThatHasSomeOfItsHashSlots`.
- While a learner that an operator had named waited for a third voter, a copy of its slot's incumbent was never refused, and kept the current seal. The incumbent is now challenged during a handoff too. Found by `sim.TestRandom` (seed 10025866); `sim.TestACopyIsRefusedWhileAHandoffOfItsSlotWaits`.
- `rotate routes` voided the marks that held a rolled-back group latched, so the group served an old value with no `recover`. It now refuses unless every group serves. Found by [stealing keys](../stolen-keys.md), as were the next five; `test.TestTheKeysForRoutesAreNotRotatedWhileAGroupIsLatched`.
- The steps after a theft of the authority's key left the thief an operator's key. They now rotate that after the authority too; `cmd/muster.TestEachStolenCredentialWorksUntilItsRemedyAndNotAfter`.
- A host with a damaged bundle went back to the join file in its folder, and admitted a removed user; `fleet.TestAnOldJoinFileDoesNotStandInForADamagedBundle`.
- One host that shared the operator's wrong clock was enough to pass the check of clocks; `bundles.TestMostHostsDecideWhetherAClockIsWrong`.
- `status` saw nothing wrong with voters that could not start on their new certificates, so a power cut stopped the fleet for good; `cmd/muster.TestStatusTellsOfACertificateFromAClockThatWasAhead`.
- After `form` with a clock that was ahead, `recover` refused to write off true marks; `sim.TestAGroupThatWasFormedByAClockFarAheadCanBeRecoveredFromARollback`.
- A voter that waited for room overlooked damage to the copy of its memory that it had saved. No case was found in which that lost an acknowledged entry. Found by review; `sim.TestAFullDiskWhoseSavedMemoryRotsSavesItAgain`.
- With `suspect_after_ms` above 186, an idle leader spoke less often than the fixed 400 ms within which a follower had to have heard it, so the follower refused splices between its heartbeats. Found by reading; `timers.TestAFollowerGoesOnHearingAnIdleLeaderHoweverSlowItsHeartbeats`.
- Just after the last missing slot had started, `status` said that waiting would not help and advised `recover`, though the group was about to restart by itself. Found by [replaying the runbook](../operators-trial.md#a-second-replay); `health.TestALatchThatOnlyLackedAProcessIsNotSentToRecover`.
- From a folder that had missed a resize, `status` advised `move --finish` and `apply` for a healthy fleet. It now advises only `pull`. Found by the same replay; `muster.TestAFolderFromBeforeAResizeAdvisesOnlyAPull`.
- `verify` and `restore` answered "not a directory" when given the file in which a backup's stream had been saved. Found by the same replay; `backup.TestAStreamThatWasSavedInAFileIsOpenedByItsName`.
- Halfway through an upgrade, `apply` and `host list` said that the old voters needed a password, and not that they needed upgrading. Found by the same replay; `bundles.TestAVoterFromBeforeBundlesIsNotSaidToNeedAPassword`.
- `status` said nothing of a group that was refusing writes with `OOM`. Found by the same replay; `health.TestChecks`.
- A deposed leader did not count itself as a lost leader, so its wait for the next was shorter than the others'. It campaigned too early, backed off, and delayed the fourth failover in a row by up to 80 ms. Found by running the named scenarios on more seeds, as was the next; `sim.TestABusyLeaderIsReplacedSoonAndLessSoonEachTime`.
- A leader that was paused during a sync took its disk to be slow. If a failed candidate then deposed it, it waited for twice the pause before it campaigned; `sim.TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain`.
- For five seconds after a restart a voter's disk had no deeds, since the old subdirectory was deleted while the next write waited for its turn. A restart also reversed their order, so of two deeds with one epoch the older stood. Found by review; `server.TestDeedsSurviveRestartsInQuickSuccessionAndKeepTheirOrder`.
- A Go client of `2d2e0b2` that gave an inherited alias to its first key again repeated the write until its deadline, and then said `ErrUnknown`, since it did not know the word `TAKEN`. The refusal now begins with `ERR`. Found by running that client; `resp.TestOlderClientsKnowTheFirstWordOfEveryFailure`.
- `host remove` or `rebalance` waited in vain if it moved a slot back to a host whose `up` had yet to stop that slot's last process. Found by [moving voters without a rest](../relocation.md#what-went-wrong); `muster.TestAVoterMovesBackToAHostThatHasYetToStopItsLastProcess`.
- **A write was applied twice** if its repeat waited for a group whose voters all stood still for longer than the window of IDs, or was held up that long on its way. Found by [an audit](../late-repeats.md); `sim.TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce`, `client.TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused`.
- In a group that was formed by a clock that was ahead, `recover` on old disks chose a term below that of a later era which it could not see. It now leaves a margin of 65,536 terms. Found by review; `sim.TestRecoverOutranksAHiddenEraOfAGroupThatWasFormedByAClockFarAhead`.
- A host whose `bundle` was deleted went back to its join file, or took an older bundle, and admitted a removed user; `muster.TestAHostWhoseBundleIsDeletedDoesNotGoBackToItsJoinFile`, `fleet.TestAHostThatHasLostItsBundleTakesNoOlderOne`.
- A host with a full disk could take no change, and so kept a removed user; `muster.TestAHostWithAFullDiskStillTakesChanges`.
- `status` called a fleet healthy while a forged route misdirected its clients; `muster.TestStatusTellsOfAForgedRouteUntilItsGroupHasANewKey`.
- `status` did not list a process of a latched group whose name led to its copy, and `recover` would fork a group whose live voters were all hidden so; `server.TestStatusListsAProcessWhoseNameLeadsToItsCopyInALatchedGroup`.
- Once every port in `fleet.toml` had been edited, no change reached any host; `muster.TestAnEditOfEveryPortMustBeForcedAndThenReachesEveryHost`.
- The remedy for one group's false mark voided the true marks of all the others; `test.TestANewKeyForOneGroupVoidsNoOthersMarks`.
- Two operators' `muster restart` both ran to the end, and took two hosts down at a time. Found by running them from two folders; `cmd/muster.TestARestartStopsIfAnotherOperatorRestartsAHost`.
- When it ended a split, `apply` could show the folder's old `fleet.toml` as the fleet's, and the other operator's changes as this folder's. Found in the same trial; `fleet.TestAMergeShowsOnlyWhatItChangesForTheFleet`.
- `status` said nothing of the moves that a killed `rebalance` had begun, until a slot had changed hands. Found in the same trial; `cmd/muster.TestAMoveThatIsKilledAtAnyStepIsFinishedByRunningItAgain`.
- If `replace --all` gave a slot back to its old host while the rest of a round of moves went on, `rebalance` dropped that home all the same. The voter there got no more files, so `resize` waited for ever, and advised `apply`. The round now ends by asking the rosters. Found by the audit's secured fleet; `muster.TestASlotThatIsGivenBackDuringARoundKeepsItsOldHome`.
- If a slot's new host died just after its move, `replace --all` seated the old process, which `fleet.toml` no longer listed. `host remove --gone` then waited for ever for a second process on that host. `--all` now leaves such a process alone, and a move uses the process that is already where it is going. A first fix did that only for a seated one, and the audit failed again. Found by its hosted fleet; `muster.TestASlotReturnsToAHostThatItHasLeftOnlyByName`, `muster.TestASlotWhoseNewHostIsGoneReturnsToItsRefusedProcess`.
- The limiter of handshakes told addresses apart by a hash of 12 bits, so during a flood one honest address in 4,096 was turned away with the flooder. It now uses the address. Found when `server.TestAFloodOfHandshakesIsTurnedAwayAndAProbeIsNot` failed once, as it does with a forced collision; `loop.TestNoOtherAddressIsTakenForAFlooders`.
- A promiser that took 16 s to read its log then waited two minutes for a founding, though two others had left the roll call meanwhile. Their notices had waited while it read, so it took them to be later than its report. Found by seed 13073293 of `TestRandomWithTightLimits` at 99af4da; `sim.TestAPromiserGivesUpIfOthersLeftWhileItReadItsLog`.
- With two voters cut off and a round trip of 40 ms or more, [an election could take five seconds](../split-votes.md), and calls failed. Found by a run of the whole fleet; `sim.TestAnElectionOnASlowNetworkTakesTwoRoundTrips`.
- A copy of a learner's disk was never told that it was refused while the handoff waited for a third voter. It had no vote and was never ready, but `status` did not list it. It is now refused if the learner goes on speaking. Found by seed 14086890 of `TestRandomMoves` at 575c445; `sim.TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies`.
- A merge of a split bundle listed what it took in as its own change, so the other side's next change to the same thing was a false conflict. Found by the audit's secured fleet; `fleet.TestAddressesThatAMergeOnlyTookInConflictWithNoLaterChange`.
- Beyond the limit of the promises, two sets of copies of a group's disks could each found an era with the same number. Each then took the other's voters for impostors and ignored them, so both served on after they had met. Their foundings' IDs differ, and that now counts as a fork, also after one of them has held another roll call. Found by seed 15060603 of `TestRandomWithTightLimits` at dedba9d; `sim.TestWhenTwoErasWithOneNumberMeetBothLatch` and `sim.TestAnEraMeetsItsRivalAfterAnotherRollCall`.
- A claimant measured its disk once, so its own timeouts and the others' stayed long after a slow disk had recovered, and it reported a latch two minutes late. It now measures a slow disk again after 15 syncs' time. A shorter pause between surveys, tried first, was not enough. Found by seed 15090007 of `TestRandomMoves` at dedba9d; `sim.TestAClaimantNoticesThatItsDiskIsQuickAgain`. A promiser did the same, as seed 17085783 showed at a3dff32; `sim.TestAPromiserNoticesThatItsDiskIsQuickAgain`.
- After 4ffc84c, an `apply` that both merged a split and undid an earlier change did not list the undoing, so a later merge brought the change back, even a removed operator's key. Found by a review; `fleet.TestAKeyThatIsRemovedDuringAMergeStaysRemoved`.
- One process that refused the Go client's login failed every waiting call with `ErrRejected`, though it might be on a removed host with old users. It now takes three of the group's voters. The audit met such refusals, and this is their probable cause; `client.TestOneProcessThatRefusesTheLoginFailsNoCall`.
