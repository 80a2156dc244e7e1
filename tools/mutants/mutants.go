package main

import (
	"fmt"
	"slices"
)

// A mutant is one deliberate breakage, and the test that must catch it. That is in
// internal/lab/sim, unless its name begins with another package and a dot. Packages and files are
// relative to internal/.
type mutant struct {
	name, test string
	edits      []edit
}

// An edit replaces text that occurs once in a file.
type edit struct{ file, old, new string }

// after is an edit that adds a line.
func after(file, old, line string) edit { return edit{file, old, old + "\n" + line + "\n"} }

// askAll is the start of the function through which a coordinator asks the five.
const askAll = "func (rc *rollCall) askAll(question message.Body) {"

var mutants = slices.Concat(coreMutants, diskMutants, largeMutants, laggardMutants,
	forgeryMutants, compressionMutants, receiptMutants, enrolmentMutants, rescueMutants, foundingMutants, forkMutants, heirMutants,
	addressMutants, failoverMutants, idMutants, dateMutants, levelMutants, rollbackMutants, salvageMutants, consumerMutants, keeperMutants, theftMutants, restoreMutants,
	eraMutants, moveMutants, ownerMutants, resizeMutants, bundleMutants, outageMutants, aliasMutants, searchMutants, eventMutants, siteMutants, twoSiteMutants, givenUpMutants, shutOutMutants, noticeMutants, sixSlotMutants, healingMutants, proofMutants, clientMutants)

var coreMutants = []mutant{
	{"a reused Raft id", "TestCurrentSealAndSilentIncumbentIsSeated", []edit{
		after("protocol/voter/claimant.go", "func (c *claimant) work() {", `
			if c.dir.Own != nil {
				if h, _ := c.dir.ScanLogs(); h.Roster != nil && h.Holds(h.Roster.Seats[c.cfg.Slot].Voter.Seal) {
					c.join(h.Roster.Incarnation(h.Roster.Seats[c.cfg.Slot].Voter), &roster.Seat{Basis: roster.Restart}, h.Roster.Founding())
					return
				}
			}`),
	}},
	{"one boot key for two Raft nodes", "TestARepeatedRulingNeverStartsARaftIDAgain", []edit{
		{"protocol/voter/transitions.go", "v.key = ed25519.NewKeyFromSeed(seed[:])", "if v.key == nil { v.key = ed25519.NewKeyFromSeed(seed[:]) }"},
	}},
	{"no gate", "TestAVoterFrozenAtAnyStepOfItsHandoffWakesPowerless", []edit{
		after("protocol/voter/gate.go", "func (m *member) gate(msg message.Message) bool {", "return true"),
	}},
	{"no gate on the receiver", "TestAMessageForThePredecessorIsDropped", []edit{
		{"protocol/voter/gate.go", "return msg.Receiver == m.me", "return true"},
	}},
	{"no gate on applied entries", "TestAnEntryProposedAfterItsProposersRetirementDoesNothing", []edit{
		{"protocol/replica/entry.go", "!r.Roster.Judge(roster.FromRaftID(r.Roster.Era, h.Proposer)).Refused()", "true"},
	}},
	{"a learner may be ready", "TestALearnerIsNeverReady", []edit{
		{"protocol/voter/serve.go", "m.standing() == roster.Seated", "m.standing() != roster.Impostor"},
		{"protocol/voter/node.go", "n.standing() == roster.Seated", "n.standing() != roster.Impostor"},
	}},
	{"retire needs no third voter", "TestRetireNeverRemovesTheThirdLiveVoter", []edit{
		{"protocol/voter/handoff.go", "l.Roster.Shape().Commits(len(slices.DeleteFunc(healthy, inThisSlot)))", "len(slices.DeleteFunc(healthy, inThisSlot)) > 0"},
	}},
	{"no contest during a handoff", "TestACopyIsRefusedWhileAHandoffOfItsSlotWaits", []edit{
		{"protocol/voter/contest.go", "!refutable || seat.Retired", "!refutable || true"},
	}},
	{"no new seal for a copied voter", "TestACopyOfALiveVoterIsRefusedForGood", []edit{
		{"protocol/voter/contest.go", "c.Nonce != m.resealedFor", "false"},
	}},

	{"one slot's word fences", "TestOneCertificateFencesNobody", anyWordIsSeconded},
	{"one slot's word admits", "TestOneCertificateAdmitsNobody", anyWordIsSeconded},
	{"one slot's word founds an era", "TestOneCertificateFoundsNoEraWithARestartingVoter", anyWordIsSeconded},
	{"a newer voter needs nobody to vouch", "TestOneCertificateLeadsNobody", []edit{
		{"protocol/voter/gate.go", "!m.reports.Vouch(msg.From, msg.Sender)", "false"},
	}},

	{"a roll call of three slots", "TestAnOldCopyAndTwoLaggardsAreNoMajority", rollCallWithout(2)},
	{"a roll call of four slots", "TestFourSlotsAreNotEnough", rollCallWithout(1)},
	{"no recheck", "TestPromisesFromTheDeadFoundNoEra", []edit{
		{"protocol/voter/rollcall.go", "if !rc.rechecking {", "if false {"},
		{"protocol/voter/promise.go", "&message.Answer{Nonce: p.Nonce}", "&message.Answer{Nonce: p.Nonce, Seal: v.dir.Seal(), Storage: found.Summary}"},
	}},
	{"a term not inherited", "TestAPromiseBindsWhoeverStartsOnThatStorageNext", []edit{
		{"protocol/datadir/datadir.go", "c.add(&m)", "m.Term = d.Manifest.Term; c.add(&m)"},
	}},
	{"the directory read only once", "TestARecheckReadsTheDirectoryAgain", []edit{
		{"protocol/datadir/datadir.go", "type Dir struct {", "type Dir struct {\nfirstScan *Contents\nOfMember bool"},
		{"protocol/voter/transitions.go", "v.role = next", "v.role = next\nv.dir.OfMember = v.member() != nil"},
		{"protocol/datadir/datadir.go", "func (d *Dir) ScanLogs() (c Contents, err error) {", "func (d *Dir) ScanLogs() (c Contents, err error) {\nc, err = d.scanAfresh()\nif d.firstScan == nil || d.OfMember { d.firstScan = new(c) }"},
		{"protocol/datadir/datadir.go", "{ d.firstScan = new(c) }", "{ d.firstScan = new(c) }\nc.Last = d.firstScan.Last\nreturn c, err\n}\nfunc (d *Dir) scanAfresh() (c Contents, err error) {"},
	}},
	{"a founding in a new subdirectory", "TestALateFoundingDeletesNothingOfASuccessors", []edit{
		{"protocol/voter/promiser.go", "(datadir.Contents, error) {\n\tfound, err := p.dir.CheckAndScan()", "(datadir.Contents, error) {\nfound, err := p.dir.BeginAndScan(p.dir.Manifest)"},
		{"protocol/voter/maintenance.go", " && m.seatIsKept():", ":"}, // or it would wait for an entry beyond the founding
	}},
	{"silence taken for death", "TestSilenceIsNotEvidence", []edit{
		after("protocol/evidence/verdict.go", "func (s *Survey) accountedFor(p roster.Process) bool {", "return true"),
	}},
	{"promisers need no accounting", "TestThePromisersOfALaterRollCallMustBeAccountedForToo", []edit{
		{"protocol/evidence/verdict.go", "ballot.Term > best.Last.Term", "false"},
	}},
	{"no memory saved from a lost directory", "TestVotersSaveTheirMemoryWhenAllFiveDirectoriesAreLost", []edit{
		{"protocol/voter/transitions.go", "memory = m.salvage()", "m.salvage()"},
	}},
	{"pruning what is there now", "TestTwoProcessesInOneDirectoryNeverDeleteEachOthersFiles", []edit{
		{"store/storage/prune.go", "for _, name := range o.earlier {", "o.earlier, _ = o.root.List()\nfor _, name := range o.earlier {\nif name == o.name { continue }"},
	}},
	{"no latch when eras have forked", "TestWhenForkedErasMeetBothLatchUntilRecover", []edit{
		after("protocol/voter/transitions.go", "func (v *Voter) latchFork(f *message.Fork) {", "v.becomeClaimant(); return"),
	}},
	{"versions not raised by a founding", "TestRestoringAllFiveRollsBackButReusesNoFence", []edit{
		{"protocol/replica/replica.go", "RaiseCounter(uint64(max(wall.UnixMicro()", "RaiseCounter(uint64(max(0*wall.UnixMicro()"},
	}},

	{"no check that a synced file is in place", "TestAVoterAcknowledgesNothingThatWentToADeletedFile", []edit{
		after("store/storage/check.go", "func (o *Writer) locate(f writtenFile, size int64) (Info, error) {", "return f.info, nil"),
	}},
	{"an acknowledgement before the sync", "TestRandom", []edit{
		{"protocol/voter/logwriter.go", "w.next.await(response)", "w.written(&write{acks: []*pb.Message{response}})"},
	}},
	{"an append without a sync", "TestRandom", []edit{
		{"store/storage/append.go", "o.out.syncAndMark()", "o.out.write()"},
	}},
	{"a log's sync that does nothing", "serve/server.TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt", []edit{
		after("store/storage/os.go", "func (f osFile) Sync() error {", "return nil"),
	}},
	{"a reply before the kernel's sync", "serve/server.TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt", []edit{
		{"store/storage/append.go", "if err := o.out.syncAndMark(); err != nil {", "go o.out.file.Sync()\nif err := o.out.write(); err != nil {"},
	}},
	{"a directory's sync that does nothing", "store/storage.TestNothingIsDurableUnlessTheKernelHasSyncedIt", []edit{
		after("store/storage/os.go", "func (f osFolder) Sync() error {", "return nil"),
	}},
	{"a joined append keeps the old commit index", "TestAConfigurationEntryBringsNewsThatTheLastIsCommitted", []edit{
		{"protocol/replica/entry.go", "next.Entries...), next.Commit", "next.Entries...), m.Commit"},
	}},
	{"a read without a round", "TestALeaderThatWakesDeposedServesNoStaleRead", []edit{
		{"protocol/voter/propose.go", "l.readIndex(r.Number)", "r.index = l.Applied.Index; l.rounds.answerReads()"},
	}},
	{"cached readiness", "TestAVoterFrozenAtAnyStepOfItsHandoffWakesPowerless", []edit{
		after("protocol/voter/readiness.go", "type readiness struct {", "wasReady bool"),
		{"protocol/voter/readiness.go", "c.done(nil)", "r.wasReady = true; c.done(nil)"},
		after("protocol/voter/readiness.go", "func (r *readiness) add(done func(error)) *readyCheck {", "if r.wasReady { done(nil); return nil }"),
	}},
	{"IDs forgotten by snapshots", "TestRepliesOutliveDeletesSnapshotsAndRollCalls", []edit{
		{"store/session/view.go", "s.replies.clone()", "replyQueue{}"},
	}},
	{"a reply segment of the wrong replies", "TestRepliesComeBackFromReplySegmentsThatEarlierSnapshotsWrote", []edit{
		{"store/session/replysegment.go", "run.at(i)", "run.at(i / 2)"},
	}},
	{"a snapshot without its newest reply segment", "TestRepliesComeBackFromReplySegmentsThatEarlierSnapshotsWrote", []edit{
		{"store/storage/snapshot.go", "i < len(s.ReplySegments); i++", "i < len(s.ReplySegments)-1; i++"},
	}},
	{"a proposed write told no", "TestASupersededLeaderAnswersUnknownForWhatItProposed", []edit{
		{"protocol/voter/answers.go", "Kind: Unknown", "Kind: TryAgain"},
	}},
	{"log time that follows a process's clock", "TestASessionExpiresLateAndNeverEarly", []edit{
		{"protocol/voter/logtime.go", "l.clock.Now - l.Sessions.Now() - uncommitted", "0 * uncommitted"},
	}},

	{"a needless salvage is kept", "TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy", []edit{
		{"protocol/datadir/salvage.go", "if needless {", "if needless && false {"},
	}},
	{"a full disk copies its stale log", "TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy", []edit{
		{"protocol/voter/claimant.go", " && !c.dir.WasFull", ""},
	}},
	{"a backup passes for an intact log", "TestAFullDiskThatLostItsLogStillSavesItsMemory", []edit{
		{"protocol/datadir/salvage.go", " && c.Last.Compare(s.Stored) >= 0", ""},
	}},
	{"a rotten salvage passes for a sound one", "TestAFullDiskWhoseSavedMemoryRotsSavesItAgain", []edit{
		{"protocol/datadir/salvage.go", " && !c.Log.Damaged", ""},
	}},
	{"no check for room to promise", "TestADiskWithNoRoomToPromiseAsksForSpace", []edit{
		after("protocol/datadir/datadir.go", "func (d *Dir) CheckRoom() (err error) {", "return nil"),
	}},
	{"a ceiling on waits for a slow log", "TestAVoterRejoinsHoweverLongItsLogTakesToRead/21s", ceilings},
	{"a ceiling on a roll call's waits", "TestAGroupRestartsHoweverSlowItsDisks/every_log_takes_40_s", ceilings},
	{"a ceiling on the time of a sync", "TestALeaderIsElectedAndWritesHoweverSlowTheSyncs", []edit{
		{"tuning/timers/disk.go", "max(plausibleSync, 2*d.Sync)", "plausibleSync"},
	}},
	{"a ceiling on an operator's survey", "TestRecoverWaitsForASlowLog", []edit{
		{"tuning/timers/outage.go", "(allAnswered || s.o.Now >= s.limit+s.o.groupSlack())", "true"},
	}},
	{"a clock that stands still while the disk blocks", "TestASlowFounderDeliversALargeFounding", []edit{
		{"tuning/timers/clock.go", "c.Now = c.Read()\n\treturn c.Now - began", "return 0 * began"},
	}},
	{"any process of a slot calls the roll", "TestTwoProcessesOfOneSlotDoNotSplitEveryRollCall", []edit{
		{"protocol/voter/coordinator.go", "c.outage.OutsidersTurn()", "true"},
	}},
	{"writing a seal passes for silence", "TestCopiesInASlowDirectoryDoNotTakeTheSlotInTurn", []edit{
		{"protocol/voter/contest.go", "l.waits.Contested[incumbent.Slot] = true", ""},
	}},
	{"a claim needs a log that holds still", "TestASlowReaderInALiveVotersDirectoryIsRefused", []edit{
		{"protocol/voter/claimant.go", "c.dir.Own != nil && errors.Is(", "false && errors.Is("},
	}},
	{"a slow copy claims as often as any", "TestCopiesInASlowDirectoryLeaveTheIncumbentTimeToWork", []edit{
		{"tuning/timers/handoff.go", "return c.Timing.Refused + c.Disk.slack()", "return c.Timing.Refused"},
	}},
	{"a slow read lengthens a challenge", "TestALongReadDoesNotDelayTheChallengeOfADeadIncumbent", []edit{
		{"tuning/timers/contest.go", "timeout += c.disks.writeSlack", "timeout += c.disks.slack"},
	}},
	{"a survey restarts a slow reader", "TestASlowReaderInALiveVotersDirectoryIsRefused", []edit{
		{"protocol/voter/promise.go", "m == nil && errors.Is(", "false && errors.Is("},
	}},
	{"a slow reader scans for every survey", "TestASlowReaderInALiveVotersDirectoryHasTimeToBeRefused", []edit{
		{"protocol/voter/promise.go", "!v.dir.Busy.Over()", "false"},
	}},
	{"an unreachable copy waits for ever", "TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits", []edit{
		{"protocol/voter/claimant.go", `"" && c.claims.GoUnanswered()`, `"" && false`},
	}},
	{"an heir asks for no roster", "TestAnHeirFindsALeaderWhoseNameLeadsToACopy", []edit{
		{"protocol/voter/claimant.go", "if c.voter.abstains() &&", "if false &&"},
	}},
	{"a learner waits for ever for a third voter", "TestALearnerIsAbandonedIfTheGroupCannotDoWithoutItsIncumbent", []edit{
		{"protocol/voter/handoff.go", "if needsIncumbent &&", "if false &&"},
	}},
	{"a second replace waits for a third voter", "TestASecondReplacementDisplacesALearnerThatCannotBeSeated", []edit{
		{"protocol/voter/handoff.go", "seat.Replacement != seat.Learner.Boot", "seat.Basis != roster.Replacement"},
	}},
	{"two at one address displace each other", "TestTwoSlowProcessesAtOneAddressDoNotTakeTheSlotInTurn", []edit{
		{"protocol/voter/contest.go", "!l.waits.Contested[h.Slot] && ", ""},
	}},
	{"only a chosen process calls the roll", "TestTheOnlyProcessThatSawTheDeathsCallsTheRollThoughItIsNotChosen", []edit{
		{"protocol/voter/coordinator.go", "c.outage.OutsidersTurn()", "false"},
	}},
	{"a scan's attempts are not bounded by time", "TestASlowReaderGivesUpOnADirectoryThatKeepsChanging", []edit{
		{"store/storage/dirscan.go", "attempt >= minScanAttempts", "attempt < 0"},
	}},
	{"a hung learner keeps its slot", "TestALearnerWithAHungDiskGivesWayToARestart", []edit{
		{"tuning/timers/handoff.go", " || max(l.rivalAt, l.heirAt) > l.progressAt+timeout", ""},
	}},
	{"a dead learner's restart waits like any claim", "TestALearnerThatRestartsElsewhereDoesNotWaitForItself", []edit{
		{"tuning/timers/handoff.go", "timeout = l.h.Timing.Silent", ""},
	}},
	{"a new leader counts time twice", "TestAnIdleGroupKeepsTimeThroughChangesOfLeader", []edit{
		{"protocol/voter/logtime.go", "ledAt-l.unstamped.appliedAt", "ledAt"},
	}},
	{"replace waits like any claim", "TestReplaceIsNotDelayedByTheTimeThatLiveLearnersHaveEarned", []edit{
		{"tuning/timers/handoff.go", "h.Learners[claimant.Slot].wasted = 0", ""},
	}},
	{"replace never waits longer", "TestASlowNamedClaimantDoesNotEndEveryHandoff", []edit{
		{"tuning/timers/handoff.go", "l.wasted += a.after", ""},
	}},
}

// ceilings keeps a wait from doubling more than twice, and from growing with a peer's disk.
var ceilings = []edit{
	{"tuning/timers/disk.go", "for ; times > 0 && d < years; times-- {", "for times = min(times, 2); times > 0; times-- {"},
	{"tuning/timers/disk.go", "3 * syncsPerSubdirectory, 4", "3 * syncsPerSubdirectory, 0"},
	{"tuning/timers/handoff.go", "l.wasted += a.after", "l.wasted = min(l.wasted+a.after, 3*h.Timing.Learner)"},
	{"tuning/timers/outage.go", " + o.wasted", " + min(o.wasted, 3*o.Timing.Promise)"},
}

var anyWordIsSeconded = []edit{{"protocol/evidence/reports.go", "count++", "count += roster.DataSlots"}}

// rollCallWithout makes up a promise and an empty log for slots that do not answer.
func rollCallWithout(slots int) []edit {
	return []edit{
		after("protocol/evidence/verdict.go", "type Survey struct {", "TimedOut bool"),
		after("protocol/voter/survey.go", "func (s *survey) weigh() evidence.Verdict {", "s.TimedOut = s.timer.Over(true)"),
		after("protocol/evidence/verdict.go", "v.choose(s, best, policy.RebuildSuperseded)", fmt.Sprintf(`
			for slot, spare := 0, %d; slot < roster.DataSlots && s.TimedOut; slot++ {
				if absent := best.Roster.Seats[slot].Voter; v.Chosen[slot] == nil && absent.Exists() && spare > 0 {
					absent.Addr, spare = "absent", spare-1
					v.Chosen[slot] = &Candidate{Respondent: Respondent{Process: absent.Process}, Condition: Current}
				}
			}`, slots)),
		{"protocol/voter/rollcall.go", askAll, askAll + `
			defer func() {
				for slot, p := range rc.ballot.Promisers.All() {
					if p.Addr == "absent" {
						rc.answers[slot] = &message.Answer{}
					}
				}
			}()`},
	}
}
