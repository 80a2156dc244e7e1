package peer

import (
	"net"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
)

// namesakes returns two processes of one slot that are both called "pod", at 127.0.0.1 and 127.0.0.2.
func namesakes(t *testing.T, f *fleet.Config) (original, clone *node) {
	t.Helper()
	original = startNode(t, f, 0, 1)
	_, peerPort, _ := net.SplitHostPort(original.self.Bound)
	clone = startNodeAt(t, f, 0, 1, "127.0.0.2:"+peerPort)
	for _, n := range []*node{original, clone} {
		_, port, _ := net.SplitHostPort(n.self.Addr)
		n.self.Addr = "pod:" + port
		n.reincarnate()
	}
	return original, clone
}

func TestACopyReachesTheProcessWhoseNameItHasTakenAndNeverItself(t *testing.T) {
	original, clone := namesakes(t, newFleet(t))
	clone.names.Store("pod", "127.0.0.2")
	clone.send(original.self, "claim")
	original.expect(t, clone, "claim")
	original.send(clone.self, "ruling")
	clone.expect(t, original, "ruling")
}

func TestABroadcastReachesEachProcessOnce(t *testing.T) {
	f := newFleet(t)
	sender := startNode(t, f, 0, 0)
	original, clone := namesakes(t, f)
	sender.names.Store("pod", "127.0.0.2")
	predecessor := original.self
	predecessor.Boot[0]++
	entries := []roster.Process{predecessor, {Addr: clone.self.Addr}, original.self, clone.self}
	for _, text := range []string{"while dialling", "over links", "again"} {
		sender.do(func() { sender.Broadcast(entries, envelope{message: []byte(text)}.encode) })
		original.expect(t, sender, text)
		clone.expect(t, sender, text)
	}
}

func TestANameIsDialledAgainWhenItHasMoved(t *testing.T) {
	f := newFleet(t)
	sender := startNode(t, f, 0, 0)
	original, clone := namesakes(t, f)
	name := roster.Process{Addr: original.self.Addr}
	sender.names.Store("pod", "127.0.0.1")
	sender.send(name, "first")
	original.expect(t, sender, "first")
	sender.names.Store("pod", "127.0.0.2")
	require.Eventually(t, patience, "the name's new bearer to hear", func() bool {
		sender.send(name, "later")
		for len(original.messages) > 0 {
			<-original.messages
		}
		return len(clone.messages) > 0
	})
	if len(original.hangUps) > 0 {
		t.Error("the link to the name's old bearer was closed")
	}
}

func TestLocateTellsWhichAddressesLeadToAProcess(t *testing.T) {
	f := newFleet(t)
	n := startNode(t, f, 0, 0)
	original, _ := namesakes(t, f)
	for _, c := range []struct {
		nameLeadsTo, ip string
		want            [2]roster.Presence
	}{
		{"nothing", "", [2]roster.Presence{roster.Gone, roster.Alive}},
		{"the process", "127.0.0.1", [2]roster.Presence{roster.Alive, roster.Unknown}},
		{"its copy", "127.0.0.2", [2]roster.Presence{roster.Gone, roster.Alive}},
		{"a closed port", "127.0.0.3", [2]roster.Presence{roster.Gone, roster.Alive}},
	} {
		if c.ip != "" {
			n.names.Store("pod", c.ip)
		}
		n.do(func() { n.Locate(original.self) })
		if got := next(t, n.locations); got != c.want {
			t.Errorf("the name leads to %s: found %v, want %v", c.nameLeadsTo, got, c.want)
		}
		n.do(func() { n.Probe(original.self) })
		if got := next(t, n.verdicts); got != roster.Alive {
			t.Errorf("the name leads to %s: a probe finds the process %v", c.nameLeadsTo, got)
		}
	}
}

// Leaders greet old addresses for good, and IP addresses are reused.
func TestAnOldAddressThatAnotherGroupHasTakenIsNoCauseForComplaint(t *testing.T) {
	f := newFleet(t)
	a, otherGroup := startNode(t, f, 0, 0), startNode(t, f, 1, 0)
	a.send(roster.Process{Bound: otherGroup.self.Bound}, "hello")
	require.Eventually(t, patience, "the dial to end", func() bool { return a.counts().Dropped == 2 })
	if a.counts().Rejected+otherGroup.counts().Rejected > 0 {
		t.Error("a peer was rejected")
	}
}
