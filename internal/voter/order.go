package voter

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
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
	if !slices.ContainsFunc(v.cfg.Operators, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, o.Signature) }) {
		return ErrUnauthorized
	}
	if o.Fleet != v.cfg.Fleet || o.Group != v.cfg.Group {
		return fmt.Errorf("the order is for group %d of fleet %s, and this is group %d of fleet %s", o.Group, o.Fleet, v.cfg.Group, v.cfg.Fleet)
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
		v.abandonCall()
		v.beginRollCall(o.Pledge, o.Logs, &o)
	case o.replaces(v.self) && v.node == nil:
		v.claimant.order, v.claimant.nextAsk = &o, now
	default:
		return errors.New("the order is not for this process as it is now; run the command again")
	}
	return nil
}

// A Plan is what a form or a recover would do, given the evidence of one survey.
type Plan struct {
	// ID changes whenever the evidence does.
	ID    string `json:"id"`
	Fleet string `json:"fleet"`
	Group int    `json:"group"`
	// Formed is false if no storage that was surveyed shows a trace of the group.
	Formed bool `json:"formed"`
	// Serving means that the group has a leader, or the voters to elect one.
	// If it has a leader, the rest of the plan is empty.
	Serving bool `json:"serving"`

	// Caller is the slot of the process that made the plan, and must be given the order.
	Caller int                    `json:"caller"`
	Term   uint64                 `json:"term"`
	Slots  [roster.Slots]PlanSlot `json:"slots"`
	// Winner is the slot whose log the group would go on from.
	Winner int `json:"winner"`
	// Doubts are why no roll call goes ahead by itself.
	Doubts []string `json:"doubts,omitempty"`
	// Risk says what could be lost.
	Risk string `json:"risk"`
}

// A PlanSlot is the process that would be seated in a slot.
type PlanSlot struct {
	Present   bool             `json:"present"`
	Process   roster.Process   `json:"process,omitzero"`
	Condition Condition        `json:"condition,omitzero"`
	Last      storage.Position `json:"last,omitzero"`
}

// maxOperators bounds the callers that may wait for one survey.
const maxOperators = 16

// longestPlan bounds an operator's wait. A survey is that long only after late answers.
const longestPlan = 10 * time.Second

// Survey gathers evidence for an operator, and calls done from a later Work or input.
func (v *Voter) Survey(now time.Duration, done func(Plan, error)) {
	v.now = now
	c := &v.caller
	if v.own == nil || v.resignBy != 0 || c.rollCall != nil || c.survey != nil && len(c.survey.operators) >= maxOperators {
		done(Plan{}, errBusy)
		return
	}
	if c.survey == nil || len(c.survey.operators) == 0 {
		v.beginSurvey() // the answers to one that was under way may be from processes now gone
	}
	c.survey.operators = append(c.survey.operators, done)
	c.survey.deadline = min(c.survey.deadline, now+longestPlan)
}

func (v *Voter) plan(verdict verdict) Plan {
	p := Plan{
		Fleet: v.cfg.Fleet, Group: v.cfg.Group, Formed: !verdict.blank, Doubts: verdict.doubts,
		Serving: verdict.live >= roster.Quorum && !verdict.deadlocked && !verdict.forked,
	}
	current := 0
	for slot, c := range verdict.chosen {
		if c == nil {
			continue
		}
		p.Slots[slot] = PlanSlot{Present: true, Process: c.Process, Condition: c.condition, Last: c.Holding.Last}
		if c.Holding.Last.Compare(p.Slots[p.Winner].Last) > 0 {
			p.Winner = slot
		}
		if c.condition == Current {
			current++
		}
	}
	digest := sha256.Sum256(encode(p.Slots))
	p.ID, p.Caller, p.Risk = hex.EncodeToString(digest[:6]), v.cfg.Slot, risk(p.Slots[p.Winner].Last, current, &verdict)
	for _, c := range verdict.chosen {
		if c != nil {
			p.Term = max(p.Term, c.Holding.Term)
		}
	}
	return p
}

func risk(best storage.Position, current int, verdict *verdict) string {
	after := fmt.Sprintf("any write after entry %d of term %d", best.Index, best.Term)
	switch {
	case best.Index == 0:
		return "every session: no slot has a log, so the group would start empty"
	case verdict.forked:
		return "every write since the fork that only the losing era holds"
	case current < roster.Quorum:
		return fmt.Sprintf("%s, since only %d of the five slots have current storage", after, current)
	case len(verdict.unaccounted) >= roster.Quorum:
		return after + " that the silent voters have saved, or go on to save before they hear of this recovery"
	}
	return "nothing if three of the slots marked current are on their own latest storage; if they are copies or backups, " + after
}

// Order returns the unsigned order that carries out the plan. Its term is above
// the wall clock in milliseconds, to outrank eras that the survey could not see.
func (p Plan) Order(kind OrderKind, wall time.Time) (Order, error) {
	switch {
	case kind == Form && p.Formed:
		return Order{}, fmt.Errorf("group %d has been formed already", p.Group)
	case p.Serving:
		return Order{}, fmt.Errorf("group %d has a quorum and needs no recovery", p.Group)
	}
	o := Order{Kind: kind, Fleet: p.Fleet, Group: p.Group}
	for slot, s := range p.Slots {
		if !s.Present {
			return Order{}, fmt.Errorf("group %d has no process in slot %d; start one, on an empty directory if need be", p.Group, slot)
		}
		o.Pledge.Promisers[slot], o.Logs[slot] = s.Process, s.Last
	}
	o.Pledge.Term = termAbove(max(p.Term, uint64(max(wall.UnixMilli(), 0))), p.Caller)
	return o, nil
}
