package client

import (
	"io"
	"net"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

// oneGroup returns a client that is closed, so that it connects to nobody, and whose map gives every hash slot to group 0.
func oneGroup() (*Client, *group) {
	c := newClient(Options{})
	c.cancel()
	c.adopt(&layout{anchors: []anchor{{key: "{a}"}}, voters: map[int][]string{0: {"a:1"}}, owners: make([]int, keyspace.HashSlots)})
	return c, c.fleet.byNumber[0]
}

func TestARedirectToAnotherGroupCorrectsOneHashSlot(t *testing.T) {
	c, first := oneGroup()
	if c.redirected(first, &call{hashSlot: 7}, errorReply("MOVED 7 a:2")) || c.fleet.owners[7].Load() != first {
		t.Error("[map] a change of leader is taken for a move")
	}
	c.redirected(first, &call{hashSlot: 7}, errorReply("MOVED 7 b:1 5"))
	if owner := c.fleet.owners[7].Load(); owner.number != 5 || owner.route.leader != "b:1" || c.fleet.owners[8].Load() != first {
		t.Errorf("[map] the hash slot belongs to group %d at %s, or another has changed too", owner.number, owner.route.leader)
	}
}

func TestAnAnchorThatHasChangedHasTheMapFetchedAgain(t *testing.T) {
	for anchor, want := range map[string]int{"{a}": 0, "{b}": 1} {
		c, first := oneGroup()
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		go io.WriteString(far, "*5\r\n:1\r\n:1\r\n$3\r\na:1\r\n*0\r\n$3\r\n"+anchor+"\r\n")
		_, err := first.askRoute(t.Context(), &socket{Conn: near, addr: "a:1", loggedIn: true, in: make([]byte, 0, minRead)})
		if near.Close(); err != nil || len(c.fleet.outdated) != want {
			t.Errorf("[map] with the anchor %s, %d fetches are due (%v)", anchor, len(c.fleet.outdated), err)
		}
	}
}
