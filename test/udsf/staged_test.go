//go:build full

package udsf

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	nudsf "example.com/muster/internal/serve/udsf"
	"example.com/muster/internal/serve/udsf/sbi"
)

// A staged gateway runs in the test's process, so that the test can force a race by acting between its calls to the fleet.
type staged struct {
	*gateway
	fleet *client.Client
	hook  atomic.Pointer[client.Hook]
	// stop ends it, and returns the error with which it had ended.
	stop func() error
}

func stage(t *testing.T, f *rig.Fleet, options client.Options) *staged {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	g := &staged{gateway: &gateway{
		t: t, storage: storageOf(t), root: "http://" + listener.Addr().String(),
		log: filepath.Join(rigtest.Dir(t), "udsf.log"), client: &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2()}},
	}}
	options.Addrs, options.Hook = f.Config.Voters[0], func(ctx context.Context, c client.Command) func(client.Result) {
		if hook := g.hook.Load(); hook != nil {
			return (*hook)(ctx, c)
		}
		return nil
	}
	g.fleet = rigtest.Dial(t, options)
	log, err := os.Create(g.log)
	must(t, err)
	server, err := nudsf.New(t.Context(), nudsf.Config{
		Fleet: g.fleet, Storages: []string{g.storage}, Root: g.root, Instance: amf, Timeout: 80 * time.Second, MaxRequests: 1024,
		Callbacks: sbi.Networks{netip.MustParsePrefix("127.0.0.0/8")}, Log: slog.New(slog.NewTextHandler(log, nil)),
	})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- server.Serve(ctx, listener) }()
	g.stop = sync.OnceValue(func() error {
		defer log.Close()
		g.client.CloseIdleConnections()
		cancel()
		return <-ended
	})
	t.Cleanup(func() {
		if err := g.stop(); t.Failed() {
			t.Logf("the gateway ended with %v. Its log:\n%.4000s", err, g.logged())
		}
	})
	return g
}

func calmStage(t *testing.T) *staged {
	t.Parallel()
	freeConsumersAfter(t)
	return stage(t, calmFleet(), client.Options{})
}

func (g *staged) watch(hook client.Hook) { g.hook.Store(&hook) }

// key returns the stored form of a path like records/1.
func (g *gateway) key(path string) string { return "udsf:" + g.storage + "/" + path }

// before holds up the gateway's next such command, on a key that begins with a path, while a step runs.
func (g *staged) before(command, path string, step func()) {
	var taken atomic.Bool
	g.watch(func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == command && strings.HasPrefix(c.Key, g.key(path)) && !taken.Swap(true) {
			step()
		}
		return nil
	})
	g.t.Cleanup(func() {
		if !taken.Load() {
			g.t.Errorf("the gateway sent no %s of %s", command, path)
		}
	})
}

// behind returns a way to the calm fleet's sessions that passes no gateway.
func behind(t *testing.T) *client.Store[[]byte] {
	return client.Bytes(rigtest.Dial(t, client.Options{Addrs: calmFleet().Config.Voters[0]}))
}
