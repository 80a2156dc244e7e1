package client_test

import (
	"context"
	"flag"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9/logging"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// calmFleet is shared by the examples and the tests that harm no voter. They use fixed keys.
var calmFleet func() *rig.Fleet

func TestMain(m *testing.M) {
	logging.Disable()
	_ = flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), 12))) // many tests keep a whole fleet busy
	os.Exit(rigtest.EachCount(func() int {
		stop := func() {}
		defer func() { stop() }()
		calmFleet = sync.OnceValue(func() (f *rig.Fleet) {
			f, stop = rigtest.ForExamples(rig.Options{Groups: 2, Settings: rigtest.Calm})
			return f
		})
		return m.Run()
	}))
}

// voterAddr stands for an address such as 127.0.0.1:7000.
func voterAddr() string { return calmFleet().Config.Addr(0, 0) }

// connect is the first lines of the package's example.
func connect() *client.Client {
	return must(client.Dial(context.Background(), client.Options{Addrs: []string{voterAddr()}}))
}

func must[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}
