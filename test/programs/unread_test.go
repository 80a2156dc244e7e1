//go:build full

package programs

import (
	"context"
	"net"
	"sync"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/serve/proxy"
)

// unreadable is a fleet whose reads of keys end as they do when a group stays down for the proxy's whole timeout.
type unreadable struct{ client.Raw }

func (unreadable) Read(context.Context, [][]byte) ([]byte, error) { return nil, client.ErrUnavailable }

func TestOpenBugRTPEngineGivesUpACallThatItCouldNotRead(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	r := newRTPEngine(s).(*rtpEngine)
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	s.startProxy(f)
	running := r.start()
	must(t, r.serve(batch{0, 1}))
	running.kill()
	isSaved := func() bool {
		count, err := s.database().Exists(t.Context(), imsi(0)).Result()
		must(t, err)
		return count == 1
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	fleet := unreadable{rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}}).Raw()}
	failing := proxy.New(proxy.Config{Fleet: fleet, Databases: proxy.Databases{1: "program:"}, Timeout: patience})
	var serving sync.WaitGroup
	serving.Go(func() { _ = failing.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	reads := "--redis=" + listener.Addr().String() + "/1"

	running = r.startWith(reads)
	_, err = r.order("command", "query", "call-id", imsi(0))
	openbug.Shows(t, err != nil, "rtpengine serves without a call that is saved: %v", err)
	running.kill()
	if !isSaved() {
		t.Fatal("the proxy that failed the read let rtpengine delete the call")
	}

	r.startWith(reads, "--redis-write="+s.Password+"@"+s.storeAddr()+"/1")
	openbug.Shows(t, !isSaved(), "rtpengine deleted the call through another proxy")
}
