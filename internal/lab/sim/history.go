package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/store/session"
)

// A Call is one operation as its client saw it, from the first attempt to the
// first answer.
type Call struct {
	Op session.Op
	// Answered is false for a write that may or may not have taken effect. Whatever reply it had is then ignored.
	Answered bool
	Status   session.Status
	Value    string
	Owner    string
	Version  uint64
	Fence    uint64
	TTL      time.Duration

	began, ended time.Duration
	origin
	// toldFence and toldVersion are from an answer that a plan has given up. Its client may still quote them. The
	// attempt that has survived may be an earlier one, whose stamp nobody was told.
	toldFence, toldVersion uint64
}

func (c *Call) String() string {
	asked := fmt.Sprintf("%v..%v kind %d %s value %q fence %d if %d owner %q ttl %v id %s", c.began, c.ended,
		c.Op.Kind, c.Op.Key, c.Op.Value, c.Op.Fence, c.Op.IfVersion, c.Op.IfOwner, c.Op.TTL, c.Op.ID)
	if c.isGlimpse() {
		return fmt.Sprintf("%s -> given up: owner %q value %q version %d fence %d", asked, c.Owner, c.Value, c.toldVersion, c.toldFence)
	}
	if !c.Answered {
		return asked + " -> no answer"
	}
	return fmt.Sprintf("%s -> status %d value %q version %d fence %d ttl %v", asked, c.Status, c.Value, c.Version, c.Fence, c.TTL)
}

// model is one session as the interface describes it. It shares no code with
// package session, and knows nothing of log time: a session may vanish at any
// true time after its deadline, and never before.
type model struct {
	exists       bool
	value, owner string
	// version and fence are zero after a write that nobody saw the answer to.
	version, fence uint64
	// highest is the greatest version that the key has had.
	highest  uint64
	deadline time.Duration // zero: none
}

// step reports whether c could have happened next, and what would follow.
func (m model) step(c *Call) (bool, model) {
	if c.isGlimpse() {
		return m.glimpse(c)
	}
	creates := c.Op.Kind == session.Create
	gone := creates && c.Status == session.OK || c.Status == session.NotFound
	if gone && m.deadline != 0 && c.ended >= m.deadline {
		m = model{highest: m.highest}
	}
	switch status := m.condition(&c.Op); {
	case c.Answered && c.Status != status:
		return false, m
	case status != session.OK:
		return true, m
	case c.Op.Kind == session.Get:
		return m.read(c)
	}
	return m.write(c)
}

func (m model) condition(op *session.Op) session.Status {
	switch {
	case op.Kind == session.Create && m.exists:
		return session.Exists
	case op.Kind == session.Create:
		return session.OK
	case !m.exists:
		return session.NotFound
	case op.Kind == session.Get:
		return session.OK
	case op.Fence != m.fence, len(op.IfOwner) > 0 && string(op.IfOwner) != m.owner:
		return session.Fenced
	case op.IfVersion != 0 && op.IfVersion != m.version:
		return session.Conflict
	}
	return session.OK
}

func (m model) read(c *Call) (bool, model) {
	if m.version == 0 && c.Version > m.highest {
		m.version, m.highest = c.Version, c.Version
	}
	if m.fence == 0 {
		m.fence = c.Fence
	}
	timely := m.deadline == 0 && c.TTL == session.Forever || m.deadline != 0 && c.TTL >= 0 && c.ended+c.TTL >= m.deadline
	return timely && c.Value == m.value && c.Owner == m.owner && c.Version == m.version && c.Fence == m.fence, m
}

// isGlimpse reports whether c is what remains of a read whose answer a plan has given up. It need not be explained.
// But its client may quote what it saw, which may be the stamp of a write that has survived and was never answered.
func (c *Call) isGlimpse() bool { return c.Op.Kind == session.Get && !c.Answered }

// glimpse gives the session a stamp that nobody else was told. Owners and values are unique, so they name the write.
func (m model) glimpse(c *Call) (bool, model) {
	switch {
	case !m.exists || c.Owner != m.owner:
		return false, m
	case c.Version == 0 && m.fence == 0 && c.Fence > m.highest:
		m.fence = c.Fence
	case c.Version > m.highest && m.version == 0 && c.Fence == m.fence && c.Value == m.value:
		m.version, m.highest = c.Version, c.Version
	}
	return true, m
}

func (m model) write(c *Call) (bool, model) {
	kind := c.Op.Kind
	newOwner := kind == session.Create || kind == session.Handover
	if (c.Answered || c.Version != 0) && (c.Version <= m.highest || newOwner && c.Fence <= m.fence || !newOwner && c.Fence != m.fence) {
		return false, m
	}
	m.exists, m.version, m.highest = true, c.Version, max(m.highest, c.Version)
	if newOwner {
		m.owner, m.fence = string(c.Op.Owner), c.Fence
	}
	if kind == session.Create || kind == session.Update {
		m.value = string(c.Op.Value)
	}
	if c.Op.TTL > 0 {
		m.deadline = c.began + c.Op.TTL
	}
	if kind == session.Delete {
		m = model{highest: m.highest}
	}
	return true, m
}

// linearizable reports whether some order of the calls on one key, each taking
// effect once between its start and its end, explains all their answers.
func linearizable(calls []*Call) bool {
	for _, c := range calls {
		if !c.Answered {
			*c = Call{
				Op: c.Op, Owner: c.Owner, Value: c.Value, Fence: c.toldFence, Version: c.toldVersion, toldFence: c.toldFence, toldVersion: c.toldVersion,
				began: c.began, ended: math.MaxInt64, // last of all is as good as never
			}
		}
	}
	byStart := func(a, b *Call) int { return cmp.Compare(a.began, b.began) }
	return model{}.explains(nil, slices.SortedStableFunc(slices.Values(calls), byStart), map[deadEnd]bool{})
}

// A deadEnd is a state from which no order explains the calls that remain. Many orders of writes lead to the same one.
type deadEnd struct {
	model
	open  string // the calls' addresses
	later int
}

func newDeadEnd(m model, open, later []*Call) deadEnd {
	var addresses []byte
	for _, c := range open {
		addresses = fmt.Appendf(addresses, "%p", c)
	}
	return deadEnd{m, string(addresses), len(later)}
}

// hasPassed reports whether no later state can explain an answer, since the key's versions only rise.
// Without this, the search would try every subset of the writes that are open beside it.
func (m model) hasPassed(c *Call) bool {
	return c.Answered && c.Status == session.OK && c.Version < m.highest
}

// explains searches for an order of the calls that are open, and then of the
// later ones. An answer that fits now and changes nothing need never be tried
// elsewhere. That is the reason not to use Porcupine, which tries every subset of
// the dozens of reads that a paused leader answers together.
func (m model) explains(open, later []*Call, tried map[deadEnd]bool) bool {
	for len(later) > 0 && !slices.ContainsFunc(open, func(c *Call) bool { return c.ended < later[0].began }) {
		open, later = append(slices.Clip(open), later[0]), later[1:]
	}
	if slices.ContainsFunc(open, m.hasPassed) {
		return false
	}
	without := func(i int) []*Call { return slices.Concat(open[:i], open[i+1:]) }
	for i, c := range open {
		if ok, next := m.step(c); ok && next == m && c.Answered {
			return m.explains(without(i), later, tried)
		}
	}
	if !slices.ContainsFunc(open, func(c *Call) bool { return c.Answered }) {
		return true // none is later, and the rest may never have taken effect
	}
	here := newDeadEnd(m, open, later)
	if tried[here] {
		return false
	}
	for _, answered := range []bool{true, false} { // most calls that got no answer had no effect
		for i, c := range open {
			if ok, next := m.step(c); c.Answered == answered && ok && next != m && next.explains(without(i), later, tried) {
				return true
			}
			if !answered && (c.toldFence != 0 || c.toldVersion != 0) {
				untold := *c
				untold.Fence, untold.Version = 0, 0
				if ok, next := m.step(&untold); ok && next != m && next.explains(without(i), later, tried) {
					return true
				}
			}
		}
	}
	tried[here] = true
	return false
}

func describe(calls []*Call) string {
	var b strings.Builder
	for _, c := range calls {
		fmt.Fprintf(&b, "\n  %v", c)
	}
	return b.String()
}
