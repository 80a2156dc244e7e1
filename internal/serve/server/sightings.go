package server

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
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
	other := r.Seats[(s.cfg.Slot+1+rand.N(fleet.Slots-1))%fleet.Slots].Voter.DirectAddr()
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
		if json.NewDecoder(io.LimitReader(response.Body, longestSightings)).Decode(&addrs) == nil {
			s.loop.Post(func() { s.witnesses.Suggest(w, addrs) })
		}
	}()
}

// newCaller returns one for this voter's requests to others.
func (s *server) newCaller(dialTimeout time.Duration) *adminapi.Caller {
	login := func() (fleet.Login, error) { return s.credentials.VoterLogin(), nil }
	caller := adminapi.NewCaller(s.cfg.Fleet, login, dialTimeout)
	caller.Names = s.names
	return caller
}
