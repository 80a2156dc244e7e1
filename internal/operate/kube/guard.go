package kube

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
)

const (
	// GuardPort is where a guard's pod listens.
	GuardPort = 8443
	// probeTimeout is longer than a voter takes to say no. The API server waits for two probes and an electionTime.
	probeTimeout = 3 * time.Second
	electionTime = 2 * time.Second
	maxReview    = 128 << 10
)

// A Guard is an admission webhook. It refuses the eviction of a ready voter unless the other four are ready and up to date.
// A disruption budget says the same, but goes by Kubernetes' view, in which a dead node's pods stay ready for most of a minute.
// A guard holds no credential of the fleet, and has no say in who votes.
type Guard struct {
	// Load is called for each eviction, so that a guard follows a resize.
	Load func() (*fleet.Config, error)
}

func (g Guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var review struct{ Request struct{ UID, Name string } }
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxReview)).Decode(&review); err != nil {
		http.Error(w, "this is not an AdmissionReview: "+err.Error(), http.StatusBadRequest)
		return
	}
	f, err := g.Load()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	response := map[string]any{"uid": review.Request.UID, "allowed": true}
	if err := checkEviction(r.Context(), f, review.Request.Name); err != nil {
		// A drain tries again after this code, as it does for a budget.
		response["allowed"] = false
		response["status"] = map[string]any{"code": http.StatusTooManyRequests, "reason": "TooManyRequests", "message": err.Error()}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(map[string]any{"apiVersion": "admission.k8s.io/v1", "kind": "AdmissionReview", "response": response})
}

func checkEviction(ctx context.Context, f *fleet.Config, podName string) error {
	for v := range f.Everyone() {
		if v.String()+"-0" != podName {
			continue
		}
		ready := probe(ctx, f.Peers(v.Group))
		if !ready[v.Slot] && sleep(ctx, electionTime) { // its leader may just have died
			ready = probe(ctx, f.Peers(v.Group))
		}
		if slot := slices.Index(ready, false); slot >= 0 && ready[v.Slot] {
			return fmt.Errorf("%v is not ready, or is behind, so %v cannot be spared", fleet.Voter{Group: v.Group, Slot: slot}, v)
		}
	}
	return nil
}

var probes = &http.Transport{
	DisableKeepAlives: true,
	DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return resolver.Default.Dial(ctx, net.Dialer{Timeout: probeTimeout}, addr)
	},
}

func probe(ctx context.Context, addrs []string) []bool {
	ready := make([]bool, len(addrs))
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var asking sync.WaitGroup
	for slot, addr := range addrs {
		asking.Go(func() {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+fleet.HTTPAddr(addr)+adminapi.ReadyPath+"?"+adminapi.UpToDateQuery, nil)
			if err != nil {
				return
			}
			if response, err := probes.RoundTrip(request); err == nil {
				response.Body.Close()
				ready[slot] = response.StatusCode == http.StatusOK
			}
		})
	}
	asking.Wait()
	return ready
}
