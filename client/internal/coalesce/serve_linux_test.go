package coalesce

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"example.com/muster/internal/lab/require"

	"example.com/muster/internal/store/cacheline"
)

// There are more connections than one turn reads, and the longest echoes fill the kernel's buffers.
func TestServedConnectionsLoseNothing(t *testing.T) {
	p := start(t)
	var all sync.WaitGroup
	for n := range 2 * shortReadsInTurn {
		near, far := pair(t, p)
		sent := make([]byte, max(16<<20>>n, n))
		rand.Read(sent)
		Gather(near)
		all.Go(func() { io.CopyN(far, far, int64(len(sent))); far.Close() })
		all.Go(func() {
			near.Write(sent[:len(sent)/2])
			Flush(near, false)
			near.Write(sent[len(sent)/2:])
			Flush(near, true)
		})
		all.Go(func() {
			got, buffer := []byte(nil), make([]byte, 4096)
			err := Serve(near, cacheline.Footprint{}, func(*Attendant) error {
				n, err := near.Read(buffer)
				got = append(got, buffer[:n]...)
				return err
			})
			if err != io.EOF || !bytes.Equal(got, sent) {
				t.Errorf("%d of %d bytes came back: %v", len(got), len(sent), err)
			}
		})
	}
	all.Wait()
}

func TestAFullSocketHoldsUpOnlyAFlushThatMayWaitAndCloseEndsThat(t *testing.T) {
	near, _ := pair(t, start(t))
	Gather(near)
	near.Write(make([]byte, 64<<20))
	all, err := Flush(near, false)
	require.NoError(t, err)
	if all {
		t.Fatal("it sent everything to a peer that reads nothing")
	}
	errs := make(chan error)
	go func() {
		errs <- Serve(near, cacheline.Footprint{}, func(*Attendant) error { _, err := near.Read(make([]byte, 1)); return err })
	}()
	go func() { _, err := Flush(near, true); errs <- err }()
	near.Close()
	for range 2 {
		if err := <-errs; !errors.Is(err, net.ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}
