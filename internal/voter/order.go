package voter

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// An OrderKind is one of the three things that only an operator may do.
type OrderKind string

const (
	Form    OrderKind = "form"
	Recover OrderKind = "recover"
	Replace OrderKind = "replace"
)

// An Order is an operator's signed instruction. It names boot keys, and a term
// that can be promised only once, so replaying it achieves nothing.
type Order struct {
	Kind  OrderKind `json:"kind"`
	Fleet string    `json:"fleet"`
	Group int       `json:"group"`
	// Pledge and Logs are the evidence that a form or recover was confirmed against.
	Pledge Pledge                         `json:"pledge,omitzero"`
	Logs   [roster.Slots]storage.Position `json:"logs,omitzero"`
	// Claimant is who is to have the slot after a replace.
	Claimant  roster.BootKey `json:"claimant,omitzero"`
	Signature []byte         `json:"signature,omitempty"`
}

// ReplaceOrder returns an unsigned order that gives a claimant its slot.
func ReplaceOrder(fleet string, group int, claimant roster.BootKey) Order {
	return Order{Kind: Replace, Fleet: fleet, Group: group, Claimant: claimant}
}

// Sign signs the order with the operator's credential.
func (o *Order) Sign(key ed25519.PrivateKey) { o.Signature = ed25519.Sign(key, o.signedText()) }

func (o *Order) signedText() []byte {
	unsigned := *o
	unsigned.Signature = nil
	return append([]byte("muster order: "), encode(unsigned)...)
}

func (o *Order) replaces(claimant roster.Process) bool {
	return o != nil && o.Kind == Replace && o.Claimant == claimant.Boot
}

// ErrUnauthorized means that an order is not the operator's.
var ErrUnauthorized = errors.New("the order is not signed with this fleet's operator credential")

var errBusy = errors.New("this process is in the middle of a roll call or a restart; try again in a moment")

func (v *Voter) verify(o *Order) error {
	text := o.signedText()
	signedBy := func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, o.Signature) }
	if !slices.ContainsFunc(v.cfg.Operators, signedBy) {
		return ErrUnauthorized
	}
	if o.Fleet != v.cfg.Fleet || o.Group != v.cfg.Group {
		return fmt.Errorf("the order is for group %d of fleet %s, and this is group %d of fleet %s",
			o.Group, o.Fleet, v.cfg.Group, v.cfg.Fleet)
	}
	return nil
}

// Obey starts to carry out an order. Status shows what comes of it.
func (v *Voter) Obey(now time.Duration, o Order) error {
	v.now = now
	if err := v.verify(&o); err != nil {
		return err
	}
	switch rc := v.caller.rollCall; {
	case rc != nil && rc.pledge == o.Pledge:
		// A repeat. Beginning again would ask for a term that all have promised already.
	case v.own == nil || v.promise != nil:
		return errBusy
	case o.Kind != Replace && o.Pledge.Term%roster.Slots == uint64(v.cfg.Slot):
		v.endCall()
		v.beginRollCall(o.Pledge, o.Logs, &o)
	case o.replaces(v.self) && v.node == nil:
		v.claimant.order, v.claimant.nextAsk = &o, now
	default:
		return errors.New("the order is not for this process as it is now; run the command again")
	}
	return nil
}
