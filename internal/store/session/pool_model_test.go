package session

import (
	"fmt"
	"maps"
	"strconv"
	"time"

	"pgregory.net/rapid"
)

// The model's pools have integers, and find a free one by trying each.

type modelPool struct {
	first, last, next int
	quarantine        time.Duration
}

type modelReservation struct {
	key   string
	token uint64
	until time.Duration // the end of its quarantine, once that has begun
}

func modelAlias(pool string, value int) string { return fmt.Sprintf("%s{%[1]s}@pool:%d", pool, value) }

func (m *model) endQuarantines() {
	maps.DeleteFunc(m.reservations, func(_ string, r modelReservation) bool { return r.until != 0 && r.until <= m.now })
}

func (m *model) reserve(alias, key string) outcome {
	if m.reservations == nil {
		m.reservations = map[string]modelReservation{}
	}
	m.counter++
	m.reservations[alias] = modelReservation{key: key, token: m.counter}
	return outcome{Version: m.counter, Value: alias}
}

func (m *model) onAlias(op Op) outcome {
	alias := string(op.Key)
	r, found := m.reservations[alias]
	switch {
	case op.Kind == Reserve && found && r.key != string(op.Value) && r.until != 0:
		return outcome{Status: Taken}
	case op.Kind == Reserve && found && r.key != string(op.Value):
		return outcome{Status: Exists}
	case op.Kind == Reserve:
		return m.reserve(alias, string(op.Value))
	case !found || r.token != op.IfVersion || r.until != 0:
		return outcome{}
	}
	delete(m.reservations, alias)
	if s := m.sessions[alias[:1]]; s.typ == Pool && s.pool.quarantine > 0 {
		r.until = m.now + s.pool.quarantine
		m.reservations[alias] = r
	}
	return outcome{N: 1}
}

func (m *model) onPool(op Op, s modelSession, found bool) (o outcome) {
	name := string(op.Key)
	if found && s.typ != Pool {
		return outcome{Status: WrongType}
	}
	if op.Kind == CreatePool {
		d := definitionOf(op.Value)
		if !found {
			m.counter++
			m.sessions[name] = modelSession{typ: Pool, version: m.counter, fence: m.counter, pool: modelPool{int(d.first), int(d.last), int(d.first), d.quarantine}}
		} else if s.pool != (modelPool{int(d.first), int(d.last), s.pool.next, d.quarantine}) {
			o.Status = Exists
		}
		return o
	}
	if !found {
		return outcome{Status: NotFound}
	}
	size := s.pool.last - s.pool.first + 1
	for range size {
		value := s.pool.next
		s.pool.next = s.pool.first + (value+1-s.pool.first)%size
		if _, taken := m.reservations[modelAlias(name, value)]; taken {
			continue
		}
		if op.Kind == TakeFromPool {
			m.sessions[name] = s
			return m.reserve(modelAlias(name, value), string(op.Value))
		}
		o.N++
	}
	return o
}

// keepsTake reports whether the first reply to a take can be given again.
func (m *model) keepsTake(op Op, first outcome) bool {
	s := m.sessions[string(op.Key)]
	return first.Version == 0 || s.typ == Pool && s.fence < first.Version
}

func (m *model) drawOnPool(t *rapid.T) Op {
	pick := func(what string, from ...string) []byte { return []byte(rapid.SampledFrom(from).Draw(t, what)) }
	value := func() int { return rapid.IntRange(62, 65).Draw(t, "value") } // of two leaves
	op := Op{Key: pick("pool", "e", "f"), Value: pick("key", "a", "b")}
	op.Kind = rapid.SampledFrom([]Kind{CreatePool, TakeFromPool, TakeFromPool, ReadPool, Release, Release, Reserve}).Draw(t, "kind")
	switch op.Kind {
	case CreatePool:
		one, other := value(), value()
		quarantine := rapid.SampledFrom([]time.Duration{0, time.Second, time.Minute}).Draw(t, "quarantine")
		op.Value, _ = DefinePool([]byte(strconv.Itoa(min(one, other))), []byte(strconv.Itoa(max(one, other))), quarantine)
	case TakeFromPool:
		op.ID = pick("id", "", "", "x", "y", "z")
	case Reserve, Release:
		op.Key = []byte(modelAlias(string(op.Key), value()))
		op.IfVersion = m.reservations[string(op.Key)].token
	}
	return op
}
