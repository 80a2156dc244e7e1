package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// A roll call may rest on the death of an incumbent, so only one thing counts as
// evidence of it: a new connection to the address that the process itself
// bound, as a roster or a promise records it, is refused or finds another
// process there.
//
// That evidence is short-lived where addresses vanish with their pods. So a
// process also probes a member that has hung up, and remembers the verdict. It
// tells nobody, uses it only where a fresh probe meets silence, and goes on
// checking it: verdicts that were wrong for a moment would otherwise add up.
//
// Verdicts are about a boot key and an address together. Any certificate can
// offer a roster that puts another's boot key at a closed port.

// Probed reports on a process in Effects.Probe.
func (v *Voter) Probed(now time.Duration, p roster.Process, found roster.Presence) {
	v.now = now
	switch {
	case found == roster.Alive:
		v.forgetGone(p.Boot)
	case found == roster.Gone && !slices.Contains(v.gone, p):
		v.gone = appendDropping(v.gone, p)
	}
	if s := v.caller.survey; s != nil && found != roster.Unknown && slices.Contains(s.probed, p) {
		s.found[p] = found
		v.probe(s)
	}
}

// probeAfterHangUp looks for a member's death while its address may still refuse connections.
func (v *Voter) probeAfterHangUp(boot roster.BootKey) {
	if i := slices.IndexFunc(v.known.members, hasKey(boot)); i >= 0 {
		v.out.Probe = append(v.out.Probe, v.known.members[i])
	}
}

func (v *Voter) forgetGone(boot roster.BootKey) {
	if len(v.gone) > 0 {
		v.gone = slices.DeleteFunc(v.gone, hasKey(boot))
	}
}

// reviewGone probes again those that are thought to be gone, since followers do
// not speak to each other. While there is no leader, surveys do that instead.
func (v *Voter) reviewGone() {
	if len(v.gone) == 0 || v.now < v.nextReview || !v.led() {
		return
	}
	v.nextReview = v.now + v.timing.Refused
	v.gone = slices.DeleteFunc(v.gone, func(p roster.Process) bool { return !slices.Contains(v.known.members, p) })
	v.out.Probe = append(v.out.Probe, v.gone...)
}

// recallGone fills in for the probes of a survey that have met silence.
func (v *Voter) recallGone(s *survey) {
	for _, p := range v.gone {
		if s.found[p] == roster.Unknown {
			s.found[p] = roster.Gone
		}
	}
}
