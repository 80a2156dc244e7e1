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
	name = fmt.Sprintf("%s-%08x", name, rand.Uint32())
	muster, err := client.Dial(ctx, client.Options{Addrs: []string{musterAddr}, Owner: name, AttemptTimeout: attemptTimeout})
	if err != nil {
		return err
	}
	defer muster.Close()
	s := &smf{
		name:      name,
		muster:    muster,
		sessions:  client.JSON[pduSession](muster),
		leases:    client.Bytes(muster),
		addresses: muster.Pool(addressPool),
	}
	if err := s.addresses.Create(ctx, firstAddress, lastAddress, quarantine); err != nil {
		return err
	}
	if s.n4, err = associate(ctx, upfAddr, s.sawTraffic); err != nil {
		return err
	}
	if err := s.join(ctx); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())

	duties := []func(context.Context) error{s.keepLease, s.watchPeers, s.adoptInherited, s.markDormant, s.releaseExpired}
	failed := make(chan error, 1+len(duties))
	go func() { failed <- http.Serve(listener, s.api()) }()
	for _, duty := range duties {
		go func() { failed <- duty(ctx) }()
	}
	if err := <-failed; ctx.Err() == nil {
		return err
	}
	return nil
}

// api stands in for the service that the rest of a 5G core would call.
func (s *smf) api() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("PUT /sessions/{subscriber}", call(func(r *http.Request) (any, error) {
		return s.establish(r.Context(), r.PathValue("subscriber"))
	}))
	for name, start := range map[string]func(context.Context, string, time.Duration) error{"idle": s.idle, "quiet": s.quiet} {
		mux.Handle("POST /sessions/{subscriber}/"+name+"/{timer}", call(func(r *http.Request) (any, error) {
			timer, err := time.ParseDuration(r.PathValue("timer"))
			if err != nil {
				return pduSession{}, errors.Join(client.ErrRejected, err)
			}
			return pduSession{}, start(r.Context(), r.PathValue("subscriber"), timer)
		}))
	}
	mux.Handle("GET /dormant", call(func(r *http.Request) (any, error) { return s.countDormant(r.Context()) }))
	mux.Handle("GET /addresses/{ip}", call(func(r *http.Request) (any, error) {
		ip, err := netip.ParseAddr(r.PathValue("ip"))
		if err != nil {
			return pduSession{}, errors.Join(client.ErrRejected, err)
		}
		session, err := s.sessions.Lookup(r.Context(), s.addresses.Alias(ip.String()))
		return session.Value, err
	}))
	return mux
}

type call func(*http.Request) (any, error)

func (c call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch answer, err := c(r); {
	case err == nil:
		_ = json.NewEncoder(w).Encode(answer) // a caller that has gone will ask again
	case errors.Is(err, client.ErrRejected):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, client.ErrNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
