package routes

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"
)

func nodesOfGroups(groups int) (start func(group int) *node) {
	defaults := make([]Route, groups)
	for i := range groups * slots {
		defaults[i/slots].Members[i%slots] = "127.0.0.1:" + strconv.Itoa(7000+2*i)
	}
	return func(group int) *node {
		cfg := Config{Layout: Layout{Defaults: defaults}, Group: group, Addr: defaults[group].Members[0]}
		return newNode(withKeys(cfg), rand.New(rand.NewPCG(1, 1)), 0)
	}
}

func TestAVoterIsInTouchWhileMostOfTheNextGroupAnswer(t *testing.T) {
	start := nodesOfGroups(2)
	lone, other, now := start(0), start(1), time.Minute
	if lone.inTouch(now) || !lone.touch.wanted {
		t.Fatal("it does not ask")
	}
	question := lone.askNextGroup()
	for answers, addr := range question.to {
		if got := lone.inTouch(now); got != (answers >= 3) {
			t.Errorf("with %d answers, in touch is %t", answers, got)
		}
		lone.touch.hear(now, netip.MustParseAddrPort(addr), new(other.compare(question.digest)))
	}
	if !lone.inTouch(now+touchLasts) || lone.inTouch(now+touchLasts+1) {
		t.Error("the answers count for the wrong time")
	}
}

func TestAVoterAsksEachOtherGroupUntilOneAnswers(t *testing.T) {
	start := nodesOfGroups(4)
	lone, now := start(2), time.Minute
	// Two voters of every group answer, as on its own side of a cut, and all of group 1.
	for i, group := range []int{3, 0, 1, 1, 1} {
		if got := lone.inTouch(now); got != (i > 2) {
			t.Fatalf("before question %d, in touch is %t", i, got)
		}
		question := lone.askNextGroup()
		if !slices.Equal(question.to, lone.Defaults[group].Members[:]) {
			t.Fatalf("question %d goes to %v", i, question.to)
		}
		for slot, addr := range question.to {
			if slot < 2 || group == 1 {
				lone.touch.hear(now, netip.MustParseAddrPort(addr), new(start(group).compare(question.digest)))
			}
		}
		now += TouchGap
	}
}
