package rig

import (
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/store/witness"
)

// witnessCount is how many witnesses a new fleet gets.
func (f *Fleet) witnessCount() int {
	if f.Unenrolled {
		return 0
	}
	return f.Settings.WitnessesFor(f.Groups)
}

// layOutWitnesses is layOut for the witnesses. Their ports are below the first group's, as after `muster init`.
func (f *Fleet) layOutWitnesses() [][]string {
	voters := f.settle(witness.Group(0), fleet.PlaceWitnesses(f.witnessCount(), f.machines(), f.basePort))
	if f.Pods {
		return kube.WitnessAddresses(f.witnessCount(), "core", fleet.DefaultBasePort)
	}
	return voters
}

// StartWitnesses starts their voters at home, and puts them in Witnesses.
func (f *Fleet) StartWitnesses() {
	f.t.Helper()
	f.Witnesses = nil
	for _, group := range f.Config.WitnessGroups() {
		f.Witnesses = append(f.Witnesses, f.StartGroup(group))
	}
}

// groupFlag returns one argument that names a data group or a witness.
func groupFlag(group int) string { return strings.Replace(witness.GroupFlag(group), " ", "=", 1) }
