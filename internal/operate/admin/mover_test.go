package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A fakeFleet answers a Mover as healthy groups would, on the fake clock of a synctest bubble.
// It checks each order against the rules that only the command can keep.
type fakeFleet struct {
	t      *testing.T
	config *fleet.Config
	layout string

	mu     sync.Mutex
	owners keyspace.Map
	// orders are those that a source has carried out, and busy the groups of those that a target has yet to confirm.
	orders []keyspace.Move
	busy   map[int]*keyspace.Move
	// edit changes a voter's status, or returns false if it is down. arrival is what targets say of every move.
	edit    func(s *adminapi.Status) bool
	arrival keyspace.Stage
}

const fakeHashSlotBytes = 8 << 10

func withFakeFleet(t *testing.T, groups int, test func(*fakeFleet, *Mover)) {
	config, err := fleet.Init(t.TempDir(), fleet.Options{Groups: groups})
	must(t, err)
	layout, err := config.Layout()
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		f := &fakeFleet{t: t, config: config, layout: layout.Digest, owners: keyspace.Even(groups), busy: map[int]*keyspace.Move{},
			edit: func(*adminapi.Status) bool { return true }, arrival: keyspace.Installed}
		client := NewClient(config)
		client.caller.Plain = f
		test(f, &Mover{Client: client, Patience: 3 * time.Second, Say: func(string, ...any) {}})
	})
}

func (f *fakeFleet) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(30 * time.Millisecond)
	f.mu.Lock()
	defer f.mu.Unlock()
	for v := range f.config.All() {
		if fleet.HTTPAddr(f.config.Addr(v.Group, v.Slot)) != r.URL.Host {
			continue
		}
		var reply any = f.owners
		switch status := f.status(v); {
		case !f.edit(status):
			return nil, syscall.ECONNREFUSED
		case r.URL.Path == adminapi.StatusPath:
			reply = status
		case r.URL.Path == adminapi.HoldingPath:
			reply = f.holding(status)
		case r.URL.Path == adminapi.MovePath:
			var move keyspace.Move
			if err := json.NewDecoder(r.Body).Decode(&move); err != nil {
				return nil, err
			}
			reply = adminapi.MoveProgress{Stage: f.obey(v.Group, &move)}
		}
		w := httptest.NewRecorder()
		err := json.NewEncoder(w).Encode(reply)
		return w.Result(), err
	}
	return nil, syscall.ECONNREFUSED
}

func (f *fakeFleet) status(v fleet.Voter) *adminapi.Status {
	s := healthy()[v.Slot].status
	for slot := range s.Roster.Seats {
		s.Roster.Seats[slot].Voter.Addr = f.config.Addr(v.Group, slot)
	}
	s.Fleet, s.Group, s.Self.Addr, s.Layout, s.FeatureLevel = f.config.Name, v.Group, f.config.Addr(v.Group, v.Slot), f.layout, session.NewestLevel
	s.HashSlots = f.owners.RangesOf(v.Group)
	s.StoreBytes, s.StoreLimit = int64(keyspace.Count(s.HashSlots))*fakeHashSlotBytes, 1<<30
	return s
}

// holding has no deed, so the record is what the folder says.
func (f *fakeFleet) holding(s *adminapi.Status) *keyspace.Holding {
	return &keyspace.Holding{Group: s.Group, Serving: true, Moved: f.owners.With(s.HashSlots...).Moved()}
}

func (f *fakeFleet) obey(group int, move *keyspace.Move) keyspace.Stage {
	if record, err := f.config.Moves(); err != nil || !slices.ContainsFunc(record.Unfinished, func(m keyspace.Move) bool { return m.Equal(move) }) {
		f.t.Errorf("[recorded] the move of %v is sent, and is not unfinished in the folder (%v)", move, err)
	}
	if group == move.Target {
		delete(f.busy, move.Source)
		delete(f.busy, move.Target)
		return f.arrival
	}
	for _, group := range []int{move.Source, move.Target} {
		if other := f.busy[group]; other != nil && !other.Equal(move) {
			f.t.Errorf("[one-move] the move of %v begins during that of %v, so a deed may lack hash slots", move, other)
		}
		f.busy[group] = move
	}
	f.owners, f.orders = f.owners.With(move.HashSlots...), append(f.orders, *move)
	return keyspace.Dropped
}

// gather checks and carries out a move of some hash slots, as `muster move` does.
func (m *Mover) gather(ctx context.Context, target int, hashSlots ...keyspace.Range) error {
	plan, err := m.PlanMoves(ctx, func(owners keyspace.Map) []keyspace.Transfer { return owners.Gather(target, hashSlots) })
	if err == nil {
		_, err = m.CheckMoves(ctx, plan, false)
	}
	if err == nil {
		err = m.Transfer(ctx, plan)
	}
	return err
}

var aFew = keyspace.Range{Last: 99}

func TestOrdersAreSmallRecordedFirstAndOneAtATimeInEachGroup(t *testing.T) {
	withFakeFleet(t, 3, func(f *fakeFleet, m *Mover) {
		must(t, m.gather(f.t.Context(), 1, aFew, keyspace.Range{First: 16000, Last: 16099}))
		for _, move := range f.orders {
			if keyspace.Count(move.HashSlots)*fakeHashSlotBytes > orderBytes {
				t.Errorf("[small] one order moves %v", move)
			}
		}
		if got := f.config.Keyspace().Moved(); keyspace.Count(got) != 200 || !slices.Equal(got, f.owners.Moved()) {
			t.Errorf("the folder has %v, and the fleet %v", got, f.owners.Moved())
		}
	})
}

func TestAMoveIsNotFinishedUntilItsTargetSaysSo(t *testing.T) {
	withFakeFleet(t, 2, func(f *fakeFleet, m *Mover) {
		f.arrival = keyspace.Awaited
		if err := m.gather(f.t.Context(), 1, aFew); err == nil || len(f.config.Keyspace().Moved()) > 0 {
			t.Fatalf("[finished] the folder has %v as finished (%v)", f.config.Keyspace().Moved(), err)
		}
		f.arrival = keyspace.Installed
		plan, err := m.PlanMoves(f.t.Context(), func(keyspace.Map) []keyspace.Transfer { return nil })
		if err == nil {
			err = m.Finish(f.t.Context(), plan)
		}
		if err != nil || !slices.Equal(f.config.Keyspace().Moved(), f.owners.Moved()) {
			t.Errorf("once it does, the folder has %v (%v)", f.config.Keyspace().Moved(), err)
		}
	})
}

func TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder(t *testing.T) {
	for want, edit := range map[string]func(*adminapi.Status) bool{
		"must be healthy": func(s *adminapi.Status) bool { return s.Group != 1 || s.Slot != 4 },
		"too little room": func(s *adminapi.Status) bool {
			s.StoreLimit = (s.StoreBytes + 50*fakeHashSlotBytes) * 100 / fullAt
			return true
		},
		"muster apply":       func(s *adminapi.Status) bool { s.Layout = "older"; return true },
		"shows no signature": func(s *adminapi.Status) bool { s.HashSlots[0].Epoch += uint32(s.Group / 2); return true },
	} {
		withFakeFleet(t, 3, func(f *fakeFleet, m *Mover) {
			f.edit = edit
			if err := m.gather(f.t.Context(), 1, aFew); err == nil || !strings.Contains(err.Error(), want) || len(f.orders) > 0 {
				t.Errorf("[refused] after %d orders it says %v; want %q", len(f.orders), err, want)
			}
		})
	}
}

func TestAMoveThatCannotBeginKeepsNoOtherCommandFromTheLock(t *testing.T) {
	withFakeFleet(t, 3, func(f *fakeFleet, m *Mover) {
		f.edit = func(s *adminapi.Status) bool { return s.Group != 1 || s.Slot != 4 }
		unlock, err := f.config.Lock(f.t.Context(), "move")
		must(t, err)
		go func() {
			defer unlock()
			_ = m.gather(f.t.Context(), 1, aFew)
		}()
		unlockRecover, err := f.config.LockForRecover(f.t.Context(), "recover")
		must(t, err)
		unlockRecover()
	})
}

// A hiddenVoter answers only at its bound address, since its name leads to another process of its slot.
type hiddenVoter struct {
	*fakeFleet
	process roster.Process
}

func (h hiddenVoter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != fleet.HTTPAddr(h.process.DirectAddr()) {
		return h.fakeFleet.RoundTrip(r)
	}
	status := h.status(fleet.Voter{})
	status.Self = h.process
	var reply any = status
	if r.URL.Path == adminapi.LoggedPath {
		reply = voter.Logged{Holding: *h.holding(status)}
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(reply)
	return w.Result(), err
}

func TestRecoverHearsAWinnerWhoseNameLeadsToItsCopy(t *testing.T) {
	withFakeFleet(t, 2, func(f *fakeFleet, m *Mover) {
		winner := roster.Process{Boot: roster.BootKey{9, 9}, Addr: f.config.Addr(0, 0), Bound: "127.0.0.9:7001"}
		m.caller.Plain = hiddenVoter{f, winner}
		var plan orders.Plan
		plan.Slots[0].Process = winner
		if holding, err := m.hearWinner(f.t.Context(), plan); holding == nil || err != nil {
			t.Errorf("it heard %v: %v", holding, err)
		}
	})
}

func TestNothingMovesFromAGroupThatIsOutOfLine(t *testing.T) {
	withFakeFleet(t, 3, func(f *fakeFleet, m *Mover) {
		ahead := f.owners.With(keyspace.Range{Group: 2, Epoch: 2})
		must(t, f.config.RecordMoves(&fleet.Moves{Ledger: keyspace.Ledger{Finished: ahead}}))
		if err := m.gather(f.t.Context(), 1, aFew); err == nil || !strings.Contains(err.Error(), "rolled back") || len(f.orders) > 0 {
			t.Errorf("[refused] after %d orders it says %v", len(f.orders), err)
		}
	})
}

func TestATargetThatFillsUpIsGivenNoMore(t *testing.T) {
	withFakeFleet(t, 2, func(f *fakeFleet, m *Mover) {
		f.edit = func(s *adminapi.Status) bool {
			if len(f.orders) > 0 {
				s.StoreBytes = max(s.StoreBytes, int64(s.Group)*s.StoreLimit)
			}
			return true
		}
		if err := m.gather(f.t.Context(), 1, keyspace.Range{Last: 999}); !errors.Is(err, errNoRoom) {
			t.Errorf("[refused] after %d orders it says %v", len(f.orders), err)
		}
	})
}

func TestAGroupThatOwnsHashSlotsIsNotRetired(t *testing.T) {
	withFakeFleet(t, 2, func(f *fakeFleet, m *Mover) {
		f.edit = func(*adminapi.Status) bool { return false } // so that only the folder can tell
		if err := m.AwaitUnused(f.t.Context(), 1); err == nil {
			t.Error("[retired] it may be retired")
		}
	})
}

func TestTheRepliesThatAGroupKeepsDoNotSlowItsEmptying(t *testing.T) {
	withFakeFleet(t, 20, func(f *fakeFleet, m *Mover) {
		const replies = 4 << 20
		f.edit = func(s *adminapi.Status) bool { s.StoreBytes, s.ReplyBytes = s.StoreBytes+replies, replies; return true }
		all := f.owners.RangesOf(0)
		must(t, m.gather(f.t.Context(), 1, all...))
		if want := (keyspace.Count(all)*fakeHashSlotBytes + replies) / orderBytes; len(f.orders) > want+2 {
			t.Errorf("it took %d orders, and %d would do", len(f.orders), want)
		}
	})
}
