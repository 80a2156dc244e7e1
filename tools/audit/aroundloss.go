package main

import "slices"

// checkAroundLoss judges each session's history once more, in the parts that no loss can excuse:
// until the fault began, and from the session's first create after the fault had ended.
func (h *history) checkAroundLoss(l *ledger, fault span) {
	for key, ops := range h.ops {
		before := opsBefore(fault, ops)
		checkSession(l.about(), before, nil, false)
		l.Counts["operations before a loss"] += len(before)

		// After that limit the IDs of lost writes count as new, and their repeats are not in the record.
		if after, first := opsAfter(fault, ops); len(after) > 0 && l.Issues[wholeFleetBack] == 0 {
			events := slices.DeleteFunc(slices.Clone(h.events[key]), func(e event) bool { return e.version < first })
			checkSession(l.about(), after, events, h.drained && h.unsubscribed&only(firstOwner(keyName(uint16(key)))) == 0)
			l.Counts["operations after a loss"] += len(after)
		}
	}
}

// opsBefore leaves in doubt the writes that were under way as the fault began.
func opsBefore(fault span, ops []op) (before []op) {
	for _, o := range ops {
		if o.to < fault.from {
			before = append(before, o)
		} else if o.from < fault.from && o.verb != get {
			o.outcome, o.doubted, o.got = undecided, true, stamp{}
			before = append(before, o)
		}
	}
	return before
}

// opsAfter also returns the version of the create with which they begin.
func opsAfter(fault span, ops []op) (after []op, version int64) {
	var first *op
	for i, o := range ops {
		if o.verb == create && o.outcome == done && o.from > fault.to && (first == nil || o.got.version < first.got.version) {
			first = &ops[i]
		}
	}
	if first == nil {
		return nil, 0
	}
	for _, o := range ops {
		if o.from > first.to || o.outcome == undecided || o.outcome == done && o.got.version >= first.got.version {
			after = append(after, o)
		}
	}
	return after, first.got.version
}
