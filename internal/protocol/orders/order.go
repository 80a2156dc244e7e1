// Package orders holds what an operator may tell a group, as plain values: a [Plan] that says what
// a form or a recover would do, and the signed [Order] that carries it out, or replaces a voter.
package orders

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// A Kind is one of the things that only an operator may do.
type Kind string

const (
	Form    Kind = "form"
	Recover Kind = "recover"
	Replace Kind = "replace"
	// Restore is a roll call that even a serving group obeys. Whatever the logs hold,
	// it founds an empty store that is closed to clients (session/restore.go).
	Restore Kind = "restore"
	// Enrol has the leader of a group that comes from a release without witnesses make its first records.
	Enrol Kind = "enrol"
	// Migrate restarts such a group from all five slots. Like an automatic roll call, it writes off no era.
	Migrate Kind = "migrate"
)

// An Order is an operator's signed instruction. It names boot keys, and a term
// that can be promised only once, so replaying it achieves nothing.
type Order struct {
	Kind  Kind   `json:"kind"`
	Fleet string `json:"fleet"`
	Group int    `json:"group"`
	// Ballot and Logs are the evidence that a form or recover was confirmed against.
	Ballot evidence.Ballot                `json:"pledge,omitzero"`
	Logs   roster.BySlot[storage.EntryID] `json:"logs,omitzero"`
	// Outvoted are the slots whose logs may not win. See [PlanSlot].
	Outvoted []int `json:"outvoted,omitempty"`
	// Claimant is who is to have the slot after a replace, or the leader that is to enrol its group.
	Claimant roster.BootKey `json:"claimant,omitzero"`
	// Grant has the hash slots that the plan showed. See [Order.Grants].
	Grant *Grant `json:"grant,omitempty"`
	// RetiredAt is the base of the latest closed record in the census that Grant rests on, or zero if that had none. It can
	// only make a founder refuse. It is left out of the signature, which voters and witnesses of an older build must verify too.
	RetiredAt *witness.Position `json:"retired_at,omitempty"`
	// Lossy means that a recover may lose writes, so that its founding closes the group to aliases.
	Lossy bool `json:"lossy,omitzero"`
	// Lossless means that a recover or a form loses none.
	Lossless bool `json:"lossless,omitzero"`
	// DoubtsRecords has a witness's lossy recover keep its records in doubt.
	DoubtsRecords bool `json:"doubts_records,omitzero"`
	// EndsErasUpTo is for a witness that goes on without the zone of its majority, and only at [session.SeventhLevel]. See [roster.GivenUp].
	EndsErasUpTo []uint64 `json:"ends_eras_up_to,omitzero"`
	// Level is the feature level to which the founding rises, if all its voters offer that.
	Level int `json:"level,omitzero"`
	// Records is set in a recover of a group that has witnesses.
	Records *RecordTerms `json:"records,omitempty"`
	// DatedIDs has a founding that begins from no log keep a horizon of IDs. Any other goes on as its log does.
	DatedIDs bool `json:"dated_ids,omitzero"`
	// Horizon is births that the founding puts behind that horizon.
	Horizon writeid.Span `json:"horizon,omitzero"`
	// Restore is the ID of the restore that the order is part of.
	Restore string `json:"restore,omitzero"`
	// InPlace means that its backup is of this very formation of the fleet. It is only for voters and witnesses of [session.ConsumersLevel].
	InPlace bool `json:"in_place,omitzero"`
	// Confirmed is the era that a restore's plan showed.
	Confirmed uint64 `json:"confirmed,omitzero"`
	Signature []byte `json:"signature,omitempty"`
}

// ReplaceOrder returns an unsigned order that gives a claimant its slot.
func ReplaceOrder(fleet string, group int, claimant roster.BootKey) Order {
	return Order{Kind: Replace, Fleet: fleet, Group: group, Claimant: claimant}
}

// EnrolOrder returns an unsigned order for a group's leader.
func EnrolOrder(fleet string, group int, leader roster.BootKey) Order {
	return Order{Kind: Enrol, Fleet: fleet, Group: group, Claimant: leader}
}

// RestoreOrder returns the unsigned order that empties a group for a restore. It needs no
// survey, since no evidence could change its outcome. It must be given to the coordinator.
func RestoreOrder(
	fleet string, group int, id string, five roster.BySlot[roster.Process], coordinator int, term uint64, wall time.Time,
) Order {
	ballot := evidence.Ballot{Promisers: five, Term: orderTerm(term, wall, coordinator, five.Shape())}
	return Order{Kind: Restore, Fleet: fleet, Group: group, Ballot: ballot, Restore: id}
}

// unseenTerms is more than a group uses in thousands of elections.
const unseenTerms = 1 << 16

// orderTerm returns a term of the coordinator's that is above the highest known. It is also above
// the wall clock in milliseconds, so that it outranks eras which the operator could not see. If the group's
// terms are ahead of that clock, those eras are too, and only a wide margin can outrank them.
func orderTerm(highest uint64, wall time.Time, coordinator int, shape roster.Shape) uint64 {
	now := uint64(max(wall.UnixMilli(), 0))
	if highest > now {
		highest += unseenTerms
	}
	return evidence.TermAbove(max(highest, now), coordinator, shape)
}

// Sign signs the order with the operator's credential.
func (o *Order) Sign(key ed25519.PrivateKey) { o.Signature = ed25519.Sign(key, o.signedText()) }

// SignedBy reports whether one of the operators signed the order.
func (o *Order) SignedBy(operators []ed25519.PublicKey) bool {
	text := o.signedText()
	signed := func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, o.Signature) }
	return slices.ContainsFunc(operators, signed)
}

func (o *Order) signedText() []byte {
	unsigned := *o
	unsigned.Signature, unsigned.RetiredAt = nil, nil
	return append([]byte("muster order: "), binfmt.JSON(unsigned)...)
}

// Restores reports whether there is an order, and it is a restore.
func (o *Order) Restores() bool { return o != nil && o.Kind == Restore }

// IsLateFor reports whether a restore's order would empty more than its operator agreed to lose: since then that
// restore has opened the group, or another command has founded it.
func (o *Order) IsLateFor(r *roster.Roster, last session.Restoration) bool {
	if last.ID == o.Restore {
		return !last.Closed
	}
	return o.Confirmed != 0 && r.WritesOff(o.Confirmed)
}

// Accounts reports whether there is an order, and it says whether it may lose writes.
func (o *Order) Accounts() bool { return o != nil && (o.Lossy || o.Lossless) }

// Replaces reports whether there is an order, and it gives a claimant its slot.
func (o *Order) Replaces(claimant roster.Process) bool {
	return o != nil && o.Kind == Replace && o.Claimant == claimant.Boot
}

// ErrUnauthorized means that an order is not the operator's.
var ErrUnauthorized = errors.New("the order is not signed with this fleet's operator credential")

// Verify checks that the order is signed by an operator, and is for this group.
func (o *Order) Verify(fleet string, group int, operators []ed25519.PublicKey) error {
	if !o.SignedBy(operators) {
		return ErrUnauthorized
	}
	if o.Fleet != fleet || o.Group != group {
		return fmt.Errorf("the order is for %s of fleet %s, and this is %s of fleet %s",
			witness.GroupName(o.Group), o.Fleet, witness.GroupName(group), fleet)
	}
	if o.Restores() && o.Restore == "" {
		return errors.New("the order does not name its restore")
	}
	if o.Grant != nil {
		return o.Grant.check()
	}
	return nil
}
