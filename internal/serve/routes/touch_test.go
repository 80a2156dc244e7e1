package routes

import (
	"math/rand/v2"
	"net/netip"
	"strconv"
	"testing"
	"time"
)

func TestAVoterIsInTouchWhileMostOfTheNextGroupAnswer(t *testing.T) {
	defaults := make([]Route, 2)
	for i := range 2 * slots {
		defaults[i/slots].Members[i%slots] = "127.0.0.1:" + strconv.Itoa(7000+2*i)
	}
	start := func(group int) *node {
		cfg := Config{Layout: Layout{Defaults: defaults}, Group: group, Addr: defaults[group].Members[0]}
		return newNode(withKeys(cfg), rand.New(rand.NewPCG(1, 1)), 0)
	}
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
