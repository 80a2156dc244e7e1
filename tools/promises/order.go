package main

import (
	"cmp"
	"slices"
)

// A model is the state of one key. It reports whether an op could take effect in it, or whether it may have expired by some time.
type model[S any] interface {
	comparable
	step(o *Op) (S, bool)
	lapse(by float64) (S, bool)
}

// mostPoints bounds the search for one key's order.
const mostPoints = 1_000_000

// findOrder searches for an order of one key's ops that respects real time, and each pipeline's order. An unanswered write may be left out.
// If there is none, it returns the op beyond which no order got, and the state before that. The ops are sorted by From.
func findOrder[S model[S]](ops []*Op) (stuck *Op, stuckIn S, decided bool) {
	type point struct {
		done  string
		state S
	}
	seen, done, deepest := map[point]bool{}, make([]byte, len(ops)), -1
	earlier, later := neighbours(ops)
	var search func(s S, depth int) bool
	search = func(s S, depth int) bool {
		var first *Op // the answered op that ends soonest
		for i, o := range ops {
			if done[i] == 0 && o.settled() && (first == nil || o.To < first.To) {
				first = o
			}
		}
		if first == nil {
			return true
		}
		at := point{string(done), s}
		if seen[at] || len(seen) > mostPoints {
			return false
		}
		if seen[at] = true; depth > deepest {
			deepest, stuck, stuckIn = depth, first, s
		}
		for _, answered := range []bool{true, false} {
			for i, o := range ops {
				if o.From > first.To {
					break
				}
				if done[i] == 1 || o.settled() != answered ||
					slices.ContainsFunc(earlier[i], func(j int) bool { return done[j] == 0 && ops[j].settled() }) ||
					slices.ContainsFunc(later[i], func(j int) bool { return done[j] == 1 }) {
					continue
				}
				from := []S{s}
				if gone, mayBe := s.lapse(first.To); mayBe {
					from = append(from, gone)
				}
				for _, f := range from {
					next, ok := f.step(o)
					if !ok || !answered && next == s {
						continue
					}
					done[i] = 1
					found := search(next, depth+int(oneIf(answered)))
					if done[i] = 0; found {
						return true
					}
					if next == s && o.wroteNothing() && !slices.ContainsFunc(earlier[i], func(j int) bool { return done[j] == 0 }) {
						return false // a read that fits now may as well be placed now
					}
				}
			}
		}
		return false
	}
	var none S
	if search(none, 0) {
		return nil, none, true
	}
	return stuck, stuckIn, len(seen) <= mostPoints
}

func (o *Op) wroteNothing() bool {
	first := cmp.Or(word(o.Reply.any), o.Outcome)
	return o.settled() && (o.isRead() || first != "ok" && first != "APPLIED")
}

// neighbours returns the ops that are before and after each in its pipeline. A command that was sent again has left that.
func neighbours(ops []*Op) (earlier, later [][]int) {
	earlier, later = make([][]int, len(ops)), make([][]int, len(ops))
	pipes := map[int][]int{}
	for i, o := range ops {
		if o.Pipe != 0 && o.Attempts == 1 {
			pipes[o.Pipe] = append(pipes[o.Pipe], i)
		}
	}
	for _, pipe := range pipes {
		for _, i := range pipe {
			for _, j := range pipe {
				if ops[i].Place < ops[j].Place {
					earlier[j], later[i] = append(earlier[j], i), append(later[i], j)
				}
			}
		}
	}
	return earlier, later
}
