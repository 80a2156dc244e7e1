package rig

import (
	"fmt"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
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
	voters := f.settle(witness.Group(0), fleet.PlaceWitnesses(f.witnessCount(), f.WitnessShape, f.machines(), f.basePort))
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

// AwaitSettled waits until what a group has saved is in no record's tail, from which a founding would give it back to
// old disks. Call it before a rollback that must latch, or lose writes.
func (f *Fleet) AwaitSettled(group int) {
	f.t.Helper()
	if !f.Config.HasWitnesses() {
		return
	}
	client := admin.NewClient(f.Config)
	defer client.Close()
	var end witness.Position
	f.Await("every record's base is past the saved writes", func() error {
		census := client.Census(f.t.Context())
		if len(census.Silent) > 0 {
			return fmt.Errorf("witnesses %v are silent", census.Silent)
		}
		records, isFirst := census.Groups[group].Set.Records, end.Index == 0
		for _, r := range records {
			if isFirst && r.End().Compare(end) > 0 {
				end = r.End()
			}
		}
		for _, r := range records {
			if r.Base.Compare(end) < 0 {
				return fmt.Errorf("witness %d has %v, and not %v", r.Witness, r.Base, end)
			}
		}
		return nil
	})
}

// groupFlag returns one argument that names a data group or a witness.
func groupFlag(group int) string { return strings.Replace(witness.GroupFlag(group), " ", "=", 1) }
