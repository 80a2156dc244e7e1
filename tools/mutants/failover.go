package main

// failoverMutants break the rules on replacing a busy or a slow leader.
var failoverMutants = []mutant{
	{"a claim behind a contest is forgotten", "TestAClaimantThatAlwaysComesSecondGetsARuling", []edit{
		{"protocol/voter/leader.go", "range c.behind", "range c.behind[:0]"},
	}},
	{"a coordinator waits for a founding that it has given up", "TestACoordinatorThatGivesUpStopsWaitingForTheFounding", []edit{
		{"tuning/timers/outage.go", "term == o.failedTerm || ", ""},
	}},
	{"a spliced connection is read for ever", "serve/frontend.TestAFrozenRelayCannotDeliverAWriteAfterItsIDIsForgotten", []edit{
		{"serve/frontend/conn.go", "c.ending || c.lastUntil != 0 &&", "c.ending || false &&"},
	}},
	{"a leader's stall counts as log time", "TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce", []edit{
		{"protocol/voter/propose.go", "l.skipStall()", ""},
	}},
	{"a timeout lengthens the stall that counts", "TestNoTimeoutLetsAStallOfTheGroupUseUpTheWindow", []edit{
		{"protocol/voter/logtime.go", "l.ranAt-longestStall", "l.ranAt-15*longestStall"},
	}},
	{"a reply is kept only for the window", "TestARepeatThatBeginsInsideTheWindowAndArrivesAfterItTakesNoEffect", []edit{
		{"store/session/idwindow.go", "return window + writeid.AttemptLifetime(window)", "return window"},
	}},
	{"event buffer: an entry does not state it", "TestEventsAreDroppedByTheBufferOfTheLeaderThatLoggedThem", []edit{
		{"store/session/terms.go", ", Limit: t.EventBufferMiB}", "}"},
	}},
	{"event buffer: a founding drops events", "store/session.TestALargerEventBufferCountsTowardTheStoreAndOutlastsAFounding", []edit{
		{"store/session/adopt.go", "s.level >= EventBufferLevel", "false"},
	}},
	{"a stuck move forgets its replies", "store/session.TestAMoveThatIsStuckLeavesNoReplyBehind", []edit{
		{"store/session/parcel.go", "takes(&p.move, p.since, r)", "takes(&p.move, now, r)"},
	}},
	{"a voter that was away reads its old connections", "serve/frontend.TestAVoterThatWasAwayReadsNoOldAttempt", []edit{
		{"serve/frontend/service.go", "s.endAfterAbsence()", ""},
	}},
	{"a write waits for a round without limit", "protocol/voter.TestAWriteThatHasWaitedLongJoinsNoRoundWhateverTheTimeouts", []edit{
		{"protocol/voter/level.go", "case l.waitedTooLong(r):", "case false:"},
	}},
	{"a pending change is proposed again and again", "TestAHandoffThatWaitsForASlowVoterDoesNotFillTheLog", []edit{
		{"protocol/voter/handoff.go", "l.changing = err == nil", "l.changing = err == nil && false"},
	}},
	{"a refused copy counts as a learner's restart", "TestARefusedCopyDoesNotShortenTheWaitForASlowLearner", []edit{
		{"protocol/voter/contest.go", ` && restarted && ruling.Refusal == ""`, " && restarted"},
		{"tuning/timers/disk.go", "r.Addr == p.Addr && r.Bound == p.Bound", "true"},
	}},
	{"a process promises each term in turn", "TestASlowVoterPromisesOnlyTheHighestOfTheTermsThatWait", []edit{
		{"protocol/voter/promise.go", "v.prepare = pendingPrepare{from, p}", "v.promise(from, p)"},
	}},
	{"rebuilding deletes superseded storage", "TestRebuildingSetsSupersededStorageAside", []edit{
		{"protocol/voter/claimant.go", "found.SetAllAside || superseded ||", "found.SetAllAside || superseded && false ||"},
	}},
	{"a successor forgets to set superseded storage aside", "TestRebuildingSetsSupersededStorageAside", []edit{
		{"protocol/voter/claimant.go", "found.SetAllAside || superseded", "superseded"},
	}},
	{"a founder drops the founding when it stops leading", "TestAFounderThatStopsLeadingStillSendsTheFounding", []edit{
		{"protocol/voter/transfer.go", "ts.end((*transfer).isLeaders)", "ts.end(func(*transfer) bool { return true })"},
	}},
	{"a founding keeps its founder from handing over", "TestAFounderThatStopsLeadingStillSendsTheFounding", []edit{
		{"protocol/voter/transfer.go", "return !t.founding", "return true"},
	}},
	{"a promiser waits though others left while it read", "TestAPromiserGivesUpIfOthersLeftWhileItReadItsLog", []edit{
		{"protocol/voter/promiser.go", " || !p.backlog.Over()", ""},
	}},
	{"a zone that returns waits for the third voter's snapshot", "TestAZoneThatReturnsDoesNotWaitForALaggardsFounding", []edit{
		{"protocol/voter/promiser.go", "p.replaceable && p.sentSessions", "false && p.sentSessions"},
	}},
	{"a learner's copy is never refused", "TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies", []edit{
		{"tuning/timers/handoff.go", "heirAt != 0 && heardAt > heirAt", "heirAt < 0"},
	}},
	{"two eras with one number ignore each other", "TestWhenTwoErasWithOneNumberMeetBothLatch", []edit{
		{"protocol/roster/era.go", "f.ID != other.ID &&", "false &&"},
	}},
	{"a claimant never measures its disk again", "TestAClaimantNoticesThatItsDiskIsQuickAgain", []edit{
		{"protocol/voter/claimant.go", "_ = c.dir.Resample()", ""},
	}},
	{"a promiser never measures its disk again", "TestAPromiserNoticesThatItsDiskIsQuickAgain", []edit{
		{"protocol/voter/promiser.go", "p.dir.Resample()", "error(nil)"},
	}},
	{"a promiser ignores a failure to measure its disk", "TestAPromiserWhoseDiskStalledAndIsNowFullDoesNotKeepWaiting", []edit{
		{"protocol/voter/promiser.go", "p.dir.Resample(); err != nil", "p.dir.Resample(); err != nil && false"},
	}},
	{"a promiser waits though three have given up", "TestAPromiserThatHasReportedGivesUpOnceThreeOthersHave", []edit{
		{"protocol/voter/promiser.go", " || !p.dir.Manifest.Ballot.Shape().Commits(remaining)", ""},
		{"protocol/voter/promiser.go", "missing[slot] || p.left[slot] ||", ""}, // which would shorten the wait too
	}},
	{"a wait for the leader that is shorter than a heartbeat", "TestALeaderWhoseLoadComesAndGoesIsNotReplaced", []edit{
		{"tuning/timers/election.go", "asked = min(ifBusy, e.Timing.Suspect)", "return e.Timing.Suspect / 16"},
	}},
	{"a steady leader is given the longest wait", "TestASteadyLeaderIsReplacedWithin80ms", []edit{
		{"tuning/timers/rhythm.go", "r.heard < r.steadyAt", "true"},
	}},
	{"a leader's stalls teach nothing", "TestQuickSuspicionHoldsNoNeedlessElection", []edit{
		{"tuning/timers/rhythm.go", "*5/2", "*0"},
	}},
	{"a busy leader keeps no rhythm", "TestASteadyLeaderIsReplacedWithin80ms", []edit{
		{"tuning/flow/dispatch.go", "f.lastBeat != nil &&", "false &&"},
	}},
	{"a follower takes its own stall for the leader's", "TestQuickSuspicionHoldsNoNeedlessElection", []edit{
		{"protocol/voter/member.go", "m.election.Woke()", ""},
	}},
	{"a needless election is not regretted", "TestOneNeedlessElectionEndsQuickSuspicion", []edit{
		{"protocol/voter/gate.go", "m.election.Regret()", ""},
	}},
	{"a leader with long rounds is not busy", "tuning/timers.TestALeaderIsBusyIfItsRoundsLeaveNoTimeForMore", []edit{
		{"tuning/timers/heartbeat.go", "h.rounds > 0 &&", "false &&"},
	}},
	{"a wait for the leader that never grows", "TestABusyLeaderIsReplacedSoonAndLessSoonEachTime", []edit{
		{"tuning/timers/election.go", "e.recentLosses()-1", "0"},
	}},
	{"a wait for the leader that never shrinks", "TestABusyLeaderIsReplacedSoonAndLessSoonEachTime", []edit{
		{"tuning/timers/election.go", "e.leaderAt-e.lostAt, 0)", "0, time.Duration(0))"},
	}},
	{"a wait that never grows beyond the election timeout", "TestLeadershipSettlesIfEveryLeaderStalls", []edit{
		{"tuning/timers/election.go", "e.Timing.Deadlock/3", "e.Timing.Election"},
	}},
	{"a leader that a failed candidate has deposed waits like any other", "TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain", []edit{
		{"protocol/voter/pump.go", "SteppedDown(m.leader.outranked)", "SteppedDown(false)"},
	}},
	{"a deposed leader takes its own stall for a slow disk",
		"TestALeaderThatWasPausedDuringASyncSoonLeadsAgain", []edit{
			{"tuning/timers/election.go", "e.Now + e.Timing.Stagger/2", "e.Now + e.Timing.Stagger/2 + 2*e.Disk.Sync"},
		}},
	{"a deposed leader misses its own loss", "TestABusyLeaderIsReplacedSoonAndLessSoonEachTime", []edit{
		{"protocol/voter/pump.go", "!m.leader.succession.HasHandedOver()", "false"},
	}},
	{"followers ignore a leader that a failed candidate has deposed", "TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain", []edit{
		{"protocol/voter/member.go", "if kind == pb.MsgPreVote {", "if false {"},
	}},
	{"a handover waits for a voter that has gone", "TestAHandoverToAVoterThatShutsDownTooIsNotAwaited", []edit{
		{"protocol/voter/leader.go", "l.dropHopelessTransfer()", ""},
	}},
	{"no warning of a heavy request", "TestALeaderIsNotReplacedWhileItAnswersAHeavyRequest", []edit{
		{"protocol/voter/propose.go", "heavy || request.Heavy", "false"},
	}},
	{"two members that support each other both go on", "TestAnElectionOnASlowNetworkTakesTwoRoundTrips", []edit{
		{"tuning/timers/election.go", "{ return e.yielded }", "{ return false }"},
	}},
	{"a candidate does not wait for slow votes", "TestAnElectionOnASlowNetworkTakesTwoRoundTrips", []edit{
		{"tuning/timers/election.go", "+2*min(e.Now-e.askedAt, e.Timing.Election)", ""},
	}},
	{"the short wait gates a roll call", "TestALateBusyLeaderLetsNoRollCallBegin", []edit{
		{"tuning/timers/election.go", "e.startedAt && !e.Leaderless()", "e.startedAt && !e.TimedOut()"},
	}},
	{"a deposed leader refuses its writes before a later term commits", "TestADeposedLeaderSaysNothingUntilALaterTermCommits", []edit{
		{"protocol/voter/pump.go", "m.rounds.awaitSuccessor(m.leader.term)", "m.queue.pushLost(m.rounds.loseBefore(m.leader.term + 1))"},
	}},
	{"a deposed leader takes a snapshot for the loss of its writes", "TestADeposedLeaderThatIsSentASnapshotAnswersUnknown", []edit{
		{"protocol/voter/pump.go", `m.rounds.failAll("this voter fell behind")`, "m.queue.pushLost(m.rounds.loseBefore(m.term + 1))"},
	}},
	{"a leader that wakes deposed gives up at once", "TestADeposedLeaderLearnsWhichOfItsWritesCommitted", []edit{
		{"protocol/voter/pump.go", "m.rounds.awaitSuccessor(m.leader.term)", ""},
	}},
	{"a slow leader is forgiven at once", "TestALeaderOnASlowMachineHandsOverAndIsLeftAlone", []edit{
		{"tuning/succession/succession.go", "\t\ts.Pinger.pingAll(&Ping{Slow: true})", ""},
	}},
	{"one bad second moves a leader", "TestALeaderThatIsSlowForAMomentStays", []edit{
		{"tuning/succession/succession.go", "lost && step != measuringAgain:", "lost && false:"},
	}},
	{"leadership never returns to the preferred voter", "TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut", []edit{
		{"tuning/succession/succession.go", "default:\n\t\ts.handTo(s.preferred, \"that voter is preferred\")", "default:"},
	}},
	{"leadership never returns to a voter whose name leads elsewhere", "TestClientsGetTheBoundAddressUntilTheLeadersNameFollowsIt", []edit{
		{"tuning/succession/succession.go", "i != s.Me && s.Pinger.avoids(i) }", "i != s.Me && (s.Pinger.avoids(i) || s.Names.Reach(s.group.Seat(i.Slot).Voter.Process) != 0) }"},
	}},
	{"an overworked leader hands over", "TestALeaderThatIsSlowedByItsClientsStays", []edit{
		{"tuning/succession/succession.go", "table.machines.isLight(slot)", "true"},
	}},
	{"a leader hands over to a full machine", "TestALeaderThatWaitsForAProcessorLeavesOnlyForAMachineWithRoom", []edit{
		{"tuning/succession/machines.go", "+float64(t.busy[slot])/100", ""},
	}},
	{"a busy leader never leaves a slow machine", "TestABusyLeaderMovesOnlyToAQuickerMachine", []edit{
		{"tuning/succession/succession.go", "table.machines.quicker(slot, me)", "false"},
	}},
	{"a leader whose machine has become slow waits for the next comparison", "TestABusyLeaderMovesOnlyToAQuickerMachine", []edit{
		{"tuning/succession/succession.go", "(outdone || ", "(outdone && false || "},
	}},
	{"a busy leader returns to any voter that is preferred to it", "TestABusyLeaderReturnsOnlyToItsFirstChoice", []edit{
		{"tuning/succession/succession.go", "!isHeavy(s.Load.Own)", "true"},
	}},
	{"a busy leader returns to a slow machine", "TestABusyLeaderMovesOnlyToAQuickerMachine", []edit{
		{"tuning/succession/succession.go", "table.machines.slower(s.preferred.Slot, s.Me.Slot)", "false"},
	}},
	{"a leader's stalls are forgotten", "TestLeadershipStaysAwayFromAVoterThatKeepsStalling", []edit{
		{"tuning/succession/avoid.go", "faults > 1 &&", "false &&"},
	}},
	{"leadership returns unmeasured", "TestLeadershipDoesNotReturnToAMachineThatIsStillSlow", []edit{
		{"tuning/succession/succession.go", "table.Slower(s.preferred.Slot, s.Me.Slot, (s.leeway(s.Me.Slot)+s.detour(s.preferred.Slot, s.Me.Slot))*2/3)", "false"},
	}},
	{"leadership returns to a disk that is too slow to measure", "TestLeadershipDoesNotReturnToADiskThatIsTooSlowToMeasure", []edit{
		{"tuning/succession/succession.go", "table.SyncsTooSlowly(s.preferred.Slot)", "false"},
	}},
	{"leadership goes to a voter that will pass it back", "TestALeaderThatIsReplacedDoesNotTradePlacesWithAnUnreachableVoter", []edit{
		{"tuning/succession/succession.go", "max(slices.IndexFunc(voters, wouldKeep), 0)", "min(max(slices.IndexFunc(voters, wouldKeep), 0), 0)"},
	}},
	{"lost packets never count against a leader", "TestALeaderWithAGreyFailureYieldsOnce", []edit{
		{"tuning/succession/holdups.go", "return holdUpCost", "return 0"},
	}},
	{"a leader is blamed for hold-ups that all share", "tuning/succession.TestHoldUpsCountOnlyAgainstAVoterThatHasMoreThanTheOthers", []edit{
		{"tuning/succession/holdups.go", "least+3*others", "least+0*others"},
	}},
	{"one receipt of a follower moves a leader", "TestLeadershipStaysWhenTheWitnessesStallForEveryVoter", []edit{
		{"tuning/timers/witness.go", "a.answered[slot] >= 2", "a.answered[slot] >= 1"},
	}},
	{"any lead is reason to hand over", "TestLeadershipStaysWhenNobodyWouldBeFaster", []edit{
		{"tuning/succession/succession.go", "table.Slower(me, slot, s.leeway(slot)+detour)", "table.Slower(me, slot, 0)"},
	}},
}
