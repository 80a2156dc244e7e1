//go:build full

package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAWornConnectionIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: secured})
	f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password())})
	var sent atomic.Int64
	increment := func() string {
		sent.Add(1)
		return string(must(c.Raw().Write(t.Context(), [][]byte{[]byte("INCR"), []byte("k")})))
	}
	increment()
	for range 3 {
		inUse, callers := c.Wear("k"), new(sync.WaitGroup)
		for range 16 {
			callers.Go(func() {
				for inUse() && t.Context().Err() == nil {
					increment()
				}
			})
		}
		f.Await("the worn connection is closed", func() error {
			if inUse() {
				return errors.New("it is open")
			}
			return nil
		})
		callers.Wait()
	}
	if got := increment(); got != fmt.Sprintf(":%d\r\n", sent.Load()) {
		t.Errorf("%d increments have left %q", sent.Load(), got)
	}
}
