package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// passTime ends a turn before and after.
func passTime(s *Service, b *backend, d time.Duration) {
	s.endTurns(b.Now(), 0)
	b.store.Advance(b.Now() + d)
	s.endTurns(b.Now(), 0)
	s.resumeAll()
}

func askForMap(s *Service) *wire {
	w := dial(s)
	w.arrive(frame("CLUSTER", "SLOTS"))
	return w
}

func expectInReply(t *testing.T, w *wire, want string) {
	t.Helper()
	if got := show(w.out); len(got) != 1 || !strings.Contains(got[0], want) {
		t.Errorf("got %q, want one reply with %q", got, want)
	}
}

func TestARestartedVoterGivesNoMapThatLacksAGroup(t *testing.T) {
	restart := func(hasLeader bool) (*Service, *backend, *wire) {
		first, b := newService(2, Config{Slot: 1, Hears: func(int) bool { return hasLeader }})
		b.follows, b.routes.Keyspace = true, keyspace.Even(1).WithGroups(2)
		s := NewService(first.cfg)
		w := askForMap(s)
		if passTime(s, b, mapSettles/2); len(w.out) > 0 {
			t.Fatalf("it gives the first map: %q", w.out)
		}
		return s, b, w
	}
	s, b, w := restart(true)
	b.routes.Keyspace, b.routes.Version = keyspace.Even(2), b.routes.Version+1
	passTime(s, b, mapWaitStep)
	expectInReply(t, w, "7003")

	s, b, w = restart(true) // and the second group does own nothing
	passTime(s, b, mapSettles/2)
	expectInReply(t, w, "[[0 16383 ")

	s, b, w = restart(false)
	passTime(s, b, maxMapWait)
	expectInReply(t, w, string(mapIsUnknown))
}

func TestALeaderThatIsCutOffSendsStockClientsAway(t *testing.T) {
	hears := false
	s, b := newService(1, Config{Hears: func(int) bool { return hears }})
	passTime(s, b, cutOffAfter)
	expectInReply(t, askForMap(s), string(isCutOff))

	b.follows = true
	stock := dial(s)
	stock.arrive(frame("GET", "k"))
	b.finish(0, &voter.Refusal{Kind: voter.Down})
	if passTime(s, b, time.Millisecond); !stock.closed {
		t.Error("a client that it has refused stays")
	}

	stock = dial(s)
	if stock.arrive(frame("CLIENT", "SETINFO", "LIB-NAME", "node-redis")); !stock.closed || len(stock.out) > 0 {
		t.Error("node-redis can connect again")
	}

	hears = true
	passTime(s, b, time.Millisecond)
	expectInReply(t, askForMap(s), "[[0 16383 ")
}

// loneLeader returns a voter that has just begun to send clients away.
func loneLeader() (*Service, *backend) {
	s, b := newService(1, Config{Hears: func(int) bool { return false }})
	passTime(s, b, cutOffAfter)
	b.follows = true
	return s, b
}

func refuseAStockClient(s *Service, b *backend) {
	dial(s).arrive(frame("GET", "k"))
	b.finish(0, &voter.Refusal{Kind: voter.Down})
	passTime(s, b, 0)
}

func TestALoneLeaderLetsNewProgramsStart(t *testing.T) {
	s, b := loneLeader()
	expectWelcome := func(when string, want bool) {
		t.Helper()
		node := dial(s)
		node.arrive(frame("CLIENT", "SETINFO", "LIB-NAME", "node-redis"))
		if reply := askForMap(s).out; node.closed == want || strings.Contains(string(reply), "16383") != want {
			t.Errorf("%s, node-redis is turned away: %t, and the map is %q", when, node.closed, reply)
		}
	}
	passTime(s, b, time.Minute)
	expectWelcome("while it refuses nobody", true)
	for range 2 {
		refuseAStockClient(s, b)
		expectWelcome("after a refusal", false)
		passTime(s, b, awaySpell)
		refuseAStockClient(s, b)
		expectWelcome("in a rest", true)
		passTime(s, b, awayRest)
	}
}

func TestALoneLeaderAlwaysGivesTheGoClientItsMap(t *testing.T) {
	s, _ := loneLeader()
	for before, want := range map[string]bool{"SESSION.GROUPS": true, "INFO SESSION.GROUPS": true, "PING SESSION.GROUPS": false, "SESSION.GROUPS PING": false} {
		w := dial(s)
		for _, command := range strings.Fields(before) {
			w.arrive(frame(command))
		}
		if w.arrive(frame("CLUSTER", "SLOTS")); strings.Contains(string(w.out), ":16383") != want {
			t.Errorf("%s and CLUSTER SLOTS get %q", before, w.out)
		}
	}
}

func TestALoneLeaderThatAnotherGroupAnswersSendsNobodyAway(t *testing.T) {
	s, b := newService(1, Config{Hears: func(int) bool { return false }, InTouch: func() bool { return true }})
	passTime(s, b, cutOffAfter)
	expectInReply(t, askForMap(s), "[[0 16383 ")
	b.follows = true
	passTime(s, b, time.Minute)
	refuseAStockClient(s, b)
	expectInReply(t, askForMap(s), "[[0 16383 ")
}

func TestALeaderThatIsCutOffWithOneFollowerSendsStockClientsAway(t *testing.T) {
	for followers, want := range map[int]string{1: string(isCutOff), 2: "[[0 16383 "} {
		s, b := newService(1, Config{Hears: func(slot int) bool { return slot <= followers }})
		passTime(s, b, cutOffAfter)
		expectInReply(t, askForMap(s), want)
	}
}

func TestAFollowerThatIsCutOffWithItsLeaderGivesNoMap(t *testing.T) {
	for name, c := range map[string]struct {
		heard                     int
		hasLeader, inTouch, gives bool
	}{
		"cut off":                  {heard: 1},
		"following":                {heard: 1, hasLeader: true, gives: true},
		"in an election":           {heard: 2, gives: true},
		"alone":                    {gives: true},
		"in touch with some group": {heard: 1, inTouch: true, gives: true},
	} {
		s, b := newService(1, Config{Slot: 4, Hears: func(slot int) bool { return slot < c.heard },
			HasLeader: func() bool { return c.hasLeader }, InTouch: func() bool { return c.inTouch }})
		b.follows = true
		for _, wait := range []time.Duration{cutOffAfter, awaySpell, time.Minute} {
			passTime(s, b, wait)
			if reply := askForMap(s).out; strings.Contains(string(reply), "16383") != c.gives {
				t.Errorf("%s, it gives %q", name, reply)
			}
		}
	}
}

func TestALeaderThatIsCutOffRedirectsClientsThatGiveNoName(t *testing.T) {
	for name, c := range map[string]struct {
		groups          int
		neverLed, named bool
		want            string
	}{
		"cut off":            {groups: 2, want: "-MOVED"},
		"a library's name":   {groups: 2, named: true, want: "-CLUSTERDOWN"},
		"only the first map": {groups: 2, neverLed: true, want: "-CLUSTERDOWN"},
		"no group to ask":    {groups: 1, want: "-CLUSTERDOWN"},
	} {
		s, b := newService(c.groups, Config{Hears: func(slot int) bool { return slot == 1 }})
		b.routes.Route(0).Members, b.follows = [...]string{"h:0", "h:1", "h:2", "", "h:4"}, c.neverLed
		passTime(s, b, cutOffAfter)
		b.follows = true
		var all string
		for range 2 {
			w := dial(s)
			if c.named {
				w.arrive(frame("CLIENT", "SETINFO", "LIB-NAME", "redis-py"))
				w.read()
			}
			w.arrive(frame("GET", "b"))
			b.finish(0, &voter.Refusal{Kind: voter.Down})
			expectInReply(t, w, c.want)
			all += string(w.out)
		}
		if c.want == "-MOVED" && !(strings.Contains(all, "h:2") && strings.Contains(all, "h:4")) {
			t.Errorf("%s, it does not try each silent voter: %q", name, all)
		}
	}
}
