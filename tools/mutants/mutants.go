package main

import "fmt"

// A mutant is one deliberate breakage, and the test that must catch it. That is in
// internal/sim, unless its name begins with another package under internal/ and a dot.
type mutant struct {
	name, test string
	edits      []edit
}

// An edit replaces text that occurs once in a file under internal/.
type edit struct{ file, old, new string }

// after is an edit that adds a line.
func after(file, old, line string) edit { return edit{file, old, old + "\n" + line + "\n"} }

// The start of the two functions through which a voter reads its directory and asks the five.
const (
	look       = "func (v *Voter) look() (Holding, error) {"
	askAllFive = "func (v *Voter) askAllFive(rc *rollCall, question Body) {"
)

var mutants = append(coreMutants, addressMutants...)

var coreMutants = []mutant{
	{"a reused Raft id", "TestCurrentSealAndSilentIncumbentIsSeated", []edit{
		after("voter/claim.go", "func (v *Voter) claim() {", `
			if v.own != nil {
				if h, _ := v.look(); h.Roster != nil && h.holds(h.Roster.Seats[v.cfg.Slot].Voter.Seal) {
					_ = v.join(h.Roster.Incarnation(h.Roster.Seats[v.cfg.Slot].Voter), roster.Restart)
					return
				}
			}`),
	}},
	{"one boot key for two Raft nodes", "TestARepeatedRulingNeverStartsARaftIDAgain", []edit{
		{"voter/claim.go", "v.key = ed25519.NewKeyFromSeed(seed[:])", "if v.key == nil { v.key = ed25519.NewKeyFromSeed(seed[:]) }"},
	}},
	{"no gate", "TestAVoterFrozenAtAnyStepOfItsHandoffWakesPowerless", []edit{
		after("voter/gate.go", "func (n *node) gate(m Message) bool {", "return true"),
	}},
	{"no gate on the receiver", "TestAMessageForThePredecessorIsDropped", []edit{
		{"voter/gate.go", "return m.Receiver == n.me", "return true"},
	}},
	{"no gate on applied entries", "TestAnEntryProposedAfterItsProposersRetirementDoesNothing", []edit{
		{"voter/replica.go", "!r.roster.Judge(roster.FromRaftID(r.roster.Era, h.proposer)).Refused()", "true"},
	}},
	{"a learner may be ready", "TestALearnerIsNeverReady", []edit{
		{"voter/ready.go", "n.standing() != roster.Seated", "n.standing() == roster.Impostor"},
		{"voter/rounds.go", "n.standing() == roster.Seated", "n.standing() != roster.Impostor"},
	}},
	{"retire needs no third voter", "TestRetireNeverRemovesTheThirdLiveVoter", []edit{
		{"voter/handoff.go", "len(others) < roster.Quorum", "len(others) == 0"},
	}},
	{"no new seal for a copied voter", "TestACopyOfALiveVoterIsRefusedForGood", []edit{
		{"voter/contest.go", "c.Copied == n.note.newest()", "false"},
	}},

	{"one slot's word fences", "TestOneCertificateFencesNobody", anyWordIsSeconded},
	{"one slot's word admits", "TestOneCertificateAdmitsNobody", anyWordIsSeconded},
	{"one slot's word founds an era", "TestOneCertificateFoundsNoEraWithARestartingVoter", anyWordIsSeconded},
	{"a newer voter needs nobody to vouch", "TestOneCertificateLeadsNobody", []edit{
		{"voter/gate.go", "!n.vouchedFor(m)", "false"},
	}},

	{"a roll call of three slots", "TestAnOldCopyAndTwoLaggardsAreNoMajority", rollCallWithout(2)},
	{"a roll call of four slots", "TestFourSlotsAreNotEnough", rollCallWithout(1)},
	{"no report round", "TestPromisesFromTheDeadFoundNoEra", []edit{
		{"voter/rollcall.go", "if !rc.reporting {", "if false {"},
		{"voter/promise.go", "&Answer{Nonce: p.Nonce}", "&Answer{Nonce: p.Nonce, Seal: v.note.newest(), Holding: Holding{Last: held.Last}}"},
	}},
	{"a term not inherited", "TestAPromiseBindsWhoeverStartsOnThatStorageNext", []edit{
		{"voter/holding.go", "h.add(&n)", "n.Term = v.note.Term; h.add(&n)"},
	}},
	{"the directory read only once", "TestAReportReadsTheDirectoryAgain", []edit{
		after("voter/voter.go", "type Voter struct {", "firstLook *Holding"),
		{"voter/holding.go", look, look + `
			h, err := v.lookAfresh()
			if v.firstLook == nil || v.node != nil {
				v.firstLook = &h
			}
			h.Last = v.firstLook.Last
			return h, err
		}
		func (v *Voter) lookAfresh() (Holding, error) {`},
	}},
	{"a founding in a new subdirectory", "TestALateFoundingDeletesNothingOfASuccessors", []edit{
		{"voter/founding.go", "held, err := v.checkAndLook()", "held, err := v.beginAndLook(v.note)"},
	}},
	{"silence taken for death", "TestSilenceIsNotEvidence", []edit{
		after("voter/evidence.go", "func (e *evidence) accountedFor(p roster.Process) bool {", "return true"),
	}},
	{"promisers need no accounting", "TestThePromisersOfALaterRollCallMustBeAccountedForToo", []edit{
		{"voter/evidence.go", "pledge.Term > best.Last.Term", "false"},
	}},
	{"no memory saved from a lost directory", "TestVotersSaveTheirMemoryWhenAllFiveDirectoriesAreLost", []edit{
		{"voter/salvage.go", "v.claimant.salvage = n.salvage()", "_ = n"},
	}},
	{"pruning what is there now", "TestTwoProcessesInOneDirectoryNeverDeleteEachOthersFiles", []edit{
		{"storage/prune.go", "for _, name := range o.earlier {", "o.earlier, _ = o.root.List()\nfor _, name := range o.earlier {\nif name == o.name { continue }"},
	}},
	{"no latch when eras have forked", "TestWhenForkedErasMeetBothLatchUntilRecover", []edit{
		after("voter/fork.go", "func (v *Voter) latchFork(f *Fork) {", "v.becomeClaimant(); return"),
	}},
	{"versions not raised by a founding", "TestRestoringAllFiveRollsBackButReusesNoFence", []edit{
		{"voter/founding.go", "wall.UnixMicro()", "0*wall.UnixMicro()"},
	}},

	{"no check that a synced file is in place", "TestAVoterAcknowledgesNothingThatWentToADeletedFile", []edit{
		after("storage/check.go", "func (o *Own) locate(f ownFile, size int64) (Info, error) {", "return f.info, nil"),
	}},
	{"an acknowledgement before the sync", "TestRandom", []edit{
		{"voter/journal.go", "j.next.acks = append(j.next.acks, response)", "n.written(&write{acks: []*pb.Message{response}})"},
	}},
	{"an append without a sync", "TestRandom", []edit{
		{"storage/append.go", "o.out.sync()", "o.out.write()"},
	}},
	{"a log's sync that does nothing", "server.TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt", []edit{
		after("storage/os.go", "func (f osFile) Sync() error {", "return nil"),
	}},
	{"a reply before the kernel's sync", "server.TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt", []edit{
		{"storage/append.go", "if err := o.out.sync(); err != nil {", "go o.out.file.Sync()\nif err := o.out.write(); err != nil {"},
	}},
	{"a directory's sync that does nothing", "storage.TestNothingIsDurableUnlessTheKernelHasSyncedIt", []edit{
		after("storage/os.go", "func (f osFolder) Sync() error {", "return nil"),
	}},
	{"a joined append keeps the old commit index", "TestAConfigurationEntryBringsNewsThatTheLastIsCommitted", []edit{
		{"voter/dispatch.go", "next.Entries...), next.Commit", "next.Entries...), m.Commit"},
	}},
	{"a read without a round", "TestALeaderThatWakesDeposedServesNoStaleRead", []edit{
		{"voter/rounds.go", "n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, r.number))", "r.index = n.applied.Index; n.answerReads()"},
	}},
	{"cached readiness", "TestAVoterFrozenAtAnyStepOfItsHandoffWakesPowerless", []edit{
		after("voter/node.go", "type node struct {", "wasReady bool"),
		{"voter/ready.go", "c.done(nil)", "n.wasReady = true; c.done(nil)"},
		{"voter/ready.go", "case len(n.checks) >= maxChecks:", "case n.wasReady: done(nil)\ncase len(n.checks) >= maxChecks:"},
	}},
	{"IDs forgotten by snapshots", "TestRepliesOutliveDeletesSnapshotsAndRollCalls", []edit{
		{"session/view.go", "s.replies.clone()", "replyQueue{}"},
	}},
	{"an annex of the wrong replies", "TestRepliesComeBackFromAnnexesThatEarlierSnapshotsWrote", []edit{
		{"session/annex.go", "run.at(i)", "run.at(i / 2)"},
	}},
	{"a snapshot without its newest annex", "TestRepliesComeBackFromAnnexesThatEarlierSnapshotsWrote", []edit{
		{"storage/snapshot.go", "i < len(s.Annexes); i++", "i < len(s.Annexes)-1; i++"},
	}},
	{"a proposed write told no", "TestASupersededLeaderAnswersUnknownForWhatItProposed", []edit{
		{"voter/rounds.go", "Kind: Unknown", "Kind: TryAgain"},
	}},
	{"log time that follows a process's clock", "TestASessionExpiresLateAndNeverEarly", []edit{
		{"voter/leader.go", "n.now-n.sessions.Now()", "0"},
	}},

	{"a needless salvage is kept", "TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy", []edit{
		{"voter/salvage.go", "if needless {", "if needless && false {"},
	}},
	{"a full disk copies its stale log", "TestANearlyFullDiskRejoinsOnceThereIsRoomForOneCopy", []edit{
		{"voter/claim.go", " && !v.diskWasFull", ""},
	}},
	{"a backup passes for an intact log", "TestAFullDiskThatLostItsLogStillSavesItsMemory", []edit{
		{"voter/salvage.go", " && h.Last.Compare(s.stored) >= 0", ""},
	}},
	{"no check for room to promise", "TestADiskWithNoRoomToPromiseAsksForSpace", []edit{
		after("voter/salvage.go", "func (v *Voter) checkRoom() (err error) {", "return nil"),
	}},
	{"a ceiling on waits for a slow log", "TestAVoterRejoinsHoweverLongItsLogTakesToRead/21s", ceilings},
	{"a ceiling on a roll call's waits", "TestAGroupRestartsHoweverSlowItsDisks/one_log_takes_17_s", ceilings},
	{"a ceiling on the time of a sync", "TestALeaderIsElectedAndWritesHoweverSlowTheSyncs", []edit{
		{"voter/patience.go", "max(plausibleSync, 2*g.sync)", "plausibleSync"},
	}},
	{"a ceiling on an operator's survey", "TestRecoverWaitsForASlowLog", []edit{
		{"voter/survey.go", "(s.everySlot() || v.due(s.limit+v.groupSlack()))", "true"},
	}},
	{"a clock that stands still while the disk blocks", "TestASlowFounderDeliversALargeFounding", []edit{
		{"voter/patience.go", "v.now = v.cfg.Clock()\n\treturn v.now - began", "return 0 * began"},
	}},
	{"any process of a slot calls the roll", "TestTwoProcessesOfOneSlotDoNotSplitEveryRollCall", []edit{
		{"voter/caller.go", " && verdict.chosen[v.cfg.Slot].Boot == v.self.Boot", ""},
	}},
	{"writing a seal passes for silence", "TestCopiesInASlowDirectoryDoNotTakeTheSlotInTurn", []edit{
		{"voter/contest.go", "n.lead.contested[incumbent.Slot] = true", ""},
	}},
	{"a claim needs a log that holds still", "TestASlowReaderInALiveVotersDirectoryIsRefused", []edit{
		{"voter/claim.go", "v.own != nil && errors.Is(", "false && errors.Is("},
	}},
	{"a hung learner keeps its slot", "TestALearnerWithAHungDiskGivesWayToARestart", []edit{
		{"voter/handoff.go", " || w.rivalAt > w.progressAt+patience", ""},
	}},
	{"replace waits like any claim", "TestReplaceOverridesALearnerThatMakesNoProgress", []edit{
		{"voter/handoff.go", " || w.namedAt > w.progressAt+n.timing.Learner", ""},
	}},
}

// ceilings keeps a wait from doubling more than twice, and from growing with a peer's disk.
var ceilings = []edit{
	{"voter/patience.go", "for ; times > 0 && d < years; times-- {", "for times = min(times, 2); times > 0; times-- {"},
	{"voter/patience.go", "looksPerStep = 4", "looksPerStep = 0"},
}

var anyWordIsSeconded = []edit{{"voter/hearsay.go", "count++", "count += roster.Slots"}}

// rollCallWithout makes up a promise and an empty log for slots that do not answer.
func rollCallWithout(slots int) []edit {
	return []edit{
		after("voter/evidence.go", "verdict.choose(e, best.Roster, v.cfg.RebuildSuperseded)", fmt.Sprintf(`
			for slot, spare := 0, %d; slot < roster.Slots && v.now >= v.caller.survey.deadline; slot++ {
				if absent := best.Roster.Seats[slot].Voter; verdict.chosen[slot] == nil && absent.Exists() && spare > 0 {
					absent.Addr, spare = "absent", spare-1
					verdict.chosen[slot] = &candidate{witness: witness{absent.Process, &Answer{}}, condition: Current}
				}
			}`, slots)),
		{"voter/rollcall.go", askAllFive, askAllFive + `
			defer func() {
				for slot, p := range rc.pledge.Promisers {
					if p.Addr == "absent" {
						rc.answers[slot] = &Answer{}
					}
				}
			}()`},
	}
}
