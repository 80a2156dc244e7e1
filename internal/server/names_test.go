package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"

	"example.com/muster/internal/admin"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/voter"
)

// The leader is called localhost but listens on 127.0.0.2, so its name leads to
// whoever listens on 127.0.0.1: at first nobody, and then a second process of that name.
func TestClientsAndStatusFindALeaderWhoseNameLeadsElsewhere(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	g.stops[0]()
	original, namesake := g.config(0), g.config(0)
	original.Host, original.Bind = "localhost", netip.MustParseAddr("127.0.0.2")
	namesake.Host, namesake.Bind, namesake.Data = "localhost", netip.MustParseAddr("127.0.0.1"), t.TempDir()
	_, port, _ := fleet.SplitAddr(g.fleet.Addr(0, 0))
	direct := fleet.JoinAddr("127.0.0.2", port)

	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, original) }()
	defer func() { cancel(); g.must(<-stopped) }()
	redirects := func(slot int) func() bool {
		return func() bool {
			c := g.dial(slot, false)
			defer c.Close()
			return c.check("GET k", "-MOVED 7629 "+direct) == nil
		}
	}
	g.await("a follower to give the bound address", redirects(1))
	g.await("the routing map to give it", func() bool {
		c := g.dial(1, false)
		defer c.Close()
		fmt.Fprint(c, "CLUSTER NODES\r\nQUIT\r\n")
		nodes, _ := io.ReadAll(c)
		return strings.Contains(string(nodes), fmt.Sprintf("%s@%d master", direct, port+fleet.PeerOffset))
	})

	g.start(namesake)
	g.await("the namesake to be refused", func() bool { return g.status(0).State == voter.Refused })
	g.await("it to send its clients on", redirects(0))
	operator := admin.NewClient(g.fleet)
	defer operator.Close()
	g.await("status to show both", func() bool {
		seen := operator.Look(ctx, 0)[0]
		return seen.Health == admin.Healthy && seen.Slots[0].Addr == direct && len(seen.Others) == 1
	})
}

func TestALeaderWhoseNameLeadsElsewhereStillSweepsAliases(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	g.stops[0]()
	moved := g.config(0)
	moved.Host, moved.Bind = "localhost", netip.MustParseAddr("127.0.0.2")
	_, port, _ := fleet.SplitAddr(g.fleet.Addr(0, 0))
	direct := fleet.JoinAddr("127.0.0.2", port)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, moved) }()
	defer func() { cancel(); g.must(<-stopped) }()

	replies := func(addr, command, prefix string) func() bool {
		return func() bool {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				return false
			}
			defer conn.Close()
			fmt.Fprint(conn, command, "\r\nQUIT\r\n")
			reply, _ := io.ReadAll(conn)
			return strings.Contains(string(reply), prefix)
		}
	}
	g.await("the routing map to give its bound address", replies(direct, "CLUSTER NODES", fmt.Sprintf("%s@%d myself,master", direct, port+fleet.PeerOffset)))
	g.await("a reservation", replies(direct, "ALIAS.RESERVE ip never-created", "$32"))
	g.await("it to be swept", replies(direct, "ALIAS.GET ip", "-1\r\n"))
}
