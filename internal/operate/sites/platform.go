package sites

import (
	"context"

	"example.com/muster/internal/config/fleet"
)

// A Platform runs a slot's process in a place. What it is told must outlast the command, and be found from any operator's folder.
type Platform interface {
	// Layout says where each slot should run now, and returns the configuration by which to reach the processes.
	Layout(context.Context) (*Layout, *fleet.Config, error)
	// Apply makes a change. It need not wait for processes to start or stop.
	Apply(context.Context, Change) error
}

// A Change should be made all at once. If it cannot be, a site must be lost before its stand-ins start, and until they have stopped.
type Change struct {
	// Note names the command.
	Note string
	// Sites replaces the states of all sites.
	Sites fleet.Sites
	// Start gives slots second homes, in place of any that they have.
	Start []StandIn
	// Stop takes the second homes of slots that serve at their first.
	Stop []fleet.Voter
	// Settled are slots that are held at their second homes, so any earlier stand-in of theirs may stop. A host stops those unasked.
	// None of them may be in Start.
	Settled []fleet.Voter
	// Arrive ends the moves of slots that are held at their second homes. Only hosts have moves.
	Arrive []fleet.Voter `json:"-"`
	// Running has the addresses of all processes that answer, by slot. One that has been told to stop may be among them.
	// A [Relay] is not told, since it gives each stand-in a new name.
	Running map[fleet.Voter][]string `json:"-"`
}

// A StandIn is a process that is to run for a slot in a place. On an empty disk it must stand by until it is named.
type StandIn struct {
	fleet.Voter
	Place fleet.Host
}
