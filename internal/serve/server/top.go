package server

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/frontend/resp"
)

// loadNames say under which name a sample counts. It counts under none if that is empty.
var loadNames = map[string]func(frontend.Sample) string{
	adminapi.ByKey:  func(s frontend.Sample) string { return s.Key },
	adminapi.ByUser: func(s frontend.Sample) string { return s.User },
	adminapi.ByHashSlot: func(s frontend.Sample) string {
		if s.HashSlot == resp.NoHashSlot {
			return ""
		}
		return strconv.Itoa(s.HashSlot)
	},
	adminapi.ByClient: func(s frontend.Sample) string { // with no port, since a client has another for each group
		host, _, _ := net.SplitHostPort(s.Client.String())
		return strings.TrimSpace(s.User + "@" + host + " " + s.ClientName)
	},
}

func (s *server) top(_ http.ResponseWriter, r *http.Request) (any, error) {
	by := r.URL.Query().Get("by")
	period, _ := time.ParseDuration(r.URL.Query().Get("for"))
	if loadNames[by] == nil || period <= 0 || period > adminapi.LongestSampling {
		return nil, refusal{http.StatusBadRequest, fmt.Sprint("give by=key, hash-slot, user or client, and for=2s or up to ", adminapi.LongestSampling)}
	} else if err := s.checkMayReadNames(r); err != nil && by == adminapi.ByKey {
		return nil, err
	}
	begin := s.clients.BeginSampling
	if _, signer := s.signedDigest(r); signer != nil {
		begin = s.clients.BeginOperatorsSampling
	}
	end := begin()
	if end == nil {
		return nil, errors.New("too many others are sampling this voter; try again")
	}
	began := time.Now()
	select {
	case <-time.After(period):
	case <-r.Context().Done():
	}
	samples, stride := end()
	return busiest(samples, loadNames[by], float64(stride)/time.Since(began).Seconds()), nil
}

// busiest adds up some samples, each of which stands for so many commands a second.
func busiest(samples []frontend.Sample, nameOf func(frontend.Sample) string, each float64) adminapi.Top {
	byName := map[string]adminapi.Load{}
	for _, sample := range samples {
		if name := nameOf(sample); name != "" {
			load := byName[name]
			byName[name] = adminapi.Load{Name: []byte(name), PerSecond: load.PerSecond + each, WritesPerSecond: load.WritesPerSecond + each*oneIf(sample.Writes)}
		}
	}
	loads := slices.SortedFunc(maps.Values(byName), func(a, b adminapi.Load) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return adminapi.Top{PerSecond: each * float64(len(samples)), Loads: loads[:min(len(loads), adminapi.MaxLoads)]}
}
