package admin

import (
	"errors"
	"fmt"

	"example.com/muster/internal/config/resolver"
)

// lacksAddress reports whether a voter could not be asked because DNS gave no address for it.
func lacksAddress(err error) bool {
	_, is := errors.AsType[*resolver.Error](err)
	return is
}

func (p Process) isHiddenByDNS() bool { return lacksAddress(p.err) && !resolver.IsNotFound(p.err) }

func unresolvedProblem(p Process) Problem {
	what := fmt.Sprintf("slot %d could not be asked: %s", p.Slot, p.Reason)
	if !p.isHiddenByDNS() {
		return Problem{What: what, Advice: "Check the name. A pod has none while it is not running."}.orMany("voters have no address in DNS")
	}
	return Problem{What: what, Advice: "Check this machine's name servers. The voters may well be serving."}.
		orMany("voters could not be asked, because DNS is failing here")
}

// dns is only advice, since a fleet serves without DNS until its processes move.
func (in *inspection) dns() (Result, []Problem) {
	var evidence []string
	if err := in.caller.Names.Trouble(); err != nil {
		evidence = append(evidence, "here: "+err.Error())
	}
	failing, example := 0, ""
	for _, g := range in.Groups {
		for _, p := range g.running() {
			if p.status.DNS != "" {
				failing, example = failing+1, p.status.DNS
			}
		}
	}
	if failing > 0 {
		evidence = append(evidence, fmt.Sprintf("at %s, such as: %s", Count(failing, "voter"), example))
	}
	if evidence == nil {
		return notMade, nil
	}
	return notMade, []Problem{{
		Group: WholeFleet, Health: Healthy, What: "DNS is failing", Evidence: evidence,
		Advice: "Check the name servers. Voters and the Go client use the last known addresses, but other clients may be unable to connect.",
	}}
}
