//go:build full

package programs

import (
	"bytes"
	"context"
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/serve/proxy"
)

// saveOneCall leaves a call in the site's store, and no rtpengine running.
func saveOneCall(s *site) *rtpEngine {
	r := newRTPEngine(s).(*rtpEngine)
	running := r.start()
	must(s, r.serve(batch{0, 1}))
	running.kill()
	return r
}

// An outage is a fleet that answers no GET until a while after it is asked.
type outage struct {
	client.Raw
	lasts time.Duration
}

func (o outage) Read(ctx context.Context, words [][]byte) ([]byte, error) {
	if string(words[0]) != "GET" {
		return o.Raw.Read(ctx, words)
	}
	select {
	case <-ctx.Done():
		return nil, &client.GroupError{Err: client.ErrUnavailable}
	case <-time.After(o.lasts):
		return o.Raw.Read(ctx, words)
	}
}

func TestRTPEngineRestoresACallAcrossAnOutageThatOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	s, f := newSite(t), rigtest.New(t, rig.Options{})
	f.Boot()
	s.startProxy(f)
	r := saveOneCall(s)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	fleet := outage{rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}).Raw(), 3 * time.Second}
	late := proxy.New(proxy.Config{Fleet: fleet, Databases: proxy.Databases{1: "program:"}, Timeout: time.Second})
	var serving sync.WaitGroup
	serving.Go(func() { _ = late.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)

	r.startWith("--redis="+listener.Addr().String()+"/1", "--redis-write="+s.Password+"@"+s.storeAddr()+"/1")
	must(t, r.verify(batch{0, 1}))
}

// dyingAtTheFirstGet returns an address that leads to the site's store, and whose connections end at a GET.
func (s *site) dyingAtTheFirstGet() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(s, err)
	s.Cleanup(func() { listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", s.storeAddr())
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		for buf := make([]byte, 4096); ; {
			n, err := near.Read(buf)
			if err != nil || bytes.Contains(buf[:n], []byte("\nGET\r")) {
				return
			}
			_, _ = far.Write(buf[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestRTPEngineGoesOnWithoutACallIfItsStoreDiesAsItStarts(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*site){
		"Muster": func(s *site) {
			f := rigtest.New(s, rig.Options{})
			f.Boot()
			s.startProxy(f)
		},
		"Redis": func(s *site) {
			s.startStore(rigtest.Need(s, "redis-server", "redis-server"),
				"--bind", "127.0.0.1", "--port", strconv.Itoa(s.Port), "--save", "", "--requirepass", s.Password)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			start(s)
			r := saveOneCall(s)
			r.startWith("--redis=" + s.Password + "@" + s.dyingAtTheFirstGet() + "/1")
			if reply, err := r.order("command", "query", "call-id", imsi(0)); err == nil || reply == "" {
				t.Errorf("rtpengine should say that it has no such call, but gives %q, %v", reply, err)
			}
		})
	}
}
