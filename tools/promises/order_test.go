package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The judge prunes its search. It is compared here with one that tries every order, and shares none of its logic.

// A plainSession never expires. A version or a fence of -1 has not been seen yet, and fails every condition.
type plainSession struct {
	present                 bool
	version, fence, highest int64
	value                   string
}

// after also reports whether the op can have had its result. A write in doubt takes effect here.
func (c plainSession) after(o Op) (plainSession, bool) {
	want := "ok"
	switch {
	case o.Verb == "create" && c.present:
		want = "EXISTS"
	case o.Verb == "create":
	case !c.present:
		want = "NOTFOUND"
	case o.Verb != "get" && o.Fence != c.fence:
		want = "FENCED"
	case o.IfVersion != 0 && o.IfVersion != c.version:
		want = "CONFLICT"
	}
	if want != "ok" || o.Outcome != "ok" && o.Outcome != "unknown" {
		return c, want == o.Outcome
	}
	if o.Verb == "get" {
		if c.version == -1 && o.GotVersion > c.highest {
			c.version, c.highest = o.GotVersion, o.GotVersion
		}
		if c.fence == -1 {
			c.fence = o.GotFence
		}
		return c, o.GotVersion == c.version && o.GotFence == c.fence && o.GotValue == c.value
	}
	if o.Outcome == "unknown" {
		o.GotVersion, o.GotFence = -1, -1
	} else if o.GotVersion <= c.highest {
		return c, false
	}
	c.present, c.version, c.value, c.highest = o.Verb != "delete", o.GotVersion, o.Value, max(c.highest, o.GotVersion)
	if o.Verb == "create" || o.Verb == "handover" {
		c.fence = o.GotFence
	}
	return c, true
}

func (c plainSession) hasOrder(ops []Op) bool {
	end := math.Inf(1)
	for _, o := range ops {
		if o.Outcome != "unknown" {
			end = min(end, o.To)
		}
	}
	for i, o := range ops {
		if next, ok := c.after(o); ok && o.From <= end && next.hasOrder(slices.Delete(slices.Clone(ops), i, i+1)) {
			return true
		}
	}
	return math.IsInf(end, 1)
}

// answer applies an op, and gives it its result.
func (c *plainSession) answer(o Op) Op {
	for _, o.Outcome = range []string{"EXISTS", "NOTFOUND", "FENCED", "CONFLICT", "ok"} {
		switch {
		case o.Outcome != "ok":
		case o.Verb == "get":
			o.GotVersion, o.GotFence, o.GotValue, o.GotTTL = c.version, c.fence, c.value, -1
		case o.Verb == "create" || o.Verb == "handover":
			o.GotVersion, o.GotFence = c.highest+1, c.highest+1
		default:
			o.GotVersion, o.GotFence = c.highest+1, c.fence
		}
		if next, ok := c.after(o); ok {
			*c = next
			break
		}
	}
	return o
}

// shortHistory is honest. Its calls overlap, some quote old versions and fences, and a third of its writes are in doubt.
func shortHistory(rng *rand.Rand) (ops []Op) {
	var c plainSession
	var late []Op
	known := []Op{{}}
	slack := func() float64 { return 40 * rng.Float64() / float64(int(1)<<rng.IntN(5)) }
	for i := range 12 {
		if len(late) > 0 && rng.IntN(3) == 0 {
			c.answer(late[0])
			late = late[1:]
		}
		instant, verbs := float64(10*(i+5)), []string{"get", "get", "get", "create", "create", "update", "update", "handover", "delete"}
		o := at(instant-slack(), instant+slack(), Op{Verb: verbs[rng.IntN(len(verbs))]})
		if o.Verb != "get" && o.Verb != "delete" {
			o.Value = fmt.Sprint(i)
		}
		if quoted := known[max(0, len(known)-1-rng.IntN(5)/4)]; o.Verb != "get" && o.Verb != "create" {
			o.IfVersion, o.Fence = quoted.GotVersion*int64(rng.IntN(4)/3), quoted.GotFence
		}
		if o.Verb != "get" && rng.IntN(3) == 0 {
			if fate := rng.IntN(3); fate == 0 {
				c.answer(o)
			} else if fate == 1 {
				late = append(late, o)
			}
			o.Outcome = "unknown"
		} else if o = c.answer(o); o.Outcome == "ok" {
			known = append(known, o)
		}
		ops = append(ops, o)
	}
	return ops
}

func TestTheJudgeAgreesWithAnExhaustiveSearch(t *testing.T) {
	isAccused := func(ops []Op) bool { return len(judge(&Record{Ops: slices.Clone(ops)}).broken) > 0 }
	forged := 0
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		ops := shortHistory(rng)
		if isAccused(ops) {
			t.Fatalf("seed %d: an honest history was accused", seed)
		}
		o, instant := &ops[rng.IntN(len(ops))], float64(40+rng.IntN(160))
		if o.Outcome == "unknown" {
			continue
		}
		if o.moveTo(instant, instant+1); !(plainSession{}).hasOrder(ops) {
			if forged++; !isAccused(ops) {
				t.Fatalf("seed %d: the calls fit no order, and yet passed", seed)
			}
		}
	}
	if forged < 100 {
		t.Errorf("only %d forgeries had no order", forged)
	}
}
