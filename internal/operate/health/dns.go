package health

import (
	"errors"
	"fmt"

	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/operate/admin"
)

// lacksAddress reports whether a voter could not be asked because DNS gave no address for it.
func lacksAddress(err error) bool {
	_, is := errors.AsType[*resolver.Error](err)
	return is
}

func isHiddenByDNS(p admin.Process) bool { return lacksAddress(p.Err) && !resolver.IsNotFound(p.Err) }

func unresolvedProblem(p admin.Process) admin.Problem {
	what := fmt.Sprintf("slot %d could not be asked: %s", p.Slot, p.Reason)
	if !isHiddenByDNS(p) {
		return admin.Problem{What: what, Advice: "Check the name. A pod has none while it is not running."}.OrMany("voters have no address in DNS")
	}
	return admin.Problem{What: what, Advice: "Check this machine's name servers. The voters may well be serving."}.
		OrMany("voters could not be asked, because DNS is failing here")
}

// dns is only advice, since a fleet serves without DNS until its processes move.
func (in *inspection) dns() (Result, []admin.Problem) {
	var evidence []string
	if err := in.Caller.Names.Trouble(); err != nil {
		evidence = append(evidence, "here: "+err.Error())
	}
	failing, example := 0, ""
	for _, g := range in.Groups {
		for _, p := range g.Running() {
			if p.Status.DNS != "" {
				failing, example = failing+1, p.Status.DNS
			}
		}
	}
	if failing > 0 {
		evidence = append(evidence, fmt.Sprintf("at %s, such as: %s", admin.Count(failing, "voter"), example))
	}
	if evidence == nil {
		return notMade, nil
	}
	return notMade, []admin.Problem{{
		Group: admin.WholeFleet, Health: admin.Healthy, What: "DNS is failing", Evidence: evidence,
		Advice: "Check the name servers. Voters and the Go client use the last known addresses, but other clients may be unable to connect.",
	}}
}
