package session

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/store/growth"
	"example.com/muster/internal/store/keyspace"
)

// Apply believes what it is given, and cannot stop half way. So the ops of an entry that comes from a peer or a disk
// are checked first. The check looks at no store, so every voter judges an entry alike, and before it is stored.
//
// It must pass whatever any honest leader has ever logged, or that leader's followers would fall behind for good.
// So it asks only for what Apply or a snapshot relies on, and ignores the fields that a kind does not use.

// CheckEntry verifies that [CutLevel], [CutTerms] and [Store.ApplyEntry] can take some encoded ops.
func CheckEntry(ops []byte) error {
	outline, err := DecodeEntry(ops)
	outline.Free()
	return err
}

// DecodeEntry is CheckEntry for a caller that will apply the entry. It returns the outline of the
// writes if they are compressed, and otherwise nil. Any goroutine may call it.
func DecodeEntry(ops []byte) (*Outlined, error) {
	growth.Note(len(ops))
	var op Op
	d := newDecoder(ops)
	for _, kind := range [...]Kind{Raise, Remember} {
		if d.More() && Kind(d.Rest()[0]) == kind {
			d.fields(&op)
		}
		if op.Kind == Raise && op.Limit > NewestLevel {
			return nil, fmt.Errorf("it has feature level %d, and this build has only %d: upgrade this voter", op.Limit, NewestLevel)
		}
	}
	if isCompressed(d.Rest()) {
		return checkCompressed(d.Rest())
	}
	for d.More() {
		if _, err := d.check(&op); err != nil {
			return nil, err
		}
	}
	return nil, need(!d.Failed(), errCutShort)
}

// check decodes the next op, as fields does, and verifies it.
func (d *decoder) check(op *Op) (afterValue int, err error) {
	afterValue = d.fields(op)
	if err := op.check(); err != nil && !d.Failed() {
		return 0, fmt.Errorf("a write of kind %d: %w", op.Kind, err)
	}
	return afterValue, need(!d.Failed(), errCutShort)
}

var (
	errCutShort  = errors.New("an op is cut short")
	errTooLarge  = errors.New("it is beyond the limits of a session")
	errArguments = errors.New("its arguments do not suit it")
)

func need(ok bool, otherwise error) error {
	if ok {
		return nil
	}
	return otherwise
}

func (op *Op) check() error {
	switch spec := &kinds[op.Kind]; {
	case spec.perform == nil || !op.Kind.Writes():
		return errors.New("this build does not know that kind: upgrade this voter")
	case spec.traits&limited != 0:
		return op.checkLimits()
	case spec.check != nil:
		rare := *op // so that the other kinds' ops do not escape to the heap
		return spec.check(&rare)
	}
	return nil
}

func (op *Op) checkLimits() error {
	fits := max(len(op.Key), len(op.Owner), len(op.IfOwner)) <= MaxKey && len(op.Value) <= MaxValue && op.TTL <= MaxTTL
	return need(fits && op.Labels.areChanges(), errTooLarge)
}

func (op *Op) checkPairs() error {
	for i, word := range op.Keys {
		if len(word) > [...]int{MaxKey, MaxValue}[i%2] {
			return errTooLarge
		}
	}
	return need(len(op.Keys)%2 == 0, errArguments)
}

func (op *Op) checkEdit() error {
	return cmp.Or(need(len(op.Key) <= MaxKey, errTooLarge), need(op.suitsVerb(), errArguments))
}

// areChanges reports whether a write may have these labels. It needs enough to replace all of a session's.
func (ls Labels) areChanges() bool {
	count := 0
	for l := range ls.All() {
		count++
		if count > MaxLabelChanges || max(len(l.Name), len(l.Value)) > MaxKey || l.Kind == Alias && len(l.Value) > 0 {
			return false
		}
	}
	return true
}

// suitsVerb reports whether an Edit has what its verb takes.
func (op *Op) suitsVerb() bool {
	verb := op.Verb()
	elementsAre := func(t Type) bool { return t.wellFormed(op.Value) } // which takes at least one
	switch verb {
	case SetFields:
		return elementsAre(Hash)
	case IncrementField:
		return elementsAre(List) && len(splitElements(nil, op.Value)[0]) <= MaxKey
	case DeleteFields, PushLeft, PushRight, SetElement, RemoveElements:
		return elementsAre(List)
	case Insert:
		return elementsAre(List) && len(splitElements(nil, op.Value)) == 2 && (op.Delta == 0 || op.Delta == 1)
	case PopLeft, PopRight, Trim:
		return len(op.Value) == 0 && (op.Delta >= 0 || verb == Trim)
	}
	return false
}

// checkAtomic verifies that the parts are writes to sessions or counters, and that Keys lists their keys.
func (op *Op) checkAtomic() error {
	var part Op
	d := newDecoder(op.Value)
	for _, key := range op.Keys {
		d.fields(&part)
		if d.Failed() || !part.Kind.MayBePart() && !part.IsCounter() || !slices.Equal(part.Key, key) {
			return errArguments
		}
		if err := part.check(); err != nil {
			return err
		}
	}
	return need(d.Complete(), errArguments)
}

func (op *Op) checkMove() error {
	var m keyspace.Move
	err := json.Unmarshal(op.Value, &m)
	if err == nil {
		err = cmp.Or(m.Check(), checkDeeds(m.Deed))
	}
	for i := 0; err == nil && i < len(op.Keys); i++ {
		err = CheckPiece(&m, op.Keys[i])
	}
	return err
}

func isGroup(n int) bool { return n >= 0 && n < keyspace.HashSlots }

func checkDeeds(deeds ...*keyspace.Deed) (err error) {
	for _, d := range deeds {
		if d != nil && err == nil {
			err = keyspace.CheckRanges(d.HashSlots)
		}
	}
	return err
}
