package voter

import (
	"maps"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// Counters count what a process has done since it started.
type Counters struct {
	Checkpoints, SnapshotsSent, SnapshotsReceived      uint64
	Elections, Surveys, RollCalls, Forks, DiskFailures uint64
	// DiffedEntries counts this process's committed entries that had some value as a diff.
	DiffedEntries uint64
	// AppliedEntries counts those that it has applied, in all its incarnations.
	AppliedEntries uint64

	RosterChanges map[roster.Step]uint64
	ClaimsRefused map[evidence.Grounds]uint64
	GateRefusals  map[roster.Standing]uint64
}

// Counters returns a copy of the counters.
func (v *Voter) Counters() Counters {
	c := v.counters
	c.RosterChanges = maps.Clone(c.RosterChanges)
	c.ClaimsRefused = maps.Clone(c.ClaimsRefused)
	c.GateRefusals = maps.Clone(c.GateRefusals)
	return c
}

// An Event lets a checker or a metric see inside a voter. What it points to
// is valid only during the call.
type Event struct {
	Kind       EventKind
	Who        roster.Incarnation
	Term       uint64
	Entry      *pb.Entry
	Roster     *roster.Roster
	Sessions   *session.Store
	Operations int
}

// An EventKind says what happened, and which fields of the Event are set.
type EventKind int

const (
	Started     EventKind = iota // Who, Term, Roster: a Raft node began
	Stopped                      // Who, Term: it stopped for good
	Elected                      // Who, Term
	Applied                      // Who, Term, Entry, and the Roster and Sessions after it
	Installed                    // Who, Term, Roster: a leader's snapshot was adopted
	RoundBegan                   // Who, Term, Operations
	Promised                     // Term
	Founded                      // Term, Roster
	Disbelieved                  // Who, Term: that peer's message was dropped, since no Raft node could have sent it
)
