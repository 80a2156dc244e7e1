package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The source waits for the drop before it answers an order, so that the operator's command need not poll.
const dropWait, dropPoll = time.Second, 2 * time.Millisecond

// move takes an operator's order to move hash slots. See adminapi.MovePath.
func (s *server) move(w http.ResponseWriter, r *http.Request) (any, error) {
	m := new(keyspace.Move)
	if err := s.readOrder(r, m); err != nil {
		return nil, err
	}
	if m.Check() != nil {
		return nil, refusal{http.StatusBadRequest, "that is not a move: use `muster resize`"}
	}
	group, kind := m.Target, session.Arrival
	if m.Source == s.cfg.Group {
		group, kind = m.Source, session.Freeze
	}
	if err := s.acceptMove(m, group); err != nil {
		return nil, err
	}
	s.auditOrder(r, s.signer(m.SignedBy), fmt.Sprint("move ", m))
	if kind == session.Freeze && m.Target >= s.credentials.RereadLayout().Groups && s.isYetToFreeze(r.Context(), m) {
		return nil, refusal{http.StatusConflict, fmt.Sprintf("group %d is not in service in this voter's fleet.toml, "+
			"so nobody would serve the hash slots: run `muster pull`, and this command again", m.Target)}
	}
	if err := s.checkRecords(r.Context()); err != nil && kind == session.Freeze && s.isYetToFreeze(r.Context(), m) {
		return adminapi.MoveProgress{Stage: keyspace.Draining, Reason: err.Error()}, nil
	}
	if kind == session.Freeze && s.mustOutwaitReplies(r.Context(), m) {
		return adminapi.MoveProgress{Stage: keyspace.Draining, Reason: "the group was upgraded a moment ago, " +
			"and still remembers replies that cannot be moved: this passes within the window for IDs"}, nil
	}
	receipt, err := s.performMoveOp(w, r, session.MoveOp(kind, m))
	if err != nil {
		return nil, err
	}
	progress := adminapi.MoveProgress{Stage: receipt.Stage}
	switch receipt.Stage {
	case keyspace.Frozen:
		progress = s.awaitDrop(r.Context(), m)
	case keyspace.Draining:
		progress.Reason = "these are the group's last hash slots, and it has expiry events that are not acknowledged: " +
			"let its consumers catch up, or send EXPIRED.UNSUBSCRIBE for any that are gone" + s.nameLaggards(r.Context())
	case keyspace.Conflicting:
		progress.Reason = "the group's owners and epochs contradict the order"
	}
	return progress, nil
}

// nameLaggards lists some consumers of expiries that are behind, since it takes a name to unsubscribe one.
func (s *server) nameLaggards(ctx context.Context) string {
	const most = 8
	names, _ := ask(ctx, s, commandTimeout, func(answer func([][]byte, error)) {
		store := s.voter.Sessions()
		answer(slices.DeleteFunc(store.Consumers(0), func(name []byte) bool {
			cursor, end, _ := store.Unacknowledged(name, 0)
			return cursor >= end
		}), nil)
	})
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf(" (behind: %q)", names[:min(len(names), most)])
}

func (s *server) checkRecords(ctx context.Context) error {
	_, err := ask(ctx, s, commandTimeout, func(answer func(bool, error)) { answer(false, s.voter.CheckRecords()) })
	return err
}

// isYetToFreeze reports false only if this voter knows that its group has given up a move's hash slots.
func (s *server) isYetToFreeze(ctx context.Context, m *keyspace.Move) bool {
	frozen, _ := ask(ctx, s, commandTimeout, func(answer func(bool, error)) {
		o := s.voter.Sessions().Ownership()
		answer(o != nil && !o.Map.IsBehind(m.HashSlots...), nil)
	})
	return !frozen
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
func (s *server) acceptMove(m *keyspace.Move, group int) error {
	switch {
	case !m.SignedBy(s.credentials.OperatorsNow()):
		return refusal{http.StatusForbidden, orders.ErrUnauthorized.Error()}
	case m.Fleet != s.cfg.Fleet.Name || group != s.cfg.Group:
		return refusal{http.StatusBadRequest, fmt.Sprintf("the move is of %v in fleet %s, and this is group %d of fleet %s",
			m, m.Fleet, s.cfg.Group, s.cfg.Fleet.Name)}
	}
	return nil
}

// performMoveOp has the group perform an op. If this voter does not lead, it names the leader in a header.
func (s *server) performMoveOp(w http.ResponseWriter, r *http.Request, op *session.Op) (courier.Receipt, error) {
	return s.performChosenOp(w, r, 0, func() *session.Op { return op })
}

// performChosenOp is performMoveOp for an op that is chosen in the voter's turn in which it is submitted. It raises the group to a feature level.
func (s *server) performChosenOp(w http.ResponseWriter, r *http.Request, level int, choose func() *session.Op) (courier.Receipt, error) {
	receipt, err := ask(r.Context(), s, commandTimeout, func(answer func(courier.Receipt, error)) {
		op := choose()
		request := courier.Request(op, func(receipt courier.Receipt, refused *voter.Refusal) { answer(receipt.From(s.voter), errorOf(refused)) })
		request.ForRestore = request.ForRestore || op.Kind == session.RaiseHorizon
		request.NeedLevel(level)
		if op.Kind == session.DateIDs { // which finishes an upgrade
			request.NeedLevel(session.NewestLevel)
		}
		s.voter.Submit(s.loop.Now(), request)
	})
	if leader, moved := errors.AsType[leaderIsAt](err); moved {
		w.Header().Set(adminapi.LeaderHeader, string(leader))
		err = refusal{http.StatusMisdirectedRequest, "this voter does not lead: ask " + string(leader)}
	}
	return receipt, err
}

// leaderIsAt is the error of a request that this voter has redirected.
type leaderIsAt string

func (addr leaderIsAt) Error() string { return "the leader is at " + string(addr) }

// errorOf returns nil unless the voter has refused a request.
func errorOf(refused *voter.Refusal) error {
	switch {
	case refused == nil:
		return nil
	case refused.Kind == voter.Moved:
		return leaderIsAt(refused.Leader)
	}
	return errors.New(refused.Reason)
}

// awaitDrop follows a move that this group has frozen, perhaps under a key that has since been replaced.
func (s *server) awaitDrop(ctx context.Context, m *keyspace.Move) adminapi.MoveProgress {
	for deadline := time.Now().Add(dropWait); ; time.Sleep(dropPoll) {
		progress, err := ask(ctx, s, dropWait, func(answer func(adminapi.MoveProgress, error)) {
			progress := adminapi.MoveProgress{Stage: keyspace.Frozen}
			s.courier.Renew(m)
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
func (s *server) parcel(w http.ResponseWriter, r *http.Request) (any, error) {
	source, err := courier.ParseSender(r.Header.Get(adminapi.SenderHeader), s.cfg.Group, s.groupKey)
	if err != nil {
		return nil, refusal{http.StatusForbidden, "the parcel is refused: " + err.Error()}
	}
	if !s.arrivals.begin(source) {
		return nil, refusal{http.StatusServiceUnavailable, "this voter is busy with other parcels from that group"}
	}
	defer s.arrivals.end(source)
	wire, err := readBody(r, courier.MaxBatchBytes)
	if err != nil {
		return nil, err
	}
	var op *session.Op
	batch, err := courier.ParseBatch(wire, s.groupKey)
	if err == nil {
		op, err = batch.Op()
	}
	switch {
	case errors.Is(err, courier.ErrUnsigned):
		return nil, refusal{http.StatusForbidden, "the parcel is refused: " + err.Error()}
	case err != nil:
		return nil, refusal{http.StatusBadRequest, "the parcel is refused: " + err.Error()}
	}
	if source == s.cfg.Group && batch.Move.Source == source {
		return s.relayParcel(r, batch.Move.Target, wire)
	}
	if err := s.acceptMove(&batch.Move, batch.Move.Target); err != nil {
		return nil, err
	}
	if err := s.checkSender(r, batch.Move.Source, wire); err != nil {
		return nil, err
	}
	receipt, err := s.performChosenOp(w, r, batch.Level, func() *session.Op { return batch.Admit(op, s.voter) })
	return receipt.Encode(&batch.Move, s.credentials.GroupKey()), err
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
