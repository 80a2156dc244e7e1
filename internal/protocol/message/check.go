package message

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Any holder of a certificate can send any message, so Parse bounds each one before it decodes it, and checks
// it afterwards. The rest of the protocol may then index by any slot, and store or repeat any address.

// checkJSON bounds the cost of decoding. That depends on the number of values more than on
// the length, since three bytes can stand for a struct of hundreds.
func checkJSON(body Body, text []byte) error {
	length, values := 256<<10, 4<<10 // many times the largest roster
	switch body.(type) {
	case *Claim, *Answer: // see evidence.Summary.Abridge
		length, values = 3<<20, 32<<10
	case *Hello: // it may relay a witness's records
		length = 3 << 20
	case *Prepare: // its order may have a ledger in which every hash slot is a range of its own
		length, values = 3<<20, 16*keyspace.HashSlots
	}
	if len(text) > length || bytes.Count(text, []byte{','}) > values {
		return fmt.Errorf("a %T of %d bytes is too long", body, len(text))
	}
	return nil
}

// checkAll applies checkOne to a value and to every struct inside it, so that a new field cannot be overlooked.
func checkAll(v reflect.Value, widest roster.Shape) (err error) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			err = checkAll(v.Elem(), widest)
		}
	case reflect.Slice, reflect.Array:
		for i := 0; err == nil && i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			err = checkAll(v.Index(i), widest)
		}
	case reflect.Struct:
		if v.CanInterface() {
			err = cmp.Or(checkSlots(v.Addr().Interface(), widest), checkOne(v.Addr().Interface()))
		}
		for i := 0; err == nil && i < v.NumField(); i++ {
			err = checkAll(v.Field(i), widest)
		}
	}
	return err
}

// maxGeneration leaves a Raft id room for its slot, and keeps it clear of those that Raft reserves.
const maxGeneration = 1 << 60

var errNoSuchSlot = errors.New("message names a slot that the group does not have")

func checkSlots(value any, widest roster.Shape) error {
	last := 0
	switch v := value.(type) {
	case *roster.Process:
		last = v.Slot
	case *roster.Incarnation:
		last = v.Slot
	case *roster.Event:
		last = v.Slot
	case *BeginEra:
		last = len(v.Voters.All()) - 1
	case interface{ Shape() roster.Shape }:
		last = v.Shape().Slots() - 1
	}
	if !widest.Has(last) {
		return errNoSuchSlot
	}
	return nil
}

func checkOne(value any) error {
	switch v := value.(type) {
	case *roster.Process:
		return v.Check()
	case *roster.Incarnation:
		return roster.Process{Slot: v.Slot}.Check()
	case *roster.Event:
		return roster.Process{Slot: v.Slot, Addr: v.Addr}.Check()
	case *roster.Seat:
		if max(v.Issued, v.Voter.Generation, v.Learner.Generation) >= maxGeneration {
			return errors.New("a seat has a generation that no Raft id can hold")
		}
	case *witness.Ref:
		if v.Witness < 0 || v.Witness >= witness.MaxWitnesses {
			return errors.New("a record is at a witness that no fleet has")
		}
	case *SnapshotHead:
		return v.check()
	case *evidence.Summary:
		return v.Check()
	}
	return nil
}

// check verifies that a Raft node could start from the snapshot, if its roster passes its own Check.
func (h *SnapshotHead) check() error {
	f := h.Roster.Founding()
	founded := f.Index > 0 && f.Era == h.Roster.Era && len(h.Roster.History) > 0
	if !founded || h.At.Index < f.Index || h.At.Index >= 1<<62 || h.At.Term < f.Era || h.At.Term > h.Term {
		return errors.New("a snapshot is not of an era that has been founded")
	}
	return nil
}

// Term returns the highest term that the receiver might adopt or outbid on the sender's word.
// That of an operator's order does not count, since it is bounded when the order is verified.
func (m *Message) Term() uint64 {
	switch body := m.Body.(type) {
	case *Raft:
		return body.Message.GetTerm()
	case *Chunk:
		if h := body.Head; h != nil {
			return h.Term
		}
	case *Prepare:
		if body.Order == nil {
			return body.Term
		}
	case *Answer:
		return max(body.Storage.Term, body.Storage.Last.Term)
	}
	return 0
}
