//go:build full

package client_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAWriteThatWasReceivedLongAgoIsNotSent(t *testing.T) {
	t.Parallel()
	raw := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}).Raw()
	write := wordsOf("SESSION.CREATE " + rand.Text() + " smf v ID repeat")
	if reply, err := raw.Write(client.ReceivedAt(t.Context(), time.Now().Add(-100*time.Second)), write); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an old write got %q, %v", reply, err)
	}
	must(raw.Write(client.ReceivedAt(t.Context(), time.Now().Add(-time.Second)), write))
}
