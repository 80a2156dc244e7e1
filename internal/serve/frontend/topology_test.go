package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

func TestClusterNodesAlwaysSaysWhichNodeIsMyself(t *testing.T) {
	for _, groups := range []int{1, 21, 400} {
		for slot, line := range []string{
			"10.0.0.0:7000@7001 myself,master",
			"10.0.0.1:7000@7001 myself,slave",
			"10.9.9.9:7000@7001 myself,slave", // the map has this slot vacant
		} {
			s, _ := newService(groups, Config{})
			s.cfg.Slot, s.cfg.Addr = slot, "10.9.9.9:7000"
			w := dial(s)
			w.send(frame("CLUSTER", "MYID"))
			id := strings.Trim(show(w.read())[0], `"`)
			w.send(frame("CLUSTER", "NODES"))
			nodes := string(w.read())
			want := id + " " + line
			if !strings.Contains(nodes, want) || strings.Count(nodes, "myself") != 1 {
				t.Errorf("with %d groups, expected one line like %q in:\n%.500s", groups, want, nodes)
			}
		}
	}
}

func TestFollowersAreListedForTheLibrariesThatNeedThem(t *testing.T) {
	const lettuce = "CLIENT SETNAME " + lettuceRefresh + ", CLIENT SETINFO lib-name Lettuce, CLIENT SETINFO lib-ver "
	for _, c := range []struct {
		groups, group int
		greeting      string
		listed        bool
	}{
		{20, 0, "CLIENT SETINFO LIB-NAME rueidis", true},
		{21, 0, "CLIENT SETINFO LIB-NAME rueidis", false},
		{400, 0, "PING", true},
		{400, 0, "CLIENT UNORDERED", false},
		{21, 0, lettuce + "6.3.2.RELEASE/8941aea", true},
		{400, 396, lettuce + "6.3.2.RELEASE/8941aea", false},
		{400, 397, lettuce + "6.3.2.RELEASE/8941aea", true},
		{400, 0, "CLIENT SETNAME " + lettuceRefresh, false},
		{400, 399, "CLIENT SETNAME " + lettuceRefresh, true},
		{400, 399, lettuce + "7.0.0.RELEASE", false},
	} {
		s, _ := newService(c.groups, Config{Group: c.group})
		w, other := dial(s), dial(s)
		for command := range strings.SplitSeq(c.greeting, ", ") {
			w.send(frame(strings.Fields(command)...))
		}
		follower, _ := newNode(7, 1, "")
		for _, form := range []string{"SLOTS", "SHARDS", "NODES"} {
			other.send(frame("CLUSTER", form)) // whose reply is cached
			w.send(frame("CLUSTER", form))
			if strings.Contains(string(w.read()), follower.id) != c.listed {
				t.Errorf("CLUSTER %s differs from %+v", form, c)
			}
		}
	}
}

func TestClusterShardsHasTheTLSPortAndTheLeadersViewOfHealth(t *testing.T) {
	heard := true
	s, b := newService(1, Config{NeedTLS: true, Hears: func(slot int) bool { return slot == 1 && heard }})
	w := dial(s)
	if got := w.ask(b, "CLUSTER", "SHARDS"); strings.Count(got, `"online" "port" 7000 "tls-port" 7000`) != 2 {
		t.Errorf("got %s", got)
	}
	heard = false
	if got := w.ask(b, "CLUSTER", "SHARDS"); !strings.Contains(got, `"master" "health" "online"`) || !strings.Contains(got, `"replica" "health" "fail"`) {
		t.Errorf("with a silent follower, got %s", got)
	}
}

func TestARedirectToIPv6HasBracketsOnlyForTheGoClient(t *testing.T) {
	for greeting, want := range map[string]string{"PING": "-MOVED 7629 fd00::3:7006", "CLIENT UNORDERED": "-MOVED 7629 [fd00::3]:7006"} {
		s, b := newService(1, Config{})
		w := dial(s)
		w.ask(b, strings.Fields(greeting)...)
		w.send(frame("GET", "k"))
		b.finish(0, &voter.Refusal{Kind: voter.Moved, Leader: "[fd00::3]:7006"})
		if got := show(w.read())[0]; got != want {
			t.Errorf("after %s, got %s", greeting, got)
		}
	}
}

func TestVotersThatMayServeUnseenAreListedEvenWithoutFollowers(t *testing.T) {
	unseen := [roster.MaxSlots]string{"10.8.8.0:7000", "10.8.8.1:7000", "10.8.8.2:7000"}
	s, _ := newService(21, Config{Unseen: func() [roster.MaxSlots]string { return unseen }})
	w := dial(s)
	w.send(frame("CLIENT", "SETINFO", "LIB-NAME", "rueidis"))
	for _, form := range []string{"SLOTS", "SHARDS", "NODES"} {
		w.send(frame("CLUSTER", form))
		if !strings.Contains(string(w.read()), "10.8.8.2") {
			t.Errorf("CLUSTER %s leaves them out", form)
		}
	}
}
