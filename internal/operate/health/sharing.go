package health

import (
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
)

// sharing fails until the witnesses have machines of their own, or the operator has accepted that they do not.
func (in *inspection) sharing() (Result, []admin.Problem) {
	if len(in.Witnesses) == 0 || !in.Config.MustPartWitnesses() {
		return notMade, nil
	} else if !in.WitnessesShareHosts {
		return Passed, nil
	}
	end, publish := "add a host for each slot of a witness with `muster host add --for-witnesses`, and run `muster rebalance`", "run `muster apply`"
	if _, onKubernetes := kube.Namespace(in.Config); onKubernetes {
		end, publish = "roll out manifests that were made with --witness-nodes", "apply the manifests"
	} else if !in.Config.WitnessesShareHosts() {
		end = "move the witnesses' hosts to other machines"
	} else if len(in.Config.WitnessHosts) >= len(in.Witnesses[0].Slots) {
		end = "run `muster rebalance`"
	}
	p := admin.Problem{
		Group: admin.WholeFleet, Health: admin.Degraded,
		What: "Witnesses share machines with groups, and " + fleet.SharingRisk, Advice: "To part them, " + end + ".",
	}
	if len(in.Config.WitnessHosts) == 0 {
		p.Advice += " To accept it, " + fleet.HowToAcceptSharing + ", and " + publish + "."
	}
	return Failed, []admin.Problem{p}
}
