package server

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/serve/frontend"
)

var secured = fleet.Settings{ClientTLS: "required", ClientPassword: "required"}

func TestAGroupServesThroughItsLeadersRestart(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	var before adminapi.Status
	key := "{n}" // each try has its own, since an election may leave a write in doubt
	first := g.withLeader(func(leader int) error {
		key += "+"
		writes := g.status(leader).Counters.Writes
		if err := g.dial(leader, false).check("INCR "+key, ":1"); err != nil {
			return err
		}
		if before = g.status(leader); before.Counters.Writes != writes+1 || before.PID != os.Getpid() || before.Fleet != g.fleet.Name {
			return fmt.Errorf("status is %+v", before)
		}
		return g.dial((leader+1)%fleet.Slots, false).check("INCR "+key, "-MOVED 3432 "+g.fleet.Addr(0, leader))
	})

	g.stops[first]()
	g.withLeader(func(leader int) error { return g.dial(leader, false).check("INCRBY "+key+" 0", ":1\r") })

	g.start(g.config(first))
	g.awaitReady(first)
	if got := g.get(first, "/readyz").header.Get("Muster-Generation"); got != strconv.FormatUint(before.Generation+1, 10) {
		t.Errorf("generation %d came back as %q", before.Generation, got)
	}
}

func TestOnlyProbesGetByWithoutTLSAndAPassword(t *testing.T) {
	g := newGroup(t, secured)
	g.form()
	for _, c := range []struct {
		method, prefix, path string
		want                 int
	}{
		{"GET", "http://", "/livez", http.StatusOK},
		{"GET", "http://", "/readyz", http.StatusOK},
		{"GET", "https://", "/readyz", http.StatusOK},
		{"GET", "http://u:" + g.password + "@", "/v1/status", http.StatusForbidden},
		{"GET", "https://", "/v1/status", http.StatusUnauthorized},
		{"GET", "https://default:wrong@", "/metrics", http.StatusUnauthorized},
		{"POST", "https://", "/v1/survey", http.StatusUnauthorized},
		{"POST", "https://", "/v1/order", http.StatusUnauthorized},
		{"GET", "https://default:" + g.password + "@", "/debug/pprof/", http.StatusNotFound},
	} {
		if got := g.fetch(c.method, c.prefix, 0, c.path, nil); got.code != c.want {
			t.Errorf("%s %s%s: got %d %q, want %d", c.method, c.prefix, c.path, got.code, got.body, c.want)
		}
	}
	if got := g.post(0, "/v1/order", orders.ReplaceOrder(g.fleet.Name, 0, g.status(0).Self.Boot)); got.code != http.StatusForbidden {
		t.Errorf("an unsigned order got %d %q", got.code, got.body)
	}

	leader := g.withLeader(func(leader int) error {
		g.expect(g.dial(leader, false), "PING", "-ERR this voter needs TLS")
		c := g.dial(leader, true)
		g.expect(c, "SET imsi-001 subscriber-data", "-NOAUTH")
		g.expect(c, "AUTH "+g.password, "+OK")
		return c.check("SET imsi-001 subscriber-data", "+OK")
	})

	told := g.logs.String() + g.get(leader, "/metrics").body + g.get(leader, "/v1/status").body
	for _, secret := range []string{g.password, "imsi-001", "subscriber-data"} {
		if strings.Contains(told, secret) {
			t.Errorf("%q is in the log, the metrics or the status", secret)
		}
	}
}

func TestAtTheLimitUnauthenticatedConnectionsMakeWayAndThenNewcomersAreToldWhy(t *testing.T) {
	g := newGroup(t, fleet.Settings{ClientPassword: "required"})
	cfg := g.config(0)
	cfg.MaxClients = 1
	g.start(cfg)
	anonymous := g.dial(0, false)
	g.expect(anonymous, "GET k", "-NOAUTH")
	known := g.dial(0, false)
	g.expect(known, "AUTH "+g.password, "+OK")
	if reply, err := anonymous.replies.ReadString('\n'); err == nil {
		t.Errorf("the unauthenticated client is still served: %q", reply)
	}
	if reply, _ := g.dial(0, false).replies.ReadString('\n'); reply != "-"+string(frontend.TooManyClients)+"\r\n" {
		t.Errorf("one client too many got %q", reply)
	}
	g.expect(known, "PING", "+PONG")
}

func TestAVoterThatCannotStartSaysWhatToDo(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	taken, err := net.Listen("tcp", fleet.HTTPAddr(g.fleet.Addr(0, 0)))
	g.must(err)
	defer taken.Close()
	certificate := func(slot int) string {
		return filepath.Join(filepath.Dir(g.fleet.TrustPath()), fleet.Voter{Slot: slot}.String()+".pem")
	}
	g.must(os.Rename(certificate(2), certificate(1)))
	elsewhere := g.config(3)
	elsewhere.Bind = netip.MustParseAddr("192.0.2.1")
	for want, cfg := range map[string]Config{
		"choose others with --port":    g.config(0),
		"the certificate is for g0-s2": g.config(1),
		"put it back":                  g.config(2),
		"not this machine's address":   elsewhere,
		"there is no slot 5":           g.config(5),
	} {
		if err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	taken.Close()
	g.start(g.config(0)) // the failed start must have let go of its other ports
}

func TestAVoterWithAnUnusableDiskStaysUpAndSaysSo(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	cfg := g.config(0)
	cfg.Data = filepath.Join(g.fleet.TrustPath(), "not a directory")
	g.start(cfg)
	g.await("the reason", func() bool { return strings.Contains(g.status(0).Reason, "data directory cannot be used") })
	if got := g.get(0, "/readyz"); got.code != http.StatusServiceUnavailable {
		t.Errorf("/readyz got %d %q", got.code, got.body)
	}
}

func TestAWildcardListenerClaimsOnlyAnAddressThatIsItsOwn(t *testing.T) {
	wildcard := netip.IPv4Unspecified()
	for host, want := range map[string]string{"127.0.0.1": "127.0.0.1", "192.0.2.1": "0.0.0.0"} {
		own, _ := (&Config{Bind: wildcard, Host: host}).findAddresses(new(resolver.Resolver))
		if got := own.bound; got.String() != want {
			t.Errorf("known as %s, it is bound at %v, want %s", host, got, want)
		}
	}
}

func TestSnapshotsRestInProportionToTheirSteps(t *testing.T) {
	var now, rested time.Duration
	p := pacer{now: func() time.Duration { return now }, sleep: func(d time.Duration) { now, rested = now+d, d }}
	for _, c := range []struct {
		step   time.Duration
		urgent bool
		want   time.Duration
	}{
		{time.Millisecond, false, 0},
		{2 * time.Millisecond, false, 6 * time.Millisecond},
		{10 * time.Millisecond, true, 10 * time.Millisecond},
		{time.Millisecond, true, 0},
		{time.Minute, false, 0},
	} {
		now, rested = now+c.step, 0
		if p.pace(1<<20, c.urgent); rested != c.want {
			t.Errorf("rested %v after a step of %v, want %v", rested, c.step, c.want)
		}
	}
}

func TestHeadroomFollowsTheRateOfGarbage(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		name          string
		live, garbage uint64
		want          int
	}{
		{"empty", 2 * mib, 0, leastPercent},
		{"usual load", 36 * mib, 2 * mib, leastPercent},
		{"usual load, small heap", 8 * mib, 2 * mib, 75},
		{"peak", 64 * mib, 300 * mib, 200},
		{"a million sessions at peak", 1200 * mib, 360 * mib, 30},
	} {
		if got := gcPercent(c.live, c.garbage); got != c.want {
			t.Errorf("%s: GOGC is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAVoterThatHasLongBeenStalledIsNotServing(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	g.await("it to serve", func() bool { return g.status(0).State == "serving" })
	g.logs.Lock() // the loop will stop at its next log line, as it might at a disk
	defer g.logs.Unlock()
	go g.stops[0]()
	g.await("the hang to show", func() bool { return strings.Contains(g.status(0).Reason, "long been stalled") })
}

func TestAStalledVoterIsAliveButNotReadyAndSaysSo(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	g.status(0)
	g.logs.Lock() // the loop will stop at its next log line, as it might at a disk
	defer g.logs.Unlock()
	go g.stops[0]()
	g.await("the stall to show", func() bool { return g.status(0).Stalled })
	if live, ready := g.get(0, "/livez"), g.get(0, "/readyz"); live.code != http.StatusOK || ready.code != http.StatusServiceUnavailable {
		t.Errorf("/livez got %d and /readyz got %d", live.code, ready.code)
	}
}

// Nobody asks for its status between the loss of its leader and the stall. /readyz takes no view.
func TestAVoterThatStallsAfterItHasLostItsLeaderDoesNotSayThatItServes(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	g.form()
	time.Sleep(2 * namesGap) // saving the addresses takes a view, which would hide the bug
	g.await("it to serve", func() bool { return g.status(0).State == "serving" })
	for _, stop := range g.stops[1:] {
		stop()
	}
	g.await("it to give up on the others", func() bool { return strings.Contains(g.logs.String(), `more of its slots" group=0 slot=0`) })
	g.get(0, "/readyz") // so the turn that logged that has ended
	g.logs.Lock()       // the loop will stop at its next log line, as it might at a disk
	defer g.logs.Unlock()
	go g.stops[0]()
	g.await("the stall to begin", func() bool { return strings.Contains(g.get(0, "/readyz").body, "no answer") })
	if s := g.status(0); s.State == "serving" {
		t.Errorf("it says that it serves: %s", s.Reason)
	}
}
