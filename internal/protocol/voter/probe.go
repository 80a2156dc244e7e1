package voter

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

// deaths remembers the processes that a probe has found gone, until they are heard from.
//
// A roll call may rest on the death of an incumbent, so only two things count as
// evidence of it. A new connection to the address that the process itself
// bound, as a roster or a promise records it, finds another process there,
// or is refused and that machine confirms that the port is vacant. Or the next process in its own pod has its lock.
//
// That evidence is short-lived where addresses vanish with their pods. So a
// process also probes a member that has disconnected, and remembers the result. It
// tells nobody, uses it only where a fresh probe meets silence, and goes on
// checking it: results that were wrong for a moment would otherwise add up.
//
// A result is about a boot key and an address together, since any certificate
// can offer a roster that puts another's boot key at a closed port.
type deaths struct {
	*env
	gone       []roster.Process
	nextReview timers.Timer
}

func (d *deaths) record(p roster.Process, found roster.Presence) {
	switch {
	case found == roster.Alive:
		d.forget(p.Boot)
	case found == roster.Gone && !slices.Contains(d.gone, p):
		d.gone = directory.AppendBounded(d.gone, p)
	}
}

func (d *deaths) forget(boot roster.BootKey) {
	d.gone = slices.DeleteFunc(d.gone, func(p roster.Process) bool { return p.Boot == boot })
}

// disconnected looks for a member's death while its address may still refuse connections.
func (d *deaths) disconnected(boot roster.BootKey) {
	if p, ok := d.known.Member(boot); ok {
		d.out.Probe = append(d.out.Probe, p)
	}
}

// review probes again those that are thought to be gone, since followers do not
// speak to each other. It is called while there is a leader; otherwise surveys do the same.
func (d *deaths) review() {
	if len(d.gone) == 0 || !d.nextReview.Over() {
		return
	}
	d.nextReview = d.clock.NextReprobe()
	d.gone = slices.DeleteFunc(d.gone, func(p roster.Process) bool {
		member, _ := d.known.Member(p.Boot)
		return member != p
	})
	d.out.Probe = append(d.out.Probe, d.gone...)
}

// recall fills in for the probes of a survey that have met silence, or a refusal that nobody confirms.
func (d *deaths) recall(probed map[roster.Process]roster.Presence) {
	for _, p := range d.gone {
		if probed[p] != roster.Alive {
			probed[p] = roster.Gone
		}
	}
}
