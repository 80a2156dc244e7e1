package formats

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/lab/golden"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
)

func TestAFoundingAsAnEntry(t *testing.T) {
	r := replica.New(0)
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Process = roster.Process{Slot: slot, Addr: fmt.Sprint("host:", slot), Boot: roster.BootKey{1}}
	}
	r.Found(roster.FoundingID{2}, 3, false, voters, time.UnixMicro(4))
	r.TailKey = roster.TailKey{5}
	r.LogFounding()
	chunk, _ := replica.NextEntries(r.Trail.Entries, 1<<20)
	golden.Check(t, "founding", fmt.Sprintf("%q\n", chunk))
}

func TestAWideningAsAnEntryAndItsRoster(t *testing.T) {
	r := replica.New(0)
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Process = roster.Process{Slot: slot, Addr: fmt.Sprint("host:", slot), Boot: roster.BootKey{1}}
	}
	r.Found(roster.FoundingID{2}, 3, false, voters, time.UnixMicro(4))
	claimant := roster.Occupant{Process: roster.Process{Slot: roster.SixthSlot, Addr: "host:5", Boot: roster.BootKey{6}}, Level: 7}
	change := roster.Change{Step: roster.Widen, Proposer: r.Roster.VoterOf(0).RaftID(), Subject: claimant}
	r.Roster.Apply(2, change)
	golden.Check(t, "widening", fmt.Sprintf("%s\n%s", binfmt.JSON(change), binfmt.JSONFile(r.Roster)))
}
