// Package rescue decides what `muster recover` and `muster restore` do. Each is a plan that is made from
// observations, and a function from the latest observations to the next step. The package does no I/O
// and reads no clock, so the commands (packages recovery and backups) and the simulator run the same code.
//
//	finding.go       what is observed of one group, and whether that allows a recovery
//	plan.go, dead.go what a recovery keeps and loses, and what it takes on the operator's word
//	redo.go          how it keeps sessions that only an earlier owner has, with oldcopies.go and salvage.go
//	audit.go         which copies of hash slots it gives up
//	recover.go       its steps
//	restoreplan.go   a restore's name, and how the groups' own state shows where to resume it
//	restore.go       its steps
//	pledge.go        what both do first, for groups that have lost a record
//
// Neither changes the owner of a hash slot: the witnesses' records decide that (package owners).
package rescue

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

// An Operator is all that the procedures need of a fleet's folder.
type Operator struct {
	Key ed25519.PrivateKey
	// WitnessesOf returns those that the settings give a data group.
	WitnessesOf func(group int) []int
	// StoreLimit is the settings' limit on a group's store, in bytes, or zero for none.
	StoreLimit int64
	// Level is the feature level that the settings give the fleet.
	Level int
	// Command returns a command line, for a message.
	Command func(subcommand, format string, args ...any) string
}

func (op Operator) grant(c *owners.Census, group int, h *witness.Holdings) *orders.Grant {
	return orders.NewGrant(c.Fleet, c.FirstGroups, group, h, op.Key)
}

// A Delivery is an order that has yet to be signed, and the address of the process that must get it.
type Delivery struct {
	To    string
	Order orders.Order
}

// rollCallPatience is how long an ordered roll call has to show itself.
const rollCallPatience = 2 * time.Second

// digest returns a name that is short enough to type.
func digest(parts ...any) string {
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendln(nil, parts...)))
}
