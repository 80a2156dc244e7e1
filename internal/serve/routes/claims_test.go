package routes

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// owning returns a group's route once it has been told of the given moves.
func owning(r Route, group int, m keyspace.Map) Route {
	r = elected(r, 1)
	r.StateOwnership(&keyspace.Ownership{Group: group, Map: m, Deed: keyspace.NewDeed(m, group, operatorKey)})
	return r
}

func TestTheHighestEpochWinsInAnyOrderAndLeavesNoGap(t *testing.T) {
	defaults, first := testDefaults(3, 7000), keyspace.Even(3)
	there := first.With(keyspace.Range{First: 10, Last: 99, Group: 1, Epoch: 1})
	onward := there.With(keyspace.Range{First: 50, Last: 99, Group: 2, Epoch: 2})
	routes := []groupRoute{
		{1, new(owning(defaults[1], 1, there))}, {1, new(owning(defaults[1], 1, onward))}, {2, new(owning(defaults[2], 2, onward))},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		n, c := newNode(Config{Layout: Layout{Defaults: defaults}}, random, 0), newCodec(testKey, defaults)
		for _, i := range random.Perm(len(routes)) {
			m, err := c.decode(c.encode(message{routes: routes[i : i+1]})[0])
			if n.receive(0, m); err != nil || keyspace.Count(n.snapshot().Keyspace.Ranges()) != keyspace.HashSlots {
				t.Fatalf("%v, %v", n.snapshot().Keyspace.Ranges(), err)
			}
		}
		if got := n.snapshot().Keyspace.Ranges(); !slices.Equal(got, onward.Ranges()) {
			t.Fatalf("the map is %v", got)
		}
	}
}

func TestEveryDeedThatAMapFollowsIsHandedOn(t *testing.T) {
	defaults, first := testDefaults(3, 7000), keyspace.Even(3)
	there := first.With(keyspace.Range{First: 10, Last: 99, Group: 1, Epoch: 1})
	onward := there.With(keyspace.Range{First: 10, Last: 99, Group: 2, Epoch: 2})
	unclaiming := elected(defaults[1], 2)
	n := newNode(Config{Layout: Layout{Defaults: defaults}}, rand.New(rand.NewPCG(1, 1)), 0)
	for _, step := range []struct {
		news groupRoute
		want keyspace.Map
	}{
		{groupRoute{1, new(owning(defaults[1], 1, there))}, there},
		{groupRoute{1, &unclaiming}, there},
		{groupRoute{2, new(owning(defaults[2], 2, onward))}, onward},
	} {
		n.learn(step.news)
		if got, want := n.snapshot().Keyspace.Moved(), step.want.Moved(); !slices.Equal(got, want) {
			t.Fatalf("the map should have %v, and has %v", want, got)
		}
	}
}

func TestAGroupThatOnlyGivesHashSlotsAwayHasNoNews(t *testing.T) {
	f := newFakeFleet(4)
	f.publish(owning(f.defaults[0], 0, keyspace.Even(4).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})))
	if v := f.voters[f.defaults[0].LeaderAddr()]; v.total() != 0 {
		t.Errorf("it has published %+v", v.current.listed[0])
	}
}

func TestAGroupThatIsNotInTheFilesYetIsSkippedAndLearntLater(t *testing.T) {
	l, larger := newListener(t, 2), testDefaults(3, 7000)
	moved := keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 2, Epoch: 1})
	sign := func(group int, r Route) groupRoute {
		return (&Config{Layout: Layout{GroupKey: groupKey(group)}}).sign(message{routes: []groupRoute{{group, &r}}}).routes[0]
	}
	datagram := newCodec(testKey, larger).encode(message{
		routes: []groupRoute{sign(2, owning(larger[2], 2, moved)), sign(1, elected(larger[1], 2))}, seeking: []groupAddr{{2, "here:1"}},
	})[0]
	if l.receive(netip.AddrPort{}, datagram); l.Map().Route(1).Leader != 2 || l.Map().Keyspace.Owner(0) != 0 {
		t.Fatalf("with two groups in its files, its map is %+v", l.Map())
	}
	l.node.Reread = func() *Layout {
		return &Layout{Defaults: larger, Key: testKey, GroupKeys: groupKeys()[:3], FirstGroups: 2}
	}
	l.reread()
	if l.receive(netip.AddrPort{}, datagram); l.Map().Route(1).Leader != 2 || l.Map().Keyspace.Owner(0) != 2 || l.Map().Keyspace.Owner(100) != 0 {
		t.Fatalf("with three, its map is %+v", l.Map())
	}
}

func TestANewKeyEndsARouteThatAThiefHasMadeTooNewToReplace(t *testing.T) {
	l := newListener(t, 2)
	send := func(signer int, r Route) {
		signed := (&Config{Layout: Layout{GroupKey: groupKey(signer)}}).sign(message{routes: []groupRoute{{1, &r}}})
		l.receive(netip.AddrPort{}, newCodec(testKey, l.node.Defaults).encode(signed)[0])
	}
	forged := elected(l.node.Defaults[1], 3)
	forged.Stamp.Era = 1 << 60
	send(1, forged)
	renewed := l.node.Layout
	renewed.GroupKeys = append(groupKeys()[:1:1], groupKeys()[2])
	l.node.Reread = func() *Layout { return &renewed }
	l.reread()
	send(1, forged)
	send(2, elected(l.node.Defaults[1], 2))
	if got := l.Map().Route(1); got.Leader != 2 {
		t.Errorf("its route is %+v", got)
	}
}

func TestAGroupCannotClaimWhatNoOperatorGaveIt(t *testing.T) {
	given := keyspace.Even(3).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})
	stolen := given.With(keyspace.Range{Last: keyspace.HashSlots - 1, Group: 1, Epoch: 9})
	for what, deed := range map[string]*keyspace.Deed{
		"its own signature": keyspace.NewDeed(stolen, 1, groupKey(1)),
		"an earlier deed's": {HashSlots: stolen.Moved(), Signature: keyspace.NewDeed(given, 1, operatorKey).Signature},
	} {
		l := newListener(t, 3)
		for term := uint64(2); term < 2*maxUnchecked; term++ {
			r := elected(l.defaults[1], term)
			r.StateOwnership(&keyspace.Ownership{Group: 1, Map: stolen, Deed: deed})
			if l.hear(1, 1, r); l.Map().Route(1).Stamp.Term != r.Stamp.Term || len(l.Map().Keyspace.Moved()) > 0 {
				t.Fatalf("[deed] with %s, the route is %+v and the map has %v", what, l.Map().Route(1).Stamp, l.Map().Keyspace.Moved())
			}
		}
	}
	l := newListener(t, 3)
	if l.hear(2, 2, owning(l.defaults[2], 1, given)); len(l.Map().Keyspace.Moved()) > 0 {
		t.Errorf("with another group's deed, the map has %v", l.Map().Keyspace.Moved())
	}
}

func TestAResizedFleetIsAsQuietAsANewOne(t *testing.T) {
	f := newFakeFleet(20)
	before := keyspace.Even(20)
	after := before.After(before.Balance(15))
	for group := range 15 {
		f.publish(owning(f.defaults[group], group, after))
	}
	for _, v := range f.voters {
		if v.Group >= 15 {
			f.stop(v.Addr)
		}
		v.adopt(Layout{Defaults: f.defaults, Retired: 5})
	}
	f.run(time.Minute)
	restarted := f.start(3, 0, f.defaults[3].Members[0])
	f.run(time.Second)
	if got := restarted.snapshot().Keyspace.Ranges(); !slices.Equal(got, after.Ranges()) {
		t.Errorf("a second after its start, a voter's map is %v", got)
	}
	f.run(time.Minute)
	f.datagrams = 0
	if f.run(6 * maxRepairGap); f.datagrams > len(f.voters)*7 {
		t.Errorf("%d datagrams; want one digest a voter every %v", f.datagrams, maxRepairGap)
	}
}

// Ten groups are each given hash slots forty times, as when 400 groups become 410.
func TestAStreamOfMovesIsGatheredIntoFewRumours(t *testing.T) {
	f, m := newFullFleet(t), keyspace.Even(fullFleet)
	for hashSlot := range 400 {
		target := fullFleet - 1 - hashSlot%10
		m = m.With(keyspace.Range{First: 40 * hashSlot, Last: 40 * hashSlot, Group: target, Epoch: 1})
		f.publish(owning(f.defaults[target], target, m))
		f.run(10 * time.Millisecond)
	}
	var want []groupRoute
	for group := fullFleet - 10; group < fullFleet; group++ {
		want = append(want, groupRoute{group, new(owning(f.defaults[group], group, m))})
	}
	await(t, f, 1, 4*maxRepairGap, want...)
	if most := len(f.voters) * 60; f.datagrams > most {
		t.Errorf("%d datagrams; want at most %d", f.datagrams, most)
	}
}

func TestASeriesOfMovesMakesOneRouteAndDelaysNoOtherNews(t *testing.T) {
	f, m := newFakeFleet(4), keyspace.Even(4)
	route, other := f.defaults[1], f.voters[f.defaults[3].LeaderAddr()]
	f.publish(elected(route, 1))
	moveFor := func(d time.Duration) {
		for end := f.now + d; f.now < end; f.run(ClaimsSettle / 2) {
			hashSlot := keyspace.Count(m.Moved())
			m = m.With(keyspace.Range{First: hashSlot, Last: hashSlot, Group: 1, Epoch: 1})
			f.publish(owning(route, 1, m))
		}
	}
	if moveFor(longestSettling / 2); len(other.current.Keyspace.Moved()) > 0 {
		t.Errorf("[settling] in the middle of the series, another group has been told of %v", other.current.Keyspace.Moved())
	}
	if f.run(2 * ClaimsSettle); f.knowing(groupRoute{1, new(owning(route, 1, m))}) < 1 {
		t.Error("[settling] after the series, not every voter knows")
	}

	before := m
	if moveFor(longestSettling + time.Second); !before.IsBehind(other.current.Keyspace.Moved()...) {
		t.Error("[settling] a series that does not end is never told")
	}
	next := owning(route, 1, m.With(keyspace.Range{First: 999, Last: 999, Group: 1, Epoch: 1}))
	next.Stamp.Term, next.Members[4] = next.Stamp.Term+1, "elsewhere:7000"
	f.publish(next)
	if f.run(ClaimsSettle * 9 / 10); other.current.listed[1].Members != next.Members {
		t.Error("[settling] other news has waited for the claims")
	}
}

func TestADeedThatCameBeforeItsKeyIsBelievedOnceThatArrives(t *testing.T) {
	given := keyspace.Even(3).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})
	l := newListener(t, 3)
	operators := l.node.Operators
	l.node.Operators, l.node.Reread = func() []ed25519.PublicKey { return nil }, func() *Layout { return nil }
	l.hear(1, 1, owning(l.defaults[1], 1, given))
	if l.reread(); len(l.Map().Keyspace.Moved()) > 0 {
		t.Fatal("the deed is believed without its key")
	}
	l.node.Operators = operators
	l.Reread()
	if l.reread(); !slices.Equal(l.Map().Keyspace.Moved(), given.Moved()) {
		t.Errorf("with the key, the map has %v", l.Map().Keyspace.Moved())
	}
}

// Groups 1 and 2 were both given one epoch of some hash slots. A recover then takes them from group 2.
func TestTheMapFollowsTheGroupThatKeepsAnEpochWhichTwoWereGiven(t *testing.T) {
	first := keyspace.Even(3)
	won := first.With(keyspace.Range{Last: 99, Group: 1, Epoch: 1}, keyspace.Range{First: 100, Last: 199, Group: 2, Epoch: 1})
	lost := first.With(keyspace.Range{First: 50, Last: 199, Group: 2, Epoch: 1})
	for winnerHeard := range 3 {
		l := newListener(t, 3)
		recovered := owning(l.defaults[2], 2, won)
		recovered.Stamp.Term++
		routes := []groupRoute{{2, new(owning(l.defaults[2], 2, lost))}, {2, &recovered}}
		for _, r := range slices.Insert(routes, winnerHeard, groupRoute{1, new(owning(l.defaults[1], 1, won))}) {
			l.hear(r.group, r.group, *r.Route)
		}
		if got := l.Map().Keyspace.Moved(); !slices.Equal(got, won.Moved()) {
			t.Errorf("with the winner's route as number %d, the map has %v", winnerHeard, got)
		}
	}
}

func TestTheMapFallsBackWhenANewEraWithdrawsAClaim(t *testing.T) {
	l, first := newListener(t, 3), keyspace.Even(3)
	kept := first.With(keyspace.Range{Last: 49, Group: 2, Epoch: 1})
	recovered := owning(l.defaults[1], 1, first)
	recovered.Stamp.Era++
	l.hear(2, 2, owning(l.defaults[2], 2, kept))
	l.hear(1, 1, owning(l.defaults[1], 1, first.With(keyspace.Range{Last: 99, Group: 1, Epoch: 2})))
	l.hear(1, 1, recovered)
	if got := l.Map().Keyspace.Moved(); !slices.Equal(got, kept.Moved()) {
		t.Errorf("the map has %v", got)
	}
}
