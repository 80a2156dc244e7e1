package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"time"

	"example.com/muster/client"
)

// runInstance prints the URL of its API, and serves until ctx ends or anything fails.
func runInstance(ctx context.Context, name, musterAddr, upfAddr string) error {
	muster, err := client.Dial(ctx, client.Options{Addrs: []string{musterAddr}, AttemptTimeout: attemptTimeout})
	if err != nil {
		return err
	}
	defer muster.Close()
	s := &smf{
		name:     fmt.Sprintf("%s-%08x", name, rand.Uint32()),
		sessions: client.JSON[pduSession](muster),
		leases:   client.Bytes(muster),
	}
	if s.n4, err = associate(ctx, upfAddr, s.sawTraffic); err != nil {
		return err
	}
	if err := s.join(ctx, muster); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())

	failed := make(chan error, 4)
	go func() { failed <- http.Serve(listener, s.api()) }()
	go func() { failed <- s.keepLease(ctx) }()
	go func() { failed <- s.watchPeers(ctx) }()
	go func() { failed <- s.releaseExpired(ctx) }()
	if err := <-failed; ctx.Err() == nil {
		return err
	}
	return nil
}

// api stands in for the service that the rest of a 5G core would call.
func (s *smf) api() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /sessions/{subscriber}", call(func(r *http.Request) (pduSession, error) {
		return s.establish(r.Context(), r.PathValue("subscriber"))
	}))
	mux.Handle("POST /sessions/{subscriber}/idle/{timer}", call(func(r *http.Request) (pduSession, error) {
		timer, err := time.ParseDuration(r.PathValue("timer"))
		if err != nil {
			return pduSession{}, errors.Join(client.ErrRejected, err)
		}
		return pduSession{}, s.idle(r.Context(), r.PathValue("subscriber"), timer)
	}))
	mux.Handle("GET /addresses/{ip}", call(func(r *http.Request) (pduSession, error) {
		ip, err := netip.ParseAddr(r.PathValue("ip"))
		if err != nil {
			return pduSession{}, errors.Join(client.ErrRejected, err)
		}
		session, err := s.sessions.Lookup(r.Context(), ipAlias(ip))
		return session.Value, err
	}))
	return mux
}

type call func(*http.Request) (pduSession, error)

func (c call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch session, err := c(r); {
	case err == nil:
		_ = json.NewEncoder(w).Encode(session) // a caller that has gone will ask again
	case errors.Is(err, client.ErrRejected):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, client.ErrNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
