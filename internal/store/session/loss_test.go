package session

import (
	"bytes"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

func storeThatNotesLosses() *Store {
	s := New()
	s.RaiseLevel(LossesLevel)
	return s
}

func subscribeToBoth(s *Store, name string) {
	selectFor(s, name, "", AllEvents)
	do(s, Op{Kind: Subscribe, Fence: AnyAnchor, Key: []byte(name)})
}

func recoverWithLoss(s *Store) {
	s.AccountForConsumers(s.LossCeiling(), 0, "", true, false)
	s.NumberRestore(0, 7)
	s.RenumberEvents()
	s.ReportLostEvents()
}

// expectMissed reads and acknowledges both of a consumer's feeds, which must have no event.
func expectMissed(t *testing.T, s *Store, name string, want int64) {
	t.Helper()
	for _, family := range []Flags{0, Selective} {
		page := do(s, Op{Kind: Expired, Flags: family, Fence: AnyAnchor, Key: []byte(name), Limit: MaxPage})
		if page.Status != OK || page.N != want || len(page.Page) > 0 {
			t.Errorf("[missed] with flags %d, %s gets status %d, %d events and %d missed, and not %d", family, name, page.Status, len(page.Page), page.N, want)
		}
		do(s, Op{Kind: Acknowledge, Flags: family, Fence: AnyAnchor, Key: []byte(name), Cursor: page.Cursor})
	}
}

func TestEveryConsumerThatMayHaveLostEventsIsToldOnce(t *testing.T) {
	for name, lose := range map[string]func(t *testing.T, subscribed *Store) *Store{
		"a recovery": func(_ *testing.T, s *Store) *Store {
			recoverWithLoss(s)
			return s
		},
		"a restore": func(t *testing.T, s *Store) *Store { return restored(t, s, exported(s)...) },
		"a recovery that loses the subscription": func(*testing.T, *Store) *Store {
			s := storeThatNotesLosses()
			recoverWithLoss(s)
			subscribeToBoth(s, "c")
			return s
		},
		"a restore that loses the subscription": func(t *testing.T, s *Store) *Store {
			s = restored(t, s)
			subscribeToBoth(s, "c")
			return s
		},
		"a parcel that brings it back": func(t *testing.T, source *Store) *Store {
			target := storeThatNotesLosses()
			recoverWithLoss(target)
			do(source, *MoveOp(Freeze, lowerHalf()))
			deliver(t, lowerHalf(), &source, &target, func(s **Store) { *s = reload(t, *s) })
			return target
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := storeThatNotesLosses()
			subscribeToBoth(s, "c")
			expectMissed(t, s, "c", 0)
			s = reload(t, lose(t, s))
			expectMissed(t, s, "c", 1)
			subscribeToBoth(s, "c")
			subscribeToBoth(s, "another")
			expectMissed(t, s, "c", 0)
		})
	}
}

func TestAMoveAndARestoreJoinAConsumersSelections(t *testing.T) {
	const moving = "{b}"
	source, target := storeThatNotesLosses(), storeThatNotesLosses()
	selectFor(source, "c", moving, Created)
	selectFor(target, "c", "{a}", Deleted)
	both := restored(t, target, append(exported(target), exported(source)...)...)
	do(source, *MoveOp(Freeze, lowerHalf()))
	deliver(t, lowerHalf(), &source, &target, func(**Store) {})
	for s, want := range map[*Store]string{target: "created", both: "missed 1, created"} {
		expectStatus(t, s, &Op{Kind: Create, Key: []byte(moving)}, OK)
		expectStatus(t, s, &Op{Kind: Create, Key: []byte("unselected" + moving)}, OK)
		expectEvents(t, s, want)
	}
}

func TestAGroupThatIsFoundedWithNoHashSlotForgetsItsConsumersAndFences(t *testing.T) {
	s := New()
	subscribeToBoth(s, "c")
	s.addFence([]byte("smf"), nil, 0)
	create(s, 0, 1, time.Second)
	s.Advance(time.Minute)
	s.Adopt(&keyspace.Ownership{Map: keyspace.Even(1).With(keyspace.Range{Last: keyspace.HashSlots - 1, Group: 1, Epoch: 1})}, nil, nil)
	if len(s.feed.consumers)+len(s.selective.feeds)+s.Fences() > 0 {
		t.Errorf("it keeps %d consumers, %d selections and %d fences", len(s.feed.consumers), len(s.selective.feeds), s.Fences())
	}
}

func TestACursorFromBeforeALossyRecoveryIsRefused(t *testing.T) {
	s := storeThatNotesLosses()
	create(s, 0, 1, 0)
	create(s, 1, 1, 0)
	page := expectStatus(t, s, &Op{Kind: Scan, Limit: 1}, OK)
	recoverWithLoss(s)
	expectStatus(t, reload(t, s), &Op{Kind: Scan, Limit: 1, Cursor: page.Cursor}, OldCursor)
}

func TestAGapLeavesWithAGroupsLastHashSlots(t *testing.T) {
	everything := &keyspace.Move{FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots - 1, Group: 1, Epoch: 1}}}
	for _, foundedMeanwhile := range []bool{false, true} {
		source, target := storeThatNotesLosses(), storeThatNotesLosses()
		read := func(s *Store, name string) Result {
			return do(s, Op{Kind: Expired, Fence: AnyAnchor, Key: []byte(name), Limit: MaxPage})
		}
		for _, name := range []string{"told", "known", "new"} {
			do(source, Op{Kind: Subscribe, Key: []byte(name)})
		}
		do(target, Op{Kind: Subscribe, Key: []byte("known")})
		recoverWithLoss(source)
		do(source, Op{Kind: Acknowledge, Key: []byte("told"), Cursor: read(source, "told").Cursor})
		if stage := do(source, *MoveOp(Freeze, everything)).Stage; stage != keyspace.Frozen {
			t.Fatalf("with no event, the move gets only to stage %v", stage)
		}
		source.FinishPacking()
		if foundedMeanwhile {
			source.Adopt(source.moves.ownership, nil, nil)
		}
		pieces, name := source.Shipment(everything, nil).Pieces()
		if level := StageOp(everything, name, 0, len(pieces), pieces).Level(); level < LossesLevel {
			t.Errorf("a target of level %d would take the parcel", level)
		}
		deliver(t, everything, &source, &target, func(s **Store) { *s = reload(t, *s) })
		for name, want := range map[string]int64{"told": 0, "known": 1, "new": 1} {
			if page := read(target, name); page.Status != OK || page.N != want {
				t.Errorf("in the target, %q gets status %d and %d missed, and not %d", name, page.Status, page.N, want)
			}
		}
		if f := &source.feed; len(f.consumers)+f.events.len > 0 {
			t.Errorf("the source keeps %d consumers and %d gaps", len(f.consumers), f.events.len)
		}
	}
}

func TestANewConsumerIsToldOfNoLossIfTheLogHadEverySubscription(t *testing.T) {
	for name, c := range map[string]struct {
		restore, lacksOne, whole bool
		missed                   int64
	}{
		"a recovery":                 {whole: true},
		"a restore":                  {restore: true, whole: true},
		"a log that lacks one":       {lacksOne: true, whole: true, missed: 1},
		"records that are not whole": {missed: 1},
	} {
		t.Run(name, func(t *testing.T) {
			latest := storeThatNamesConsumers()
			subscribeToBoth(latest, "old")
			s := reload(t, latest)
			if c.lacksOne {
				subscribeToBoth(latest, "new")
			}
			s.AccountForConsumers(s.LossCeiling(), latest.LossCeiling(), latest.KnownConsumers(), true, c.whole)
			s.NumberRestore(latest.LossCeiling(), 7)
			if s.LossCeiling() <= latest.LossCeiling() {
				t.Error("the records would hide the next arrivals")
			}
			if c.restore {
				s = restored(t, s)
			} else {
				s.ReportLostEvents()
			}
			s = reload(t, s)
			subscribeToBoth(s, "old")
			subscribeToBoth(s, "new")
			expectMissed(t, s, "old", 1)
			expectMissed(t, s, "new", c.missed)
		})
	}
}

func TestAConsumerThatWasLostIsToldAfterItsGroupIsEmptied(t *testing.T) {
	everything := &keyspace.Move{FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots - 1, Group: 1, Epoch: 1}}}
	for _, byName := range []bool{false, true} {
		source, target := storeThatNotesLosses(), storeThatNotesLosses()
		subscribeToBoth(target, "in both")
		if byName {
			subscribeToBoth(source, "in both")
			subscribeToBoth(source, "in the source")
			subscribeToBoth(source, "told")
			source = restored(t, source)
		} else {
			recoverWithLoss(source)
		}
		subscribeToBoth(source, "told")
		expectMissed(t, source, "told", 1)
		do(source, *MoveOp(Freeze, everything))
		deliver(t, everything, &source, &target, func(s **Store) { *s = reload(t, *s) })
		subscribeToBoth(target, "in the source")
		for name, want := range map[string]int64{"in both": 1, "in the source": 1, "told": 0} {
			expectMissed(t, target, name, want)
		}
	}
}

func storeThatNamesConsumers() *Store {
	s := New()
	s.RaiseLevel(ConsumersLevel)
	return s
}

func TestANewConsumerIsNotToldOfTheLossOfAnothersSubscription(t *testing.T) {
	latest := storeThatNamesConsumers()
	subscribeToBoth(latest, "kept")
	s := reload(t, latest)
	subscribeToBoth(latest, "lost")
	s.AccountForConsumers(s.LossCeiling(), latest.LossCeiling(), latest.KnownConsumers(), true, true)
	s = reload(t, s)
	do(s, Op{Kind: Unsubscribe, Fence: AnyAnchor, Key: []byte("kept")})
	for _, name := range []string{"new", "lost", "kept"} {
		subscribeToBoth(s, name)
		expectMissed(t, s, name, int64(bit(name == "lost")))
	}
}

func TestALogFromATrialWithAsManyArrivalsHidesNoLostConsumer(t *testing.T) {
	for level, store := range map[int]func() *Store{LossesLevel: storeThatNotesLosses, ConsumersLevel: storeThatNamesConsumers} {
		served, trial := store(), store()
		subscribeToBoth(served, "lost")
		subscribeToBoth(trial, "tried")
		trial.AccountForConsumers(trial.LossCeiling(), served.LossCeiling(), served.KnownConsumers(), true, true)
		if trial = reload(t, trial); trial.Level() != level {
			t.Errorf("the level has gone from %d to %d", level, trial.Level())
		}
		for _, name := range []string{"new", "lost"} {
			subscribeToBoth(trial, name)
			expectMissed(t, trial, name, int64(bit(name == "lost" || level < ConsumersLevel)))
		}
	}
}

func TestTheWitnessesHearOfLostConsumersThatAParcelBrings(t *testing.T) {
	everything := &keyspace.Move{FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots - 1, Group: 1, Epoch: 1}}}
	source, target, old := storeThatNamesConsumers(), storeThatNamesConsumers(), storeThatNamesConsumers()
	source.lostConsumers.marks = []uint64{source.feed.markOf([]byte("lost"))}
	do(source, *MoveOp(Freeze, everything))
	deliver(t, everything, &source, &target, func(**Store) {})
	old.AccountForConsumers(old.LossCeiling(), target.LossCeiling(), target.KnownConsumers(), true, true)
	if l := old.lostConsumers; l.anyone || len(l.marks) != 1 {
		t.Errorf("a log from before the parcel takes these for lost: %+v", l)
	}
}

func TestMoreLostConsumersThanARecordHoldsAreAllTold(t *testing.T) {
	latest, s := storeThatNamesConsumers(), storeThatNamesConsumers()
	for mark := range uint64(maxLostMarks) {
		latest.lostConsumers.marks = append(latest.lostConsumers.marks, mark)
	}
	if size := len(latest.KnownConsumers()); size != witness.MaxConsumersBytes {
		t.Errorf("the most that a store names take %d bytes", size)
	}
	subscribeToBoth(latest, "lost")
	s.AccountForConsumers(s.LossCeiling(), latest.LossCeiling(), latest.KnownConsumers(), true, true)
	subscribeToBoth(s, "lost")
	expectMissed(t, s, "lost", 1)
}

func TestAWitnessBelowTheirLevelNeitherInvitesNorLogsConsumers(t *testing.T) {
	for _, level := range []int{ConsumersLevel - 1, ConsumersLevel} {
		s := New()
		s.ForgetRecords(1)
		s.RaiseLevel(level)
		q := witness.Request{Op: witness.Create, Ticket: 1, Base: witness.Position{Founding: witness.Founding{Era: 1}}}
		do(s, s.RecordsOp(&q, nil))
		q.Op, q.Ceilings.Consumers = witness.Note, "names"
		op := s.RecordsOp(&q, nil)
		reply := do(s, op).Records
		logged := bytes.Contains(op.Value, []byte("names"))
		if want := level == ConsumersLevel; reply.Status != witness.OK || reply.KeepsConsumers() != want || logged != want {
			t.Errorf("at level %d it answers %v, invites them: %v, and logs them: %v", level, reply.Status, reply.KeepsConsumers(), logged)
		}
	}
}

func TestOpenBugALossAmongOverAThousandConsumersTellsANewOne(t *testing.T) {
	latest, s := storeThatNamesConsumers(), storeThatNamesConsumers()
	for mark := range uint64(maxLostMarks) {
		latest.lostConsumers.marks = append(latest.lostConsumers.marks, mark)
	}
	subscribeToBoth(latest, "lost")
	s.AccountForConsumers(s.LossCeiling(), latest.LossCeiling(), latest.KnownConsumers(), true, true)
	subscribeToBoth(s, "new")
	missed := do(s, Op{Kind: Expired, Fence: AnyAnchor, Key: []byte("new"), Limit: MaxPage}).N
	openbug.Shows(t, missed > 0, "a consumer that has never subscribed before has missed %d events", missed)
}
