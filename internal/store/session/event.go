package session

import (
	"bytes"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
)

// EventsLevel is the feature level of selections, timers and fenced owners.
const EventsLevel = 5

// EventKinds is a set of the things that can happen to a session. The values are stored: never renumber them.
type EventKinds uint8

// The kinds of event. Updated is any write that gives a session a new version, and is none of the others.
const (
	Created EventKinds = 1 << iota
	Updated
	HandedOver
	Deleted
	TimedOut // it expired
	Fired    // one of its timers did

	AllEvents = Fired<<1 - 1

	// gap stands in a feed for Count events that were lost elsewhere. It has no record.
	gap EventKinds = 0
)

// An Event is what happened to a session. In a feed it is followed by the session's record:
//
//	kind serial count    varints
//	name                 a length and bytes
type Event struct {
	Kind EventKinds
	// Serial rises with each event of one key, whichever group has it.
	Serial uint64
	// Name is the timer's, or the former owner's after a handover.
	Name []byte
	// Count is how many of the timer's times have come since its last event.
	Count uint64

	due time.Duration // orders the timers that fire together, and is not stored
}

func (e *Event) appendTo(buf []byte) []byte {
	return binfmt.AppendBytes(binfmt.AppendNumbers(buf, uint64(e.Kind), e.Serial, e.Count), e.Name)
}

// CutEvent decodes an event, such as one of a Result's Elements, and returns what follows it.
func CutEvent(encoded []byte) (e Event, rest []byte) {
	d := newDecoder(encoded)
	e.Kind, e.Serial, e.Count, e.Name = EventKinds(d.Number()), d.Number(), d.Number(), d.Bytes()
	return e, d.Rest()
}

// maxGap keeps the numbers of events far from overflow.
const maxGap = 1 << 40

func gapOf(count uint64) []byte { return (&Event{Kind: gap, Count: min(count, maxGap)}).appendTo(nil) }

// isEvent reports whether bytes from a snapshot or a parcel are a gap, or an event with its record.
func isEvent(encoded []byte) bool {
	e, rest := CutEvent(encoded)
	if e.Kind == gap {
		return e.Count > 0 && bytes.Equal(encoded, gapOf(e.Count))
	}
	return e.Kind <= Fired && e.Kind&(e.Kind-1) == 0 && new(record).parseForeign(rest)
}

// A selection says which events a consumer wants. It never changes.
type selection struct {
	kinds    EventKinds
	values   bool
	prefixes [][]byte
}

func (sel *selection) wants(kind EventKinds, key []byte) bool {
	return sel.kinds&kind != 0 && hasAnyPrefix(key, sel.prefixes)
}

// joined returns the narrowest selection that has the events of two.
func (sel *selection) joined(other *selection) *selection {
	both := &selection{kinds: sel.kinds | other.kinds, values: sel.values || other.values, prefixes: slices.Clone(sel.prefixes)}
	for _, prefix := range other.prefixes {
		if !hasAnyPrefix(prefix, both.prefixes) {
			both.prefixes = append(both.prefixes, prefix)
		}
	}
	return both
}

func hasAnyPrefix(key []byte, prefixes [][]byte) bool {
	return slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// prefixes returns those to which a subscription or the fence of an owner applies. Value
// is what the client asked for, and Keys, if there are any, is as much of that as its user may reach.
func (op *Op) prefixes() [][]byte {
	if len(op.Keys) > 0 {
		return op.Keys
	}
	return [][]byte{op.Value}
}

func (sel *selection) encode() []byte {
	buf := binfmt.AppendNumbers(nil, uint64(sel.kinds), bit(sel.values))
	for _, prefix := range sel.prefixes {
		buf = binfmt.AppendBytes(buf, prefix)
	}
	return buf
}

// parseSelection does not keep its input. It returns nil if that is malformed.
func parseSelection(encoded []byte) *selection {
	d := newDecoder(slices.Clone(encoded))
	sel := &selection{kinds: EventKinds(d.Number()), values: d.Number() != 0}
	for d.More() {
		sel.prefixes = append(sel.prefixes, d.Bytes())
	}
	if d.Failed() {
		return nil
	}
	return sel
}
