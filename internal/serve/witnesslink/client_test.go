package witnesslink

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
	"example.com/muster/internal/store/witness"
)

func TestALinkToARefusedHomeDoesNotEndTheSearchForAWitness(t *testing.T) {
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1})
	require.NoError(t, err)
	l, err := loop.New()
	require.NoError(t, err)
	refused := fleet.Voter{Group: witness.Group(0)}
	f.Heirs = map[string][]string{fleet.GroupLabel(refused.Group): {"heir:7000"}}
	f.SecondHomes = map[string]string{fleet.Voter{Group: refused.Group, Slot: 1}.String(): "stand-in:7000"}
	home := func(v fleet.Voter) string { return f.Addr(v.Group, v.Slot) }
	c := NewClient(l, Config{Fleet: func() *fleet.Config { return f }, Home: home}, roster.Process{}, nil)
	c.links = []*link{{who: refused, said: Whereabouts{Self: roster.Process{Addr: home(refused)}}}}
	c.target(0).suggested = []string{"by-hand:7000", home(refused)}

	var wanted []string
	c.wanted(func(hostPort string, _ bool) { wanted = append(wanted, hostPort) })
	for addr, want := range map[string]bool{"heir:7000": true, "stand-in:7000": true, "by-hand:7000": true, home(refused): false} {
		if slices.Contains(wanted, fleet.PeerAddr(addr)) != want {
			t.Errorf("whether %s is dialled should be %v, and these are: %v", addr, want, wanted)
		}
	}
}
