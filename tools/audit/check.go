package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// idWindow is how long a reply is remembered.
const idWindow = 2 * time.Minute

// check judges the whole history.
func (h *history) check(l *ledger) {
	for key, ops := range h.ops {
		ops = slices.DeleteFunc(ops, func(o op) bool { return h.endOfRecord > 0 && o.to > h.endOfRecord })
		checkSession(l.about(keyName(uint16(key))), ops, h.events[key], h.drained)
		l.Counts["operations"] += len(ops)
		l.Counts["expiry events"] += len(h.events[key])
		for i := range ops {
			if ops[i].doubted {
				l.Counts["writes resent after UNKNOWN"]++
			}
		}
	}
	l.Counts["answers from /readyz"] = len(h.probes)
	h.checkRepeats(l)
	h.checkReadiness(l)
	h.checkBans(l)
	h.checkAliases(l)
	slices.Sort(h.seenTransfers)
	for _, serial := range h.refusedTransfers {
		_, seen := slices.BinarySearch(h.seenTransfers, serial)
		refusal, _ := h.refusals.Load(serial)
		s, r := l.about(), certain
		if group, repeated := h.repeatedTransfers.Load(serial); repeated { // a lost write's ID is lost with it
			s, r = scope{l, group.(groupSet)}, once
		}
		s.judge(r, !seen, "transaction %d failed, yet a reader saw its writes: %v", serial, refusal)
	}
}

func (h *history) checkRepeats(l *ledger) {
	for _, r := range h.repeats {
		right := r.again.outcome == r.first.outcome && r.again.got == r.first.got
		if r.again.value != r.first.value {
			right = r.again.outcome == rejectedID
		}
		switch age := r.again.to - r.first.from; {
		case age < idWindow:
			l.about(keyName(r.first.key)).judge(once, right, "%v, sent again, became %v", &r.first, &r.again)
			l.Counts["oldest ID checked, ms"] = max(l.Counts["oldest ID checked, ms"], int(age.Milliseconds()))
		case !right:
			l.Counts["IDs seen forgotten, after two minutes"]++
		}
	}
}

// checkReadiness requires that an incarnation is one process, and that nobody is ready when asked
// after a later incarnation of its slot, or any of a later era, has been.
func (h *history) checkReadiness(l *ledger) {
	ready := slices.DeleteFunc(slices.Clone(h.probes), func(p probe) bool { return !p.ready })
	slices.SortFunc(ready, func(a, b probe) int { return cmp.Compare(a.to, b.to) })
	asked := slices.SortedFunc(slices.Values(ready), func(a, b probe) int { return cmp.Compare(a.from, b.from) })
	var era [maxGroups + pair]uint64
	var newest [maxGroups + pair][slots]probe
	holders := map[[4]uint64]probe{}
	for _, p := range asked {
		for ; ready[0].to < p.from; ready = ready[1:] {
			q := ready[0]
			era[q.group] = max(era[q.group], q.era)
			if n := &newest[q.group][q.slot]; cmp.Or(cmp.Compare(q.era, n.era), cmp.Compare(q.generation, n.generation)) > 0 {
				*n = q
			}
		}
		name := [4]uint64{uint64(p.group), uint64(p.slot), p.era, p.generation}
		if _, known := holders[name]; !known {
			holders[name] = p
		}
		first, n := holders[name], newest[p.group][p.slot]
		current := p.era >= era[p.group] && (p.era > n.era || p.generation >= n.generation)
		scope{l, only(p.group)}.judge(oneHolder, p.boot != "" && p.boot == first.boot && p.host == first.host && current,
			"%v: incarnation %v was ready on host %d, after host %d as %d.%d, and era %d", p.span, name, p.host, n.host, n.era, n.generation, era[p.group])
	}
	l.Counts["incarnations seen ready"] = len(holders)
}

func (h *history) checkBans(l *ledger) {
	bans := map[int][]ban{}
	for _, b := range h.bans {
		bans[b.host] = append(bans[b.host], b)
	}
	for _, p := range h.probes {
		for _, b := range bans[p.host] {
			if p.within(b.span) {
				l.judge(b.rule, !p.ready, "%v: host %d was ready during %q", p.span, p.host, b.fault)
			}
		}
	}
	for _, ops := range h.ops {
		for i := range ops {
			o := &ops[i]
			for _, b := range bans[int(o.host)] {
				if b.covers(o) {
					l.judge(b.rule, false, "%v was answered during %q", o, b.fault)
				}
			}
		}
	}
}

func (h *history) checkAliases(l *ledger) {
	slices.SortFunc(h.tenures, func(a, b tenure) int { return cmp.Compare(a.certain.from, b.certain.from) })
	byAlias, byKey := map[string][]tenure{}, map[string]tenure{}
	for _, t := range h.tenures {
		if byKey[t.key] = t; t.certain == (span{}) { // its create got UNKNOWN
			continue
		}
		if earlier := byAlias[t.alias]; len(earlier) > 0 {
			last := earlier[len(earlier)-1]
			l.about(t.alias, last.key, t.key).judge(oneAlias, !last.certain.overlaps(t.certain), "%s was on %s in %v and on %s in %v", t.alias, last.key, last.certain, t.key, t.certain)
		}
		byAlias[t.alias] = append(byAlias[t.alias], t)
	}
	for _, found := range h.lookups {
		t, tenures := byKey[found.key], byAlias[found.alias]
		right := found.key == "" || t.alias == found.alias && t.maybe.overlaps(found.span)
		var last tenure
		if i := sort.Search(len(tenures), func(i int) bool { return tenures[i].certain.from > found.from }); i > 0 {
			if last = tenures[i-1]; found.within(last.certain) {
				right = found.key == last.key
			} else if found.to <= last.heldUntil {
				right = right && found.key != ""
			}
		}
		l.about(found.alias, found.key, last.key).judge(findable, right, "%v: looking up %s found %q", found.span, found.alias, found.key)
	}
}
