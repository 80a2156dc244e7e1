package server

import (
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
)

func TestALaterFileAddsFarVotersButWaivesNone(t *testing.T) {
	hosts, err := fleet.ParseHosts(strings.Fields("a@east b@east c@east d@west e@west f@west"))
	require.NoError(t, err)
	asks, err := fleet.Options{Groups: 1, Hosts: hosts}.Draft("")
	require.NoError(t, err)
	waives := asks.WithSites(fleet.Sites{asks.Crossing().Second: fleet.Lost})
	for i, c := range []struct {
		own, later *fleet.Config
		want       bool
	}{{waives, nil, false}, {waives, waives, false}, {waives, asks, true}, {asks, waives, true}} {
		by := preferredBy{layout: &fleet.Layout{Config: c.own}, later: c.later}
		if got := len(by.farSites(0)) > 0; got != c.want {
			t.Errorf("[waiver] in case %d, it has far voters: %v", i, got)
		}
	}
}
