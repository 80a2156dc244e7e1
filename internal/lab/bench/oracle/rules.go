package oracle

import (
	"fmt"
	"time"
)

// Fault is a kind of wrong answer.
type Fault string

// The wrong answers that an oracle can recognise.
const (
	Nonsense     Fault = "reply of the wrong kind"
	Damaged      Fault = "damaged or misplaced value"
	NeverWritten Fault = "value never written"
	Stale        Fault = "stale read"
	Misdescribed Fault = "wrong fence, owner or aliases"
	Regressed    Fault = "version or fence out of order"
	Twice        Fault = "one write with two outcomes"
	Vanished     Fault = "session lost"
	Early        Fault = "early expiry"
	Unexplained  Fault = "condition failed for no reason"
	Unfenced     Fault = "write saved though its condition had failed"
)

// Violation is an answer that no correct store could have given.
type Violation struct {
	Fault  Fault
	Detail string
}

func (v *Violation) Error() string { return string(v.Fault) + ": " + v.Detail }

func (o *Oracle) judge(op *Op, a *Answer, now time.Duration) error {
	fault := o.fault(op, a, now)
	if fault == "" {
		return nil
	}
	stamp := StampOf(a.Value)
	if a.AsExpected {
		stamp = op.Expected.stamp
	}
	return &Violation{fault, fmt.Sprintf(
		"%v %x answered %v (version %d, fence %d, value %x); it began after version %d (fence %d, value %x, absent since: %t)",
		op.Kind, op.Stamp, a.Outcome, a.Version, a.Fence, stamp,
		op.before.position.version(), op.before.fence, op.before.stamp, op.before.position.absent())}
}

func (o *Oracle) fault(op *Op, a *Answer, now time.Duration) Fault {
	h := &o.keys[op.Key]
	switch {
	case !a.Outcome.Final():
		return o.givenUp(h, op, a.Outcome)
	case !fits(op.Kind, a.Outcome):
		return Nonsense
	case a.Outcome == Found:
		return o.found(h, op, a, now)
	case a.Outcome == Absent:
		return h.absence(op, now)
	case a.Outcome == Saved:
		return h.saved(op, a.Version, a.Fence, now)
	case op.settled:
		return unless(op.outcome == a.Outcome, Twice)
	}
	h.unsaved(op, a.Outcome)
	refenced := h.openFences > 0 || h.newest.fence > op.before.fence
	switch a.Outcome {
	case Exists:
		return unless(refenced || !op.before.position.absent(), Unexplained)
	case Fenced:
		return unless(refenced, Unexplained)
	default:
		return h.absence(op, now)
	}
}

// fits leaves out Conflict, since no operation here names a version.
func fits(kind Kind, outcome Outcome) bool {
	switch kind {
	case Read:
		return outcome == Found || outcome == Absent
	case Create:
		return outcome == Saved || outcome == Exists
	default:
		return outcome == Saved || outcome == NotFound || outcome == Fenced
	}
}

func (o *Oracle) givenUp(h *history, op *Op, outcome Outcome) Fault {
	switch {
	case op.Kind == Read || op.Repeat:
	case op.Doubtful:
		kept := *op
		o.doubtful[op.Stamp] = &kept
	case op.settled:
		return Twice // every attempt was refused, yet a read has seen it
	default:
		h.unsaved(op, outcome)
	}
	return ""
}

// found judges a read that returned a session.
func (o *Oracle) found(h *history, read *Op, a *Answer, now time.Duration) Fault {
	stamp, intact := o.isIntact(read, a)
	seen := state{at(a.Version), stamp, a.Fence, a.Owner, a.Life}
	switch {
	case !intact:
		return Damaged
	case read.ByAlias && seen.life != read.Life:
		return Misdescribed
	case read.before.position == 0:
		h.newest, h.mortal, h.mortalFence = seen, a.Expires, a.Fence
		return ""
	case seen.position < read.before.position:
		return Stale
	case seen == read.before:
		return ""
	case seen.stamp == read.before.stamp && seen.position == read.before.position:
		return Misdescribed
	case seen.stamp == read.before.stamp:
		return Twice
	}
	write := o.write(seen.stamp)
	switch {
	case write == nil || write.Key != read.Key || write.Kind == Read || write.Kind == Delete:
		return NeverWritten
	case write.Owner != seen.owner || write.Life != seen.life:
		return Misdescribed
	}
	return h.saved(write, a.Version, a.Fence, now)
}

// saved judges the news that a write was saved, from its own answer or from a read.
func (h *history) saved(write *Op, version, fence uint64, now time.Duration) Fault {
	if write.settled {
		return unless(write.outcome == Saved && write.version == version && write.fence == fence, Twice)
	}
	write.settled, write.outcome, write.version, write.fence = true, Saved, version, fence
	h.count(write.Kind, -1)

	made := state{at(version), write.Stamp, fence, write.Owner, write.Life}
	fault := h.follows(write, made, now)
	switch write.Kind {
	case Create:
		h.ended = max(h.ended, made.position-1)
		h.mortal = h.mortal && fence <= h.mortalFence
	case Delete:
		made.position++
		h.ended = max(h.ended, made.position)
	}
	if made.position > h.newest.position {
		if h.newest.position.absent() && fence == h.newest.fence {
			made.position |= 1 // late news from the life whose end we have seen
		}
		h.newest = made
	}
	return fault
}

// follows checks that the state which a write made has a place among those already known.
func (h *history) follows(write *Op, made state, now time.Duration) Fault {
	before, newest := write.before, h.newest
	refences := write.Kind == Create || write.Kind == Handover
	switch {
	case made.position <= before.position || made.position.version() == newest.position.version():
		return Regressed
	case refences && made.fence <= before.fence, !refences && made.fence != before.fence:
		return Regressed
	case made.position > newest.position && made.fence < newest.fence,
		made.position < newest.position && made.fence > newest.fence:
		return Unfenced // a greater version has a lesser fence
	case write.Kind == Create:
		return h.absence(write, now)
	case before.position.absent(), made.position > h.ended && h.ended > before.position:
		return Unfenced // the session had ended first
	}
	return ""
}

// unsaved notes that a write had no effect.
func (h *history) unsaved(write *Op, outcome Outcome) {
	write.settled, write.outcome = true, outcome
	h.count(write.Kind, -1)
	if write.Kind == Expire && h.mortalFence == write.Fence {
		h.mortal = false
	}
}

// absence judges an operation that met no session.
func (h *history) absence(op *Op, now time.Duration) Fault {
	before := op.before.position
	h.newest.position = max(h.newest.position, before|1)
	switch {
	case before == 0 || before.absent() || h.openDeletes > 0 || h.ended > before:
		return ""
	case h.mortal:
		return unless(now >= h.deadline, Early)
	default:
		return Vanished
	}
}

// Expired judges an event which says that a key's session has expired, and describes that
// session as a read would. An event may come late or twice, so one from an earlier life passes.
func (o *Oracle) Expired(key int, a *Answer, now time.Duration) error {
	var fault Fault
	switch h := &o.keys[key]; {
	case h.newest.position == 0 || a.Life != h.newest.life:
	case a.Version < h.newest.position.version():
		fault = Stale
	case !h.newest.position.absent():
		fault = unless(h.mortal && now >= h.deadline, Early)
	}
	if fault == "" {
		return nil
	}
	return &Violation{fault, fmt.Sprintf("an expiry event has version %d, and value %x", a.Version, StampOf(a.Value))}
}

func unless(ok bool, fault Fault) Fault {
	if ok {
		return ""
	}
	return fault
}
