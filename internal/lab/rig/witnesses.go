package rig

import (
	"os"
	"strconv"
	"strings"

	"example.com/muster/internal/store/witness"
)

// witnessesByDefault returns the setting for a fleet whose options leave it out, as `muster init` does.
func witnessesByDefault() int64 {
	// The variable runs any script with witnesses in place of marks. It is off because scripts about marks, moves and
	// restores then fail. Turn it on to see what witnesses still lack. See journal/witnesses.md.
	n, _ := strconv.ParseInt(os.Getenv("MUSTER_WITNESSES"), 10, 64)
	return n
}

// layOutWitnesses is layOut for the witnesses that the settings ask for.
func (f *Fleet) layOutWitnesses() [][]string {
	if f.Settings.Witnesses == 0 {
		return nil
	}
	return f.layOut(witness.Group(0), witness.Group(f.Settings.WitnessesFor(f.Groups)))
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
