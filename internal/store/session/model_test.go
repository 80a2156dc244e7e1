package session

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// model is the store as docs/reference/commands.md describes it, with nothing clever:
// maps of strings, and expiry by looking at every session.
type model struct {
	now      time.Duration
	counter  uint64
	sessions map[string]modelSession
	replies  map[[2]string]modelReply
	watches  []modelWatch

	reservations map[string]modelReservation
}

type modelSession struct {
	value, owner   string
	tags           map[string]string
	version, fence uint64
	deadline       time.Duration
	// The value of a hash or a list is as showValue gives it.
	typ  Type
	hash map[string]string
	list []string
	pool modelPool
}

type modelReply struct {
	arguments string
	outcome   outcome
	at        time.Duration
}

// outcome is a Result that can be kept and compared.
type outcome struct {
	Status             Status
	Version, Fence     uint64
	N                  int64
	Value, Owner, Tags string
	Parts, Elements    string
	TTL                time.Duration
}

func outcomeOf(kind Kind, res *Result) outcome {
	o := outcome{Status: res.Status, N: res.N, Elements: showElements(res.Elements)}
	if kind <= Delete || kind == Get {
		o.Version, o.Fence = res.Version, res.Fence
	}
	if (kind == TakeFromPool || kind == Reserve) && res.Status == OK {
		o.Version, o.Value = res.Version, string(res.Key)
	}
	for _, written := range res.Page {
		o.Parts += fmt.Sprintln(written.Version, written.Fence)
	}
	if kind == Get && res.Status == OK {
		tags := map[string]string{}
		for l := range res.Labels.All() {
			tags[string(l.Name)] += string(l.Value)
		}
		o.Value, o.Owner, o.Tags, o.TTL = showValue(res.Type, res.Value), string(res.Owner), fmt.Sprint(tags), res.TTL
	}
	return o
}

func (m *model) advance(by time.Duration) {
	defer m.noticeChanges()()
	m.now += by
	m.endQuarantines()
	maps.DeleteFunc(m.sessions, func(_ string, s modelSession) bool { return s.deadline != 0 && s.deadline <= m.now })
	maps.DeleteFunc(m.replies, func(_ [2]string, r modelReply) bool {
		return m.now >= (r.at + ReplyWindow + time.Second).Truncate(time.Second)
	})
}

func (m *model) do(op Op) outcome {
	defer m.noticeChanges()()
	if len(op.ID) == 0 {
		return m.perform(op)
	}
	id := [2]string{string(op.Key), string(op.ID)}
	if _, repeated := m.replies[id]; !repeated {
		first := m.perform(op)
		kept := first
		kept.Elements = ""
		m.replies[id] = modelReply{fmt.Sprint(op), kept, m.now}
		return first
	}
	if m.replies[id].arguments != fmt.Sprint(op) {
		return outcome{Status: ReusedID}
	}
	if op.Kind == TakeFromPool && !m.keepsTake(op, m.replies[id].outcome) {
		return outcome{Status: NotKept}
	}
	return m.replies[id].outcome
}

func (m *model) perform(op Op) outcome {
	s, found := m.sessions[string(op.Key)]
	fenced := Update <= op.Kind && op.Kind <= Delete
	switch {
	case op.Kind == Count:
		return outcome{N: int64(len(m.sessions))}
	case op.Kind == Reserve || op.Kind == Release:
		return m.onAlias(op)
	case op.Kind == CreatePool || op.Kind == TakeFromPool || op.Kind == ReadPool:
		return m.onPool(op, s, found)
	case op.Kind == Edit || op.Kind == Inspect:
		return m.applyVerb(op, s, found)
	case s.typ != String && (fenced || op.Kind == Increment || op.Flags&OfType != 0):
		return outcome{Status: WrongType}
	case op.Kind == Remove:
		return m.remove(op.Keys)
	case op.Kind == Atomic:
		return m.atomic(op)
	case op.Kind == SetMany:
		return m.setMany(op.Keys)
	case op.Kind == Get && found:
		ttl := Forever
		if s.deadline != 0 {
			ttl = s.deadline - m.now
		}
		return outcome{Version: s.version, Fence: s.fence, Value: s.value, Owner: s.owner, Tags: fmt.Sprint(s.tags), TTL: ttl}
	case op.Kind >= Set && s.owner != "", fenced && found && (op.Fence != s.fence || len(op.IfOwner) > 0 && string(op.IfOwner) != s.owner):
		return outcome{Status: Fenced}
	case found && (op.Kind == Create || op.Flags&IfAbsent != 0):
		return outcome{Status: Exists}
	case !found && (op.Kind == Get || fenced || op.Flags&IfPresent != 0):
		return outcome{Status: NotFound}
	case op.IfVersion != 0 && op.IfVersion != s.version:
		return outcome{Status: Conflict}
	case op.Kind == Delete:
		delete(m.sessions, string(op.Key))
		m.counter++
		return outcome{Version: m.counter, Fence: s.fence}
	case op.Kind == SetExpired:
		m.breakWatches(string(op.Key))
		delete(m.sessions, string(op.Key))
		return outcome{}
	case op.Kind == ExpireIf:
		old := cmp.Or(s.deadline, math.MaxInt64)
		for flag, holds := range map[Flags]bool{
			IfPersistent: s.deadline == 0, IfVolatile: s.deadline != 0, IfLater: m.now+op.TTL > old, IfSooner: m.now+op.TTL < old,
		} {
			if op.Flags&flag != 0 && !holds {
				return outcome{}
			}
		}
		return m.perform(Op{Kind: Expire, Key: op.Key, TTL: op.TTL})
	case op.Kind == Expire && (!found || op.TTL == Forever && s.deadline == 0):
		return outcome{}
	case op.Kind == Expire && op.TTL == 0:
		return m.remove([][]byte{op.Key})
	}
	return m.store(op, s, found)
}

func (m *model) store(op Op, s modelSession, found bool) (o outcome) {
	switch op.Kind {
	case Increment:
		n, ok := new(big.Int).SetString(s.value, 10)
		if !found {
			n = new(big.Int)
		} else if !ok || n.String() != s.value {
			return outcome{Status: NotInteger}
		}
		if !n.Add(n, big.NewInt(op.Delta)).IsInt64() {
			return outcome{Status: NotInteger}
		}
		s.value, o.N = n.String(), n.Int64()
	case Expire:
		o.N = 1
	case Create, Update, Set:
		s.typ, s.value, s.hash, s.list = String, string(op.Value), nil, nil
	case Handover:
		if op.Flags&WithValue != 0 {
			s.value = string(op.Value)
		}
	}
	m.counter++
	s.version = m.counter
	if !found || op.Kind == Handover {
		s.owner, s.fence = string(op.Owner), m.counter
	}
	if op.TTL == Forever {
		s.deadline = 0
	} else if op.TTL > 0 {
		s.deadline = m.now + op.TTL
	}
	if s.tags == nil {
		s.tags = map[string]string{}
	}
	for l := range op.Labels.All() {
		if s.tags[string(l.Name)] = string(l.Value); l.Kind == Untag {
			delete(s.tags, string(l.Name))
		}
	}
	m.sessions[string(op.Key)] = s
	if op.Kind <= Delete {
		o.Version, o.Fence = s.version, s.fence
	}
	return o
}

func (m *model) remove(keys [][]byte) (o outcome) {
	if slices.ContainsFunc(keys, func(key []byte) bool { return m.sessions[string(key)].owner != "" }) {
		return outcome{Status: Fenced}
	}
	for _, key := range keys {
		if _, found := m.sessions[string(key)]; found {
			delete(m.sessions, string(key))
			o.N++
		}
	}
	return o
}

func (m *model) setMany(pairs [][]byte) outcome {
	for pair := range slices.Chunk(pairs, 2) {
		if m.sessions[string(pair[0])].owner != "" {
			return outcome{Status: Fenced}
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		m.perform(Op{Kind: Set, Key: pair[0], Value: pair[1], TTL: Forever})
	}
	return outcome{}
}

// draw makes an op that as often as not meets its conditions.
func (m *model) draw(t *rapid.T) Op {
	if rapid.IntRange(0, 7).Draw(t, "atomic") == 7 {
		return m.drawAtomic(t)
	}
	if rapid.IntRange(0, 3).Draw(t, "pool") == 3 {
		return m.drawOnPool(t)
	}
	if rapid.IntRange(0, 2).Draw(t, "collection") == 2 {
		return m.drawOf(t, Edit, Edit, Inspect)
	}
	return m.drawOf(t, Create, Update, Handover, Touch, Delete, Set, Remove, Increment, Expire, SetMany, SetExpired, ExpireIf, Get, Count)
}

func (m *model) drawOf(t *rapid.T, kinds ...Kind) Op {
	pick := func(what string, from ...string) []byte { return []byte(rapid.SampledFrom(from).Draw(t, what)) }
	key := func() []byte { return pick("key", "", "a", "b", "c", "d", "e") }
	value := func() []byte {
		return pick("value", "", "7", "07", "9223372036854775807", "a value long enough to be in another size class")
	}
	ttl := func() time.Duration {
		return rapid.SampledFrom([]time.Duration{0, Forever, time.Millisecond, time.Second, time.Minute}).Draw(t, "ttl")
	}
	op := Op{Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Key: key()}
	s := m.sessions[string(op.Key)]

	if op.Kind <= Delete {
		op.ID, op.Owner, op.Value, op.TTL = pick("id", "", "", "x", "y", "z"), pick("owner", "smf1", "smf2"), value(), ttl()
		op.Flags = rapid.SampledFrom([]Flags{0, WithValue}).Draw(t, "flags")
		for range rapid.IntRange(0, 3).Draw(t, "labels") {
			kind := rapid.SampledFrom([]LabelKind{Tag, Untag}).Draw(t, "label")
			op.Labels = op.Labels.Append(Label{Kind: kind, Name: pick("name", "dnn", "upf"), Value: pick("tag", "1", "2")})
		}
	}
	switch op.Kind {
	case Update, Handover, Touch, Delete:
		op.Fence = rapid.SampledFrom([]uint64{s.fence, s.fence, s.fence + 1}).Draw(t, "fence")
		op.IfOwner = pick("if owner", "", "", "smf1", "smf2")
		op.IfVersion = rapid.SampledFrom([]uint64{0, s.version, s.version + 1}).Draw(t, "version")
		if op.Kind == Touch {
			op.Flags = 0
		}
	case SetMany:
		op.Keys = [][]byte{op.Key, value(), key(), value()}
	case ExpireIf:
		op.TTL = max(0, ttl())
		op.Flags = rapid.SampledFrom([]Flags{IfPersistent, IfVolatile, IfLater, IfSooner, IfVolatile | IfSooner}).Draw(t, "flags")
	case Set, SetExpired:
		op.Value, op.TTL = value(), ttl()
		op.Flags = rapid.SampledFrom([]Flags{0, IfAbsent, IfPresent, OfType}).Draw(t, "flags")
	case Remove:
		op.Keys = [][]byte{op.Key, key()}
	case Edit, Inspect:
		m.drawVerb(t, &op)
	case Increment:
		op.Delta = rapid.Int64().Draw(t, "delta")
	case Expire:
		op.TTL = ttl()
	}
	if op.Kind > Delete && op.Kind.Writes() {
		op.ID = pick("id", "", "", "x", "y", "z")
	}
	return op
}

// A leader runs batches, a follower applies their writes and is now and then
// replaced by its own snapshot. The leader must answer as the model does, the
// two must hold the same bytes, and an open view must not notice any of it.
func TestStoreAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{sessions: map[string]modelSession{}, replies: map[[2]string]modelReply{}}
		leader, follower := New(), New()
		views := map[*View][]byte{}
		var history []Op

		// A batch may be a transaction, whose writes all depend on a guard.
		runBatch := func(t *rapid.T, guarded bool) {
			var batch Batch
			var ops []Op
			var want []outcome
			passes := true
			if guarded {
				ops, want = []Op{{}}, []outcome{{}}
				if ops[0], passes = m.drawGuard(t); !passes {
					want[0].Status = Conflict
				}
			}
			for range rapid.IntRange(1, 12).Draw(t, "ops") {
				op := m.draw(t)
				if len(history) > 0 && rapid.IntRange(0, 4).Draw(t, "repeat") == 0 {
					op = rapid.SampledFrom(history).Draw(t, "earlier")
				}
				if guarded && op.Kind.Writes() {
					ops[0].Limit++
				}
				result := outcome{Status: Skipped}
				if passes || !op.Kind.Writes() {
					result = m.do(op)
				}
				ops, want, history = append(ops, op), append(want, result), append(history, op)
			}
			for i := range ops {
				batch.Add(&ops[i])
			}
			leader.Run(&batch, func(res *Result) {
				if got := outcomeOf(ops[0].Kind, res); got != want[0] {
					t.Fatalf("%+v\n got %+v\nwant %+v", ops[0], got, want[0])
				}
				ops, want = ops[1:], want[1:]
			})
			follower.Apply(batch.Writes())
		}

		t.Repeat(map[string]func(*rapid.T){
			"batch":       func(t *rapid.T) { runBatch(t, false) },
			"transaction": func(t *rapid.T) { runBatch(t, true) },
			"watch": func(t *rapid.T) {
				op := m.drawOf(t, Get)
				op.Kind = Watch
				if m.sessions[string(op.Key)].typ == Pool {
					if status := do(leader, op).Status; status != WrongType {
						t.Fatalf("a Watch of a pool got %v", status)
					}
					do(follower, op)
					return
				}
				m.watch(string(op.Key))
				m.watches[len(m.watches)-1].version = do(leader, op).Version
				do(follower, op)
			},
			"advance": func(t *rapid.T) {
				m.advance(rapid.SampledFrom([]time.Duration{time.Millisecond, time.Second, time.Minute, ReplyWindow}).Draw(t, "by"))
				leader.Advance(m.now)
				follower.Advance(m.now)
			},
			"reload": func(t *rapid.T) { follower = reload(t, follower) },
			"view":   func(*rapid.T) { views[leader.View()] = snapshot(leader) },
			"": func(t *rapid.T) {
				if !slices.Equal(snapshot(leader), snapshot(follower)) || leader.Bytes() != follower.Bytes() {
					t.Fatal("the follower differs from the leader")
				}
			},
		})
		for view, want := range views {
			if !slices.Equal(drain(view), want) {
				t.Fatal("a view changed while it was open")
			}
		}
	})
}
