package routes

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// A listener is slot 1 of group 0, fed datagrams by hand.
type listener struct {
	*Gossip
	defaults []Route
}

func newListener(t *testing.T, groups int) listener {
	conn, _ := listen(t, "127.0.0.1")
	defaults := testDefaults(groups, 7000)
	g, err := New(withKeys(Config{Layout: Layout{Defaults: defaults}, Slot: 1}), conn)
	must(t, err)
	return listener{g, defaults}
}

// hear has signer vouch for a route of a group, and returns the listener's answer.
func (l listener) hear(signer, group int, r Route) (answer message) {
	cfg := Config{Layout: Layout{GroupKey: groupKey(signer)}}
	for _, datagram := range l.receive(netip.AddrPort{}, l.codec.encode(cfg.sign(message{routes: []groupRoute{{group, &r}}}))[0]) {
		answer, _ = l.codec.decode(datagram)
	}
	return answer
}

func (l listener) isUnchecked(group int) bool {
	d := l.Map().listed[group].deferred
	return d != nil && d.verdict.Load() == unchecked
}

func TestAFollowerChecksOnlyTheElectionsThatItUses(t *testing.T) {
	l := newListener(t, 4)
	for group := range 4 {
		r := elected(l.defaults[group], 2)
		if group == 3 {
			r.Members[0] = "elsewhere:7000"
		}
		l.hear(group, group, r)
	}
	l.Map().Route(2)
	if got := []bool{l.isUnchecked(0), l.isUnchecked(1), l.isUnchecked(2), l.isUnchecked(3)}; !slices.Equal(got, []bool{false, true, false, false}) {
		t.Errorf("unchecked are %v; want only group 1, which is not its own, not used, and has not moved", got)
	}
	l.Publish(elected(l.defaults[0], 2)) // it leads
	if l.checkIfNeeded(); l.isUnchecked(1) {
		t.Error("a leader has left a route for its clients to wait for")
	}
}

func TestForgeriesNeitherDisplaceNorHideARoute(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		l, newest := newListener(t, 3), uint64(0)
		for range 1 + random.IntN(3*maxUnchecked) {
			signer, term := 1, 2+random.Uint64N(20)
			if random.IntN(3) == 0 {
				signer, term = 2, 2+random.Uint64N(30)
			} else {
				newest = max(newest, term)
			}
			l.hear(signer, 1, elected(l.defaults[1], term))
			if d := l.Map().listed[1].deferred; d != nil && d.depth > maxUnchecked {
				t.Fatalf("%d routes rest on each other", d.depth)
			}
		}
		want := l.defaults[1]
		if newest > 0 {
			want = elected(want, newest)
		}
		if got := l.Map().Route(1); got.Stamp != want.Stamp || !got.samePlaces(&want) {
			t.Fatalf("the route in use is %+v, and the newest genuine one %+v", got, want)
		}
		l.conn.Close()
	}
}

func TestWhoeverPassedOnAForgeryIsToldAndChecksEverything(t *testing.T) {
	relay, leader := newListener(t, 3), newListener(t, 3)
	leader.Publish(elected(leader.defaults[0], 2))
	forgery := elected(relay.defaults[1], 9)
	relay.hear(2, 1, forgery)
	answer := leader.hear(2, 1, forgery)
	if !relay.isUnchecked(1) || !answer.forgery {
		t.Fatalf("the follower checked it, or the leader answers %+v", answer)
	}
	relay.receive(netip.AddrPort{}, relay.codec.encode(answer)[0])
	relay.hear(2, 1, forgery)
	if relay.node.total() != 0 || len(relay.node.news) > 0 || relay.Map().listed[1].Stamp != (Stamp{}) {
		t.Errorf("the follower still lists or spreads %+v", relay.Map().listed[1])
	}
}
