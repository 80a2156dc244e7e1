package recovery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// A WitnessPlan is the plan for a witness. A witness holds no hash slots, so no other group has a part in it.
type WitnessPlan struct {
	// ID changes whenever the evidence does, or Forgets.
	ID   string
	Plan orders.Plan
	// Forgets means that the witness would start with no records. One that may have lost a write must, since
	// a record that has gone back in time can let two eras of its group answer.
	Forgets bool

	coordinator string
}

// NewWitnessPlan surveys witness w, and changes nothing. With forget, the plan deletes the records even if none seems lost.
func NewWitnessPlan(ctx context.Context, c *admin.Client, w int, forget bool) (*WitnessPlan, error) {
	plan, coordinator, err := planOne(ctx, c, witness.Group(w))
	if err != nil {
		return nil, err
	}
	r := &WitnessPlan{Plan: plan, coordinator: coordinator}
	r.Forgets = forget || !strings.HasPrefix(plan.Risk, "nothing") || len(r.MustBeDead()) > 0
	r.ID = fmt.Sprintf("%.6x", sha256.Sum256(fmt.Append(nil, plan.Group, plan.ID, r.Forgets)))
	return r, nil
}

// MustBeDead names the voters that could go on giving receipts beside the recovered witness.
func (r *WitnessPlan) MustBeDead() Dead { return WrittenOff(r.Plan) }

// RecoverWitness carries out a confirmed plan, and waits until the witness serves.
func RecoverWitness(ctx context.Context, c *admin.Client, r *WitnessPlan) error {
	return recoverOne(ctx, c, r.Plan, r.coordinator, func(o *orders.Order) {
		o.Lossy, o.Lossless, o.Level = r.Forgets, !r.Forgets, session.WitnessLevel
	})
}

// PrintWitnessPlan writes what a plan would do to a witness's records.
func PrintWitnessPlan(p admin.Printer, r *WitnessPlan) {
	printFullPlan(p, r.Plan)
	printUnseenVoters(p, r.Plan)
	if r.Forgets {
		p.Printf("  %s all its records. A group that serves with a record at another witness replaces its own by itself. "+
			"Any other group of this witness will need `muster recover`.\n\n", p.Alarm("Will be deleted:"))
		return
	}
	p.Printf("  %s its records, on your word that no disk marked current is a copy or a backup. If one is, "+
		"a group could later lose saved writes unnoticed. If you are not sure, plan again with --forget-records.\n\n", p.Alarm("Will be kept:"))
}
