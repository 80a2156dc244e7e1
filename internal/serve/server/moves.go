package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The source waits for the drop before it answers an order, so that the operator's command need not poll.
const dropWait, dropPoll = time.Second, 2 * time.Millisecond

// move takes an operator's order to move hash slots. See adminapi.MovePath.
func (s *server) move(w http.ResponseWriter, r *http.Request) {
	m := new(keyspace.Move)
	if !s.readOrder(w, r, m) {
		return
	}
	if m.Check() != nil {
		http.Error(w, "that is not a move: use `muster resize`", http.StatusBadRequest)
		return
	}
	group, kind := m.Target, session.Arrival
	if m.Source == s.cfg.Group {
		group, kind = m.Source, session.Freeze
	}
	if !s.acceptMove(w, m, group) {
		return
	}
	if kind == session.Freeze && s.mustOutwaitReplies(r.Context(), m) {
		writeJSON(w, adminapi.MoveProgress{Stage: keyspace.Draining, Reason: "the group was upgraded a moment ago, " +
			"and still remembers replies that cannot be moved: this passes within the window for IDs"})
		return
	}
	receipt, ok := s.performMoveOp(w, r, m, session.MoveOp(kind, m))
	if !ok {
		return
	}
	progress := adminapi.MoveProgress{Stage: receipt.Stage}
	switch receipt.Stage {
	case keyspace.Frozen:
		progress = s.awaitDrop(r.Context(), m)
	case keyspace.Draining:
		progress.Reason = "these are the group's last hash slots, and it has expiry events that are not acknowledged: " +
			"let its consumers catch up, or send EXPIRED.UNSUBSCRIBE for any that are gone"
	case keyspace.Conflicting:
		progress.Reason = "the group's owners and epochs contradict the order"
	}
	writeJSON(w, progress)
}

// mustOutwaitReplies reports whether a move that is not frozen yet would have a needlessly large parcel.
func (s *server) mustOutwaitReplies(ctx context.Context, m *keyspace.Move) bool {
	wait, _ := ask(ctx, s, commandTimeout, func(answer func(bool, error)) {
		store, o := s.voter.LeaderSessions(), s.voter.Sessions().Ownership()
		answer(store != nil && store.RepliesLackHashSlots() && (o == nil || o.Serves(m.HashSlots[0].First)), nil)
	})
	return wait
}

// acceptMove checks that an operator ordered a move, and that this is the given group of it.
func (s *server) acceptMove(w http.ResponseWriter, m *keyspace.Move, group int) bool {
	switch {
	case !m.SignedBy(s.credentials.OperatorsNow()):
		http.Error(w, orders.ErrUnauthorized.Error(), http.StatusForbidden)
	case m.Fleet != s.cfg.Fleet.Name || group != s.cfg.Group:
		http.Error(w, fmt.Sprintf("the move is of %v in fleet %s, and this is group %d of fleet %s", m, m.Fleet, s.cfg.Group, s.cfg.Fleet.Name),
			http.StatusBadRequest)
	default:
		return true
	}
	return false
}

// performMoveOp has the group perform an op. If it does not, the reply says why.
func (s *server) performMoveOp(w http.ResponseWriter, r *http.Request, m *keyspace.Move, op *session.Op) (_ courier.Receipt, ok bool) {
	type outcome struct {
		receipt courier.Receipt
		refusal *voter.Refusal
	}
	var answer func(outcome, error)
	request := courier.Request(op, func(receipt courier.Receipt, refusal *voter.Refusal) {
		receipt.Unmarked = m != nil && receipt.Stage == keyspace.Installed && !s.voter.HasMarked(m)
		answer(outcome{receipt, refusal}, nil)
	})
	got, err := ask(r.Context(), s, commandTimeout, func(a func(outcome, error)) {
		answer = a
		s.voter.Submit(s.loop.Now(), request)
	})
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case got.refusal == nil:
		return got.receipt, true
	case got.refusal.Kind == voter.Moved:
		w.Header().Set(adminapi.LeaderHeader, got.refusal.Leader)
		http.Error(w, "this voter does not lead: ask "+got.refusal.Leader, http.StatusMisdirectedRequest)
	default:
		http.Error(w, got.refusal.Reason, http.StatusServiceUnavailable)
	}
	return courier.Receipt{}, false
}

// awaitDrop follows a move that this group has frozen.
func (s *server) awaitDrop(ctx context.Context, m *keyspace.Move) adminapi.MoveProgress {
	for deadline := time.Now().Add(dropWait); ; time.Sleep(dropPoll) {
		progress, err := ask(ctx, s, dropWait, func(answer func(adminapi.MoveProgress, error)) {
			progress := adminapi.MoveProgress{Stage: keyspace.Frozen}
			_, progress.Reason = s.courier.Progress(m)
			if o := s.voter.Sessions().Ownership(); o != nil && o.HasDropped(m) {
				progress = adminapi.MoveProgress{Stage: keyspace.Dropped}
			}
			answer(progress, nil)
		})
		if err != nil {
			return adminapi.MoveProgress{Stage: keyspace.Frozen, Reason: err.Error()}
		}
		if progress.Stage == keyspace.Dropped || time.Now().After(deadline) {
			return progress
		}
	}
}

// parcel takes a batch of pieces from the leader of a move's source.
func (s *server) parcel(w http.ResponseWriter, r *http.Request) {
	source, err := courier.ParseSender(r.Header.Get(adminapi.SenderHeader), s.cfg.Group, s.groupKey)
	if err != nil {
		http.Error(w, "the parcel is refused: "+err.Error(), http.StatusForbidden)
		return
	}
	if !s.arrivals.begin(source) {
		http.Error(w, "this voter is busy with other parcels from that group", http.StatusServiceUnavailable)
		return
	}
	defer s.arrivals.end(source)
	wire, ok := readBody(w, r, courier.MaxBatchBytes)
	if !ok {
		return
	}
	var op *session.Op
	batch, err := courier.ParseBatch(wire, s.groupKey)
	if err == nil {
		op, err = batch.Op()
	}
	switch {
	case errors.Is(err, courier.ErrUnsigned):
		http.Error(w, "the parcel is refused: "+err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(w, "the parcel is refused: "+err.Error(), http.StatusBadRequest)
	case s.acceptMove(w, &batch.Move, batch.Move.Target):
		if receipt, ok := s.performMoveOp(w, r, &batch.Move, op); ok {
			w.Write(receipt.Encode(&batch.Move, s.credentials.GroupKey()))
		}
	}
}

// arrivals counts, by source, the batches that this process holds. So one group's key can
// neither fill its memory nor keep another group's parcel out.
type arrivals struct {
	mu       sync.Mutex
	bySource map[int]int
}

// maxArrivals leaves room beside the connections of a source's last leaders, which may linger.
const maxArrivals = 3

func (a *arrivals) begin(source int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.bySource[source] == maxArrivals {
		return false
	}
	if a.bySource == nil {
		a.bySource = map[int]int{}
	}
	a.bySource[source]++
	return true
}

func (a *arrivals) end(source int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bySource[source]--
}

// groupKey is a courier.Keys.
func (s *server) groupKey(group int) ed25519.PublicKey {
	if keys := s.credentials.Layout().GroupKeys; group < len(keys) {
		return keys[group]
	}
	return nil
}
