package client

import (
	"net"
	"testing"
)

func TestOnlySoManyGroupsKeepSparesAndAnUnusedOneMakesRoom(t *testing.T) {
	c, now := newClient(Options{}), clock()+spareLife/2
	var groups []*group
	for number := range placesInClient + 1 {
		g := newGroup(c, number, []string{"leader", "follower"})
		defer g.close()
		ours, _ := net.Pipe()
		g.conn, g.spares.calls = &conn{socket: new(socket)}, steadyCalls
		g.keepSpare(&socket{Conn: ours, addr: "follower"})
		g.tendSpare(now)
		groups = append(groups, g)
	}
	first, last := groups[0], groups[placesInClient]
	if !first.spares.placed || last.spares.placed {
		t.Fatalf("placed: the first %v, the one too many %v", first.spares.placed, last.spares.placed)
	}
	now += 2 * spareLife
	last.tendSpare(now)
	if len(last.spares.idle) > 0 {
		t.Error("a group with no place has kept a connection that it does not use")
	}
	first.tendSpare(now)
	if len(first.spares.idle) > 0 || !last.takePlace() {
		t.Error("a group that is no longer used has kept its place")
	}
}
