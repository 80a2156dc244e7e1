package server

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/witness"
)

const sightingsTimeout, longestSightings = 2 * time.Second, 16 << 10

// askWhereWitnessIs asks another voter of this group, at its bound address. A process that has just started
// knows a witness only by its names, and DNS may be out of date for all five. It runs on the loop.
func (s *server) askWhereWitnessIs(w int) {
	_, _, r := s.voter.Leadership()
	if r == nil {
		return
	}
	other := r.Seats[(s.cfg.Slot+1+rand.N(r.Slots()-1))%r.Slots()].Voter.DirectAddr()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), sightingsTimeout)
		defer cancel()
		caller := s.newCaller(sightingsTimeout)
		defer caller.Close()
		response, err := caller.Do(ctx, http.MethodGet, other, fmt.Sprint(adminapi.MembersPath, witness.Group(w)), nil)
		if err != nil {
			return // it will ask another
		}
		defer response.Body.Close()
		var addrs []string
		if json.NewDecoder(bounded.NewReader(response.Body, longestSightings)).Decode(&addrs) == nil {
			s.loop.Post(func() { s.witnesses.Suggest(w, addrs) })
		}
	}()
}

// sightings answers with the client addresses at which this process has seen those of a group across its links.
func (s *server) sightings(_ http.ResponseWriter, r *http.Request) (any, error) {
	group, err := strconv.Atoi(r.PathValue("group"))
	w, isWitness := witness.Of(group)
	if err != nil || isWitness == s.isWitness() {
		return nil, refusal{http.StatusNotFound, "there is no such group"}
	}
	return ask(r.Context(), s, readyTimeout, func(answer func([]string, error)) {
		var seen []roster.Process
		if isWitness {
			seen = s.witnesses.Sightings(w)
		} else {
			seen = s.groups.Strays(group)
		}
		addrs := []string{}
		for _, p := range seen {
			addrs = append(addrs, slices.Compact([]string{p.Addr, p.DirectAddr()})...)
		}
		answer(addrs, nil)
	})
}

// foundStray runs on the loop. A voter that has a leader needs to find nobody.
func (s *server) foundStray(addr string) {
	if _, _, r := s.voter.Leadership(); r == nil && addr != s.cfg.addr() {
		s.voter.Discover(addr)
	}
}

const witnessCacheFile = "known-witnesses.json"

// A witnessCache keeps, in the data directory, where each witness's members last were. Without it a group that has
// left its homes could not find, after a restart, a witness that has left its own.
type witnessCache struct {
	changed chan<- struct{}

	mu      sync.Mutex
	addrs   map[int][]string
	unsaved bool
}

func (c *witnessCache) load(dir string) map[int][]string {
	c.addrs = map[int][]string{}
	var saved map[int][]string
	if text, err := os.ReadFile(filepath.Join(dir, witnessCacheFile)); err == nil && json.Unmarshal(text, &saved) == nil {
		maps.Copy(c.addrs, saved)
	}
	return maps.Clone(c.addrs)
}

func (c *witnessCache) note(w int, addrs []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addrs[w], c.unsaved = addrs, true
	signal(c.changed)
}

func (c *witnessCache) save(dir string) error {
	c.mu.Lock()
	addrs, unsaved := maps.Clone(c.addrs), c.unsaved
	c.unsaved = false
	c.mu.Unlock()
	if !unsaved {
		return nil
	}
	return resolver.WriteCache(dir, witnessCacheFile, addrs)
}

// newCaller returns one for this voter's requests to others.
func (s *server) newCaller(dialTimeout time.Duration) *adminapi.Caller {
	login := func() (fleet.Login, error) { return s.credentials.VoterLogin(), nil }
	caller := adminapi.NewCaller(s.cfg.Fleet, login, dialTimeout)
	caller.Names = s.names
	return caller
}
