package server

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
)

func TestARequestGoesOnlyToItsCallee(t *testing.T) {
	g := newGroup(t, secured)
	g.form()
	caller := adminapi.NewCaller(g.fleet, g.fleet.Login, 0)
	defer caller.Close()
	post := func(to adminapi.Callee, addr string) error {
		response, err := caller.DoAt(t.Context(), to, http.MethodPost, addr, adminapi.RestoreLoadPath, []byte("sessions"))
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	g.await("a seated voter to be called", func() bool { return post(adminapi.Callee{Seated: true}, g.fleet.Addr(0, 2)) == nil })

	// The thief proves a boot key of its own, and offers itself as every witness.
	stolen, err := g.fleet.Credentials(0, 2)
	g.must(err)
	ln, err := tls.Listen("tcp", "127.0.0.1:0", stolen.ServerTLS())
	g.must(err)
	defer ln.Close()
	addr := fleet.JoinAddr("127.0.0.1", ln.Addr().(*net.TCPAddr).Port-fleet.HTTPOffset)
	boot, key, _ := ed25519.GenerateKey(nil)
	status := g.status(2)
	for slot := range status.Roster.Seats.All() {
		status.Roster.Seats[slot].Voter.Process = roster.Process{Slot: slot, Boot: roster.BootKey(boot), Addr: addr}
	}
	var posts atomic.Int32
	go http.Serve(ln, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			posts.Add(1)
		}
		w.Header().Set(adminapi.ProofHeader, adminapi.Prove(key, *r.TLS))
		w.Write(binfmt.JSON(status))
	}))
	g.must(post(adminapi.Callee{}, addr)) // that connection must not serve the next two
	for _, to := range []adminapi.Callee{{Seated: true}, {Group: 1}} {
		if err := post(to, addr); err == nil || posts.Load() != 1 {
			t.Errorf("[callee] a request for %+v reached a thief of group 0", to)
		}
	}
}

// A request's login is signed by a hook in its context, for whichever connection that hook is shown.
func TestTheWitnessesOfASeatAreAskedOutsideTheRequestsContext(t *testing.T) {
	g := newGroup(t, secured)
	g.form()
	caller := adminapi.NewCaller(g.fleet, g.fleet.Login, 0)
	defer caller.Close()
	addr := g.fleet.Addr(0, 2)
	var strays atomic.Int32
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if got.Conn.RemoteAddr().String() != fleet.HTTPAddr(addr) {
			strays.Add(1)
		}
	}})
	g.await("a seated voter to be called", func() bool {
		response, err := caller.DoAt(ctx, adminapi.Callee{Seated: true}, http.MethodGet, addr, adminapi.StatusPath, nil)
		return err == nil && response.Body.Close() == nil
	})
	if n := strays.Load(); n > 0 {
		t.Errorf("the request's hook was shown %d connections to other voters", n)
	}
}
