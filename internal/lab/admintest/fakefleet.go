package admintest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// A Fleet answers a Mover as healthy groups would, on the fake clock of a synctest bubble.
// It checks each order against the rules that only the command can keep.
type Fleet struct {
	T      *testing.T
	Config *fleet.Config
	layout string

	mu     sync.Mutex
	Owners keyspace.Map
	// Orders are those that a source has carried out, and busy the groups of those that it has yet to answer.
	Orders []keyspace.Move
	busy   map[int]*keyspace.Move
	deeds  map[int]*keyspace.Deed
	// Edit changes a voter's status, or returns false if it is down.
	Edit func(s *adminapi.Status) bool
	// EditRecord changes what the witnesses have of a group.
	EditRecord func(o *keyspace.Ownership)
	// Unrecorded are the groups of which they have nothing.
	Unrecorded []int
	// Stuck makes sources keep their parcels.
	Stuck bool
	// Delay is how long an address takes to answer, once it has accepted a connection.
	Delay func(addr string) time.Duration
	// Bytes is what the holdings say of some hash slots.
	Bytes map[int]int64
}

const HashSlotBytes = 8 << 10

func WithFleet(t *testing.T, groups int, test func(*Fleet, *moves.Mover)) {
	config, err := fleet.Init(t.TempDir(), fleet.Options{Groups: groups})
	require.NoError(t, err)
	layout, err := config.Layout()
	require.NoError(t, err)
	bubble.Test(t, func(t *testing.T) {
		f := &Fleet{T: t, Config: config, layout: layout.Digest, Owners: keyspace.Even(groups), busy: map[int]*keyspace.Move{},
			Edit: func(*adminapi.Status) bool { return true }, EditRecord: func(*keyspace.Ownership) {}, deeds: map[int]*keyspace.Deed{}}
		client := admin.NewClient(config)
		client.Caller.Plain = f
		test(f, &moves.Mover{Client: client, Patience: 3 * time.Second, Say: func(string, ...any) {}})
	})
}

func (f *Fleet) RoundTrip(r *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	time.Sleep(30 * time.Millisecond)
	if f.Delay != nil && !admin.Pause(r.Context(), f.Delay(r.URL.Host)) {
		return nil, r.Context().Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for v := range f.Config.Everyone() {
		if fleet.HTTPAddr(f.Config.Addr(v.Group, v.Slot)) != r.URL.Host {
			continue
		}
		var reply any = f.Owners
		switch status := f.Status(v); {
		case !f.Edit(status):
			return nil, syscall.ECONNREFUSED
		case r.URL.Path == adminapi.StatusPath:
			reply = status
		case r.URL.Path == adminapi.HoldingPath:
			reply = f.Holding(status)
		case r.URL.Path == adminapi.RecordsPath:
			reply = f.records(v.Group)
		case r.URL.Path == adminapi.MovePath:
			var move keyspace.Move
			if err := json.NewDecoder(r.Body).Decode(&move); err != nil {
				return nil, err
			}
			reply = adminapi.MoveProgress{Stage: f.obey(&move)}
		}
		w := httptest.NewRecorder()
		err := json.NewEncoder(w).Encode(reply)
		return w.Result(), err
	}
	return nil, syscall.ECONNREFUSED
}

func (f *Fleet) Status(v fleet.Voter) *adminapi.Status {
	s := Healthy()[v.Slot].Status
	for slot := range s.Roster.Seats.All() {
		s.Roster.Seats[slot].Voter.Addr = f.Config.Addr(v.Group, slot)
	}
	s.Fleet, s.Group, s.Self.Addr, s.Layout, s.FeatureLevel = f.Config.Name, v.Group, f.Config.Addr(v.Group, v.Slot), f.layout, session.NewestLevel
	s.HashSlots = f.Owners.RangesOf(v.Group)
	s.StoreBytes, s.StoreLimit = int64(keyspace.Count(s.HashSlots))*HashSlotBytes, 1<<30
	return s
}

// Holding is what a group says of its hash slots.
func (f *Fleet) Holding(s *adminapi.Status) *keyspace.Holding {
	return &keyspace.Holding{Group: s.Group, Serving: true, Moved: f.Owners.With(s.HashSlots...).Moved(), Deed: f.deeds[s.Group], Bytes: f.Bytes}
}

func (f *Fleet) records(at int) adminapi.Records {
	all := map[int]*witness.Reply{}
	for group := range f.Config.Groups {
		o := &keyspace.Ownership{Group: group, Map: f.Owners}
		o.Frozen = slices.DeleteFunc(slices.Clone(f.Orders), func(m keyspace.Move) bool { return !f.Stuck || m.Source != group })
		f.EditRecord(o)
		era := witness.Founding{Era: 1}
		r := witness.Record{Owner: era, Base: witness.Position{Founding: era}, Noted: true, Holdings: *witness.HoldingsOf(o)}
		for _, w := range f.Config.WitnessesOf(group) {
			r.List = r.List.With(witness.Ref{Witness: w})
		}
		if w, _ := witness.Of(at); slices.Contains(r.List, witness.Ref{Witness: w}) && !slices.Contains(f.Unrecorded, group) {
			all[group] = &witness.Reply{Op: witness.Read, Records: []witness.Record{r}}
		}
	}
	return adminapi.EncodeRecords(all)
}

func (f *Fleet) obey(move *keyspace.Move) keyspace.Stage {
	for _, group := range []int{move.Source, move.Target} {
		if other := f.busy[group]; other != nil {
			f.T.Errorf("[one-move] the move of %v begins during that of %v, so a deed may lack hash slots", move, other)
		}
		f.busy[group] = move
		defer delete(f.busy, group)
	}
	f.mu.Unlock()
	time.Sleep(90 * time.Millisecond)
	f.mu.Lock()
	if f.Owners.IsBehind(move.HashSlots...) {
		f.Owners, f.Orders, f.deeds[move.Target] = f.Owners.With(move.HashSlots...), append(f.Orders, *move), move.Deed
	}
	if f.Stuck {
		return keyspace.Frozen
	}
	return keyspace.Dropped
}

var Homes = []string{"db0:7000", "db1:7000", "db2:7000", "db3:7000", "db4:7000"}

// Healthy returns the answers of a group led by slot 0.
func Healthy() (answers []admin.Answer) {
	r := &roster.Roster{Era: 1, Records: witness.List{{ID: witness.ID{1}}}}
	for slot, addr := range Homes {
		s := &adminapi.Status{PID: 100 + slot}
		s.Slot, s.Era, s.Applied, s.Roster, s.State, s.Role = slot, 1, 10, r, voter.Serving, voter.Follower
		s.Self = roster.Process{Slot: slot, Addr: addr, Boot: roster.BootKey{1, byte(slot)}}
		s.Credentials.Expires = time.Now().AddDate(1, 0, 0)
		r.Seats[slot].Voter = roster.Occupant{Process: s.Self, Generation: 1}
		answers = append(answers, admin.Answer{Addr: addr, Status: s})
	}
	answers[0].Status.Role = voter.Leader
	return answers
}

func Fail(a *admin.Answer, err error) {
	a.Status, a.Err = nil, &admin.UnreachableError{Addr: a.Addr, Err: err}
}
