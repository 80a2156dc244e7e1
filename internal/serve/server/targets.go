package server

import (
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
)

// targets lists every voter for Prometheus: at its home, and where the routing map says that it runs. A group
// that owns hash slots is listed even if fleet.toml has retired it, since that file may be old.
func (s *server) targets(w http.ResponseWriter, _ *http.Request) {
	layout, routing := s.credentials.RereadLayout(), s.gossip.Map()
	var all adminapi.Targets
	for group, addrs := range layout.Voters {
		if group >= layout.Groups && len(routing.Keyspace.RangesOf(group)) == 0 {
			continue
		}
		if group < routing.Groups() {
			addrs = slices.Concat(addrs, routing.Route(group).Members[:])
		}
		for _, addr := range addrs {
			if addr != "" {
				all.Targets = append(all.Targets, fleet.HTTPAddr(addr))
			}
		}
	}
	for _, addr := range slices.Concat(layout.WitnessVoters...) {
		all.Targets = append(all.Targets, fleet.HTTPAddr(addr))
	}
	slices.Sort(all.Targets)
	all.Targets = slices.Compact(all.Targets)
	writeJSON(w, []adminapi.Targets{all})
}
