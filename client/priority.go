package client

import (
	"context"

	"example.com/muster/internal/config/priority"
)

// A Priority says which calls an overloaded group serves first. It changes nothing in a group that keeps up.
type Priority = priority.Class

// The priorities, from the lowest. A call that is given none has PriorityNew if it
// creates a session or reserves an alias for one in an overloaded group, and otherwise PriorityExisting.
const (
	PriorityNew       = priority.New
	PriorityExisting  = priority.Existing
	PriorityEmergency = priority.Emergency
)

// WithPriority returns a context whose calls have a priority. If that is more
// than the client's user may claim, voters give them the highest that it may.
func WithPriority(ctx context.Context, p Priority) context.Context {
	return withTerms(ctx, func(t *terms) { t.claimed = min(p, PriorityEmergency) })
}
