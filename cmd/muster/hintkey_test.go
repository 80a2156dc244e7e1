package main

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
)

// A voter reads its files when it is asked for its status.
func TestVotersReadTheLastKeyForHintsBeforeTheNextBegins(t *testing.T) {
	dir := t.TempDir()
	var addrs []string
	var first sync.Once
	begun := make(chan bool, 1)
	for slot := range fleet.Slots {
		host := fmt.Sprint("127.0.0.", 2+slot)
		port, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		voter := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			first.Do(func() {
				_, err := os.Stat(filepath.Join(dir, "credentials", "hints.changing"))
				begun <- err == nil
			})
			w.WriteHeader(http.StatusServiceUnavailable)
		})}
		go voter.Serve(port)
		defer voter.Close()
		addrs = append(addrs, fleet.JoinAddr(host, port.Addr().(*net.TCPAddr).Port-2))
	}
	f, err := fleet.Init(dir, fleet.Options{Groups: 1, Voters: [][]string{addrs}, Unbundled: true, Unenrolled: true})
	require.NoError(t, err)
	require.NoError(t, renewHintKey(t.Context(), f, true))
	if <-begun {
		t.Error("no voter was asked until the change had begun")
	}
}
