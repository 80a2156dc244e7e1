package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

var someDay = writeid.BirthAt(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))

func datingStore() *Store {
	s := New()
	s.BeginDatingIDs()
	return s
}

// bornAt returns an increment of a key that lowerHalf moves.
func bornAt(birth writeid.Birth, name any) *Op {
	return &Op{Kind: Increment, Key: []byte("b"), Delta: 1, ID: fmt.Appendf(nil, "%d-%v", birth, name)}
}

// Clients' clocks are wrong by up to a year, and any attempt may come again at any later time.
func TestADatedIDAppliesOnceThroughAnyDelaysMovesSnapshotsAndLosses(t *testing.T) {
	repeatAtRandom(t, func(*Store, writeid.Birth) {})
}

// repeatAtRandom calls meddle before each step, and between those of a move.
func repeatAtRandom(t *testing.T, meddle func(s *Store, now writeid.Birth)) {
	outcomes := map[string]int{}
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		stores, owner, epoch, now := [2]*Store{datingStore(), datingStore()}, 0, uint32(0), someDay
		var sent []*Op
		applied, earlier := map[*Op]bool{}, reload(t, stores[owner])
		for step := range 300 {
			meddle(stores[owner], now)
			switch s, n := stores[owner], rng.IntN(100); {
			case n < 30 || len(sent) == 0:
				wrongBy := [...]time.Duration{time.Second, time.Minute, time.Hour, 9000 * time.Hour}[rng.IntN(1+int(seed%4))]
				sent = append(sent, bornAt(now.Add(time.Duration(rng.Int64N(int64(2*wrongBy)))-wrongBy), step))
			case n < 80:
				write := sent[len(sent)-1-rng.IntN(1+rng.IntN(len(sent)))]
				res := do(s, *write)
				outcomes[fmt.Sprint(res.Status, res.Repeated)]++
				if res.Status == OK && !res.Repeated {
					if applied[write] {
						t.Fatalf("[exactly-once] seed %d: %s was applied again", seed, write.ID)
					}
					applied[write] = true
				}
			case n < 92:
				passed := time.Duration(rng.Int64N(int64(100 * time.Second)))
				now = now.Add(passed)
				s.SetTerms(Terms{IDWindow: time.Duration(1+rng.IntN(4)) * time.Minute})
				s.Advance(s.Now() + passed)
			case n < 95:
				stores[owner] = reload(t, s)
				if !bytes.Equal(snapshot(s), snapshot(stores[owner])) || greatestBirth(s) != greatestBirth(stores[owner]) {
					t.Fatalf("seed %d: a snapshot has changed the store", seed)
				}
			case n < 98:
				epoch++
				m := lowerHalf()
				m.Source, m.Target = owner, 1-owner
				m.HashSlots = []keyspace.Range{{Last: m.HashSlots[0].Last, Group: m.Target, Epoch: epoch}}
				do(s, *MoveOp(Freeze, m))
				deliver(t, m, &stores[m.Source], &stores[m.Target], func(s **Store) {
					meddle(*s, now)
					(*s).Advance((*s).Now() + 20*time.Second)
				})
				owner, earlier = m.Target, reload(t, stores[m.Target])
			default:
				stores[owner] = reload(t, earlier)
				stores[owner].RaiseHorizon(writeid.UpTo(greatestBirth(s)))
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the writes should have been applied, repeated and too late: %v", outcomes)
	}
}

func TestAnIDIsTooLateFromTheInstantThatItsReplyIsForgotten(t *testing.T) {
	s, write := datingStore(), bornAt(someDay, "a")
	do(s, *write)
	for res := (Result{Repeated: true}); res.Status != TooLate; res = do(s, *write) {
		if !res.Repeated {
			t.Fatalf("[exactly-once] it was applied again after %v", s.Now())
		}
		s.Advance(s.Now() + time.Second/2)
	}
	if s.Now() < ReplyWindow {
		t.Errorf("it was too late after %v", s.Now())
	}
	expectStatus(t, s, bornAt(someDay+1, "a"), OK)
}

func TestTheEndOfAnUpgradeCoversEarlierIDsAndRefusesNoNewOne(t *testing.T) {
	s, now := New(), someDay
	s.RaiseLevel(DatedIDsLevel - 1)
	var sent []*Op
	for second := range 500 {
		if second == 200 {
			s.RaiseLevel(DateIDsOp(now).Level())
			do(s, *DateIDsOp(now))
		}
		for i := 0; i < len(sent) && s.DatesIDs(); i++ {
			if res := do(s, *sent[i]); !res.Repeated && res.Status != TooLate {
				t.Fatalf("[exactly-once] %s was applied again at %d", sent[i].ID, now)
			}
		}
		for _, birth := range []writeid.Birth{now.Add(writeid.MaxLead), now.Add(-100 * time.Second)} {
			sent = append(sent, bornAt(birth, second))
			expectStatus(t, s, sent[len(sent)-1], OK)
		}
		now = now.Add(time.Second)
		s.Advance(s.Now() + time.Second)
	}
}

func TestAParcelWithAHorizonNeedsItsLevelAndABackupCoversEveryBirth(t *testing.T) {
	s := datingStore()
	do(s, *bornAt(someDay, "forgotten"))
	s.Advance(time.Hour)
	later := someDay.Add(time.Hour)
	do(s, *bornAt(later, "remembered"))
	export := s.Export()
	defer export.Close()
	if !export.DatesIDs || !export.Births.Has(someDay) || !export.Births.Has(later) {
		t.Errorf("the backup has the births %v", export.Births)
	}
	emptied := s.Emptied("restore")
	expectStatus(t, emptied, bornAt(someDay, "forgotten"), TooLate)
	expectStatus(t, emptied, bornAt(later, "remembered"), TooLate)
	if level := levelOfShipment(s); level != DatedIDsLevel {
		t.Errorf("the parcel needs level %d", level)
	}
}

// A full group recalls a write, and its OOM would say that no attempt has been applied.
func TestARecalledWriteThatMayHaveBeenForgottenIsTooLate(t *testing.T) {
	s := datingStore()
	do(s, *bornAt(someDay, "applied"))
	s.Advance(time.Hour)
	for write, want := range map[*Op]Status{bornAt(someDay, "applied"): TooLate, bornAt(someDay.Add(time.Hour), "new"): NotPerformed} {
		var b Batch
		b.AddRecall(write)
		before := snapshot(s)
		s.Run(&b, func(res *Result) {
			if res.Status != want {
				t.Errorf("[exactly-once] the recall of %s gets %v, and not %v", write.ID, res.Status, want)
			}
		})
		if !bytes.Equal(before, snapshot(s)) {
			t.Errorf("the recall of %s has changed the store", write.ID)
		}
	}
}

func greatestBirth(s *Store) (last writeid.Birth) {
	for _, births := range s.horizon.applied.Spans() {
		last = births.Last
	}
	return last
}

func TestAHeldUpRestoreRaisesNoHorizonOnceTheStoreIsOpen(t *testing.T) {
	for level, obeysLate := range map[int]bool{SeventhLevel: true, EighthLevel: false} {
		s := New().Emptied("restore")
		s.BeginDatingIDs()
		s.RaiseLevel(level)
		s.raiseHorizon(RaiseHorizonOp(writeid.UpTo(1000)), nil)
		s.restore(LoadOp("restore", 1, nil), new(Result))
		s.restore(OpenOp("restore", 0, 0), new(Result))
		s.raiseHorizon(RaiseHorizonOp(writeid.UpTo(2000)), nil)
		if !s.HasForgottenLater(1000) || s.HasForgottenLater(2000) != obeysLate {
			t.Errorf("at level %d the horizon is %v", level, s.horizon.behind)
		}
	}
}
