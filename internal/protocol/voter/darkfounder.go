package voter

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
)

// Each roll call that runs out lengthens the next, since its founder may be slow. But a slow founder's kernel still accepts
// connections. So a promiser knocks at the founder's port, and gives one that is dark only the first timeout.
// A firewall looks the same, so that happens once for each process. This decides only how long to wait.

func (p *promiser) knock() {
	if p.founder == nil || !p.outage.HasLengthenedRollCalls() || !p.nextKnock.Over() {
		return
	}
	p.nextKnock = p.clock.NextReprobe()
	if f := *p.founder; f.Boot != p.self.Boot && !slices.Contains(p.foundDark, placeOf(f)) {
		p.out.Knock = append(p.out.Knock, f)
	}
}

func (p *promiser) knocked(q roster.Process, accepted bool) {
	if p.founder != nil && *p.founder == q {
		p.founderIsDark = !accepted
	}
}

func (p *promiser) rememberTheDark() {
	if p.founderIsDark {
		p.foundDark = directory.AppendBounded(p.foundDark, placeOf(*p.founder))
	}
}

// placeOf leaves out the boot key, which changes with each roll call.
func placeOf(p roster.Process) roster.Process {
	p.Boot = roster.BootKey{}
	return p
}
