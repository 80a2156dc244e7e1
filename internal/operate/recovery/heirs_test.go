package recovery

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/binfmt"
)

// A fixedReply answers every request with its bytes.
type fixedReply []byte

func (text fixedReply) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(text))}, nil
}

func TestHeirsBeyondTheLongestReplyAreAllVisited(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	heirs := make([]adminapi.Heir, 100_000)
	for i := range heirs {
		heirs[i] = adminapi.Heir{Alias: fmt.Appendf(nil, "guti-%024d", i), Key: fmt.Appendf(nil, "imsi-%015d", i)}
	}
	c, text := admin.NewClient(f), binfmt.JSON(heirs)
	for _, reply := range [][]byte{text, text[:len(text)-1]} {
		c.Caller.Plain = fixedReply(reply)
		visited := 0
		err := readHeirs(context.Background(), c, 0, f.Addr(0, 0), nil, func(adminapi.Heir) { visited++ })
		if isWhole := len(reply) == len(text); (err == nil) != isWhole || visited != len(heirs) {
			t.Errorf("%d bytes of %d give %d heirs: %v", len(reply), len(text), visited, err)
		}
	}
}
