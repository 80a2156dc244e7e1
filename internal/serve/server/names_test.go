package server

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
)

// promotePreferred restarts any voter that leads while slot 0, which is at addr, is ready to. Waiting for
// slot 0's turn would not do: on a busy machine it may be found slow, and be passed over for minutes.
func (g *group) promotePreferred(addr string) {
	g.await("slot 0 to be ready", func() bool {
		response, err := g.web.Get("http://" + fleet.HTTPAddr(addr) + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	for slot := 1; slot < fleet.Slots; slot++ {
		if g.status(slot).Role == voter.Leader {
			g.stops[slot]()
			g.start(g.config(slot))
			g.awaitReady(slot)
		}
	}
}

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
			g.promotePreferred(direct)
			c := g.dial(slot, false)
			defer c.Close()
			return c.check("GET k", "-MOVED 7629 "+direct) == nil
		}
	}
	g.await("a follower to give the bound address", redirects(1))
	g.await("the routing map to give it", func() bool {
		g.promotePreferred(direct)
		c := g.dial(1, false)
		defer c.Close()
		fmt.Fprint(c, "CLUSTER NODES\r\nQUIT\r\n")
		nodes, _ := io.ReadAll(c)
		return strings.Contains(string(nodes), fmt.Sprintf("%s@%d master", direct, port+fleet.PeerOffset))
	})

	g.start(namesake)
	g.await("the namesake to be held off", func() bool { s := g.status(0); return s.State == voter.Waiting && s.Grounds != "" })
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
	// On a crowded machine a leader may rightly hand over before it has swept. That shows
	// nothing, so it is started again. It fails if it leads for the whole wait and does not sweep.
	const tries = 3
	for try := range tries {
		if sweepsWhileItLeads(g, fmt.Sprint("ip", try)) {
			return
		}
	}
	t.Fatalf("it lost the leadership in each of %d tries", tries)
}

// sweepsWhileItLeads runs slot 0 under a name that leads elsewhere, and reports false if it stops leading too soon.
func sweepsWhileItLeads(g *group, alias string) (swept bool) {
	moved := g.config(0)
	moved.Host, moved.Bind = "localhost", netip.MustParseAddr("127.0.0.2")
	_, port, _ := fleet.SplitAddr(g.fleet.Addr(0, 0))
	direct := fleet.JoinAddr("127.0.0.2", port)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, moved) }()
	defer func() { cancel(); g.must(<-stopped) }()

	ask := func(command string) string {
		conn, err := net.Dial("tcp", direct)
		if err != nil {
			return ""
		}
		defer conn.Close()
		fmt.Fprint(conn, command, "\r\nQUIT\r\n")
		reply, _ := io.ReadAll(conn)
		return string(reply)
	}
	g.await("the routing map to give its bound address", func() bool {
		g.promotePreferred(direct)
		return strings.Contains(ask("CLUSTER NODES"), fmt.Sprintf("%s@%d myself,master", direct, port+fleet.PeerOffset))
	})
	whileItLeads := func(what, command, wanted string) (got bool) {
		g.await(what, func() bool {
			reply := ask(command)
			got = strings.Contains(reply, wanted)
			return got || strings.HasPrefix(reply, "-MOVED")
		})
		return got
	}
	return whileItLeads("a reservation", "ALIAS.RESERVE "+alias+" never-created", "$32") &&
		whileItLeads("it to be swept", "ALIAS.GET "+alias, "-1\r\n")
}

// No roster names either process, and no leader has refused one, since the group waits for `recover`.
func TestStatusListsAProcessWhoseNameLeadsToItsCopyInALatchedGroup(t *testing.T) {
	g := newGroup(t, fleet.Settings{RollCall: "manual"})
	g.form()
	for _, stop := range g.stops {
		stop()
	}
	original, namesake := g.config(0), g.config(0)
	original.Host, original.Bind = "localhost", netip.MustParseAddr("127.0.0.2")
	namesake.Host, namesake.Bind, namesake.Data = "localhost", netip.MustParseAddr("127.0.0.1"), t.TempDir()
	g.must(os.CopyFS(namesake.Data, os.DirFS(g.fleet.DataDir(0, 0))))
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, original) }()
	defer func() { cancel(); g.must(<-stopped) }()
	g.start(namesake)
	for slot := 1; slot < fleet.Slots; slot++ {
		g.start(g.config(slot))
	}
	g.await("the latch", func() bool { return g.status(1).State == voter.RecoveryRequired })
	operator := admin.NewClient(g.fleet)
	defer operator.Close()
	g.await("status to show both", func() bool { return len(operator.Look(ctx, 0)[0].Others) == 1 })
}
