package orders

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// A Migration is what a [Plan] would be if the group needed no witnesses, and so what a [Migrate] goes by.
type Migration struct {
	Slots  roster.BySlot[PlanSlot] `json:"slots"`
	Winner int                     `json:"winner"`
	Doubts []string                `json:"doubts,omitempty"`
	// Log describes the winner's, for comparison with the marks that an earlier release has left.
	Log history.History `json:"log"`
	// Marks are those by which that release had latched the group.
	Marks []string `json:"marks,omitempty"`
	// Unmarked means that a release without marks has been seated in the group, so that it may have answered writes which no mark covers.
	Unmarked bool `json:"unmarked,omitzero"`
}

// NewMigration takes the verdict of [evidence.Survey.WeighMigration].
func NewMigration(fleet string, group, slot int, verdict *evidence.Verdict) *Migration {
	p := NewPlan(fleet, group, slot, verdict)
	m := &Migration{Slots: p.Slots, Winner: p.Winner, Doubts: p.Doubts}
	for slot, c := range verdict.Chosen {
		if c == nil {
			continue
		}
		m.Marks = append(m.Marks, c.Storage.Marks...)
		if r := c.Storage.Roster; r != nil && slot == m.Winner {
			m.Log = history.History{Foundings: r.Foundings, End: c.Storage.Last}
			for _, seat := range r.Seats.All() {
				m.Unmarked = m.Unmarked || seat.Voter.Level >= session.WitnessLevel
			}
		}
	}
	return m
}

// MigrationOrder returns the unsigned order that restarts a group which has yet to be enrolled, or why that could lose writes.
func (p Plan) MigrationOrder(wall time.Time) (Order, error) {
	switch {
	case p.Serving:
		return Order{}, errors.New("it has a quorum")
	case p.Migration == nil:
		return Order{}, fmt.Errorf("nothing shows that it has yet to be enrolled: %s", strings.Join(p.Doubts, "; "))
	case len(p.Migration.Doubts) > 0:
		return Order{}, errors.New(strings.Join(p.Migration.Doubts, "; "))
	}
	p.Slots, p.Winner = p.Migration.Slots, p.Migration.Winner
	return p.Order(Migrate, wall)
}

// Migrates reports whether there is an order, and it is a migration.
func (o *Order) Migrates() bool { return o != nil && o.Kind == Migrate }
