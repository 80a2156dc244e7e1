//go:build full

package witnesses

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAGroupServesAndRestartsWithNoLinkToItsWitnessesLeader(t *testing.T) {
	rigtest.OnNetwork(t, rig.Options{}, func(fleet *rig.Fleet) {
		f := adopt(t, fleet)
		voters := f.Boot()[0]
		w := f.Witnesses[0]
		f.AwaitReady(w...)
		for slot, p := range w { // to hosts of their own
			p.Term()
			host, err := f.Network.AddHost()
			must(t, err)
			place := p.Place
			place.Host, place.Node = host, host
			w[slot] = f.Start(place)
			f.AwaitReady(w...)
		}
		var data, cut []string
		near := slices.IndexFunc(w[3:], func(p *rig.Process) bool { return f.status(p).Role != "leader" }) + 3
		for slot := range voters {
			data = append(data, voters[slot].Host)
			if slot != near {
				cut = append(cut, w[slot].Host)
			}
		}
		must(t, f.Network.Partition(data, cut))
		f.AwaitReady(voters...) // which takes a receipt
		rig.Kill(voters...)
		rig.RestartAll(voters)
		f.AwaitReady(voters...)
	})
}
