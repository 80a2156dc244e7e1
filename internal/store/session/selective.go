package session

import (
	"cmp"
	"slices"
)

// The event buffer is the budget of all the feeds that have a selection. The default one is apart from
// [Store.Memory], so a consumer that stops loses events, and does not fill the store. Any use beyond that counts.
const (
	DefaultEventBufferMiB, MaxEventBufferMiB = 32, 1 << 20
	// EventBufferLevel is the feature level at which an entry's [Terms] may choose another.
	EventBufferLevel = SeventhLevel
)

func (s *Store) eventBuffer() int64 {
	return int64(min(cmp.Or(max(s.terms.EventBufferMiB, 0), DefaultEventBufferMiB), MaxEventBufferMiB)) << 20
}

// selective has a feed for each consumer that has a selection. With its own numbering, a consumer neither
// reads past another's events nor is told that it has missed them.
type selective struct {
	feeds []*feed // each has one consumer
	// serial is that of the last event. It is zero only if the store has never held a selection, a timer or a fenced owner.
	serial uint64
}

func (f *feed) name() []byte { return []byte(f.consumers[0].name) }

func (sv *selective) find(name []byte) *feed {
	for _, f := range sv.feeds {
		if f.find(name) == 0 {
			return f
		}
	}
	return nil
}

// feedOf returns the feed that a consumer's op is about. If there is none, that is an empty one.
func (s *Store) feedOf(op *Op) *feed {
	if op.Flags&Selective == 0 {
		return &s.feed
	}
	if f := s.selective.find(op.Key); f != nil {
		return f
	}
	return new(feed)
}

// nextSerial is never below the counter, which a recovery or a restore raises past all that was lost.
func (s *Store) nextSerial() uint64 {
	s.selective.serial = max(s.selective.serial, s.counter) + 1
	return s.selective.serial
}

// adoptSelection returns a consumer's feed, which from now on has at least the events of a selection.
// If it has none it gets one, even beyond MaxConsumers.
func (s *Store) adoptSelection(name []byte, sel *selection) *feed {
	f := s.selective.find(name)
	if f == nil {
		f = &feed{selection: sel, first: s.nextSerial()}
		f.adopt(name, 0)
		s.selective.feeds = append(s.selective.feeds, f)
		s.welcome(f, name)
	} else if s.level >= LossesLevel {
		f.selection = f.selection.joined(sel)
	}
	return f
}

// selectEvents gives a consumer the selection of a Subscribe op. One that exists keeps the events that it has.
func (s *Store) selectEvents(op *Op) Status {
	if s.selective.find(op.Key) == nil && len(s.selective.feeds) >= MaxConsumers {
		return TooMany
	}
	asked := selection{kinds: EventKinds(op.Delta), values: op.Flags&WithValue != 0, prefixes: op.prefixes()}
	f := s.adoptSelection(op.Key, new(selection))
	f.selection = parseSelection(asked.encode())
	return f.subscribe(op)
}

// prune drops the feed of a consumer that has unsubscribed. The next of that name begins above all its cursors and versions.
func (sv *selective) prune(f *feed) {
	if i := slices.Index(sv.feeds, f); i >= 0 && len(f.consumers) == 0 {
		sv.feeds, sv.serial = slices.Delete(sv.feeds, i, i+1), max(sv.serial, f.end(), f.subscriptions)
	}
}

// eventTime stands for the instant of an event in its record, whose TTL is then right in any group, and at any later time.
const eventTime = 1

// eventHeaderBytes is room for an encoded Event, apart from its name.
const eventHeaderBytes = 24

// announce adds an event about the session at a row to the feeds that want it.
func (s *Store) announce(event Event, p row) {
	if len(s.selective.feeds) == 0 || s.restoration.Closed {
		return
	}
	var r record
	r.parse(s.sessions.at(p))
	var forms [2][]byte // without the value and with it, each made once
	for _, f := range s.selective.feeds {
		if !f.selection.wants(event.Kind, r.key) {
			continue
		}
		if event.Serial == 0 {
			event.Serial = s.nextSerial()
		}
		form := &forms[bit(f.selection.values)]
		if *form == nil {
			shown, size := r, eventHeaderBytes+len(event.Name)+len(s.sessions.at(p))
			if r.deadline != 0 {
				shown.deadline = eventTime + max(r.deadline-s.now, 0)
			}
			if !f.selection.values {
				shown.value, shown.typ, size = nil, String, size-len(r.value)
			}
			*form = appendRecord(event.appendTo(make([]byte, 0, size)), &shown)
			s.hiddenWork += int64(max(0, size-smallRecord))
		}
		if f.events.len == 0 {
			s.keepLive(f)
		}
		f.push(*form)
	}
	if event.Serial != 0 {
		s.selective.enforceBudget(s.eventBuffer())
	}
}

// eventOf describes the write of an entry, before the table has it.
func (s *Store) eventOf(e *entry) Event {
	var old record
	switch {
	case !e.found:
		return Event{Kind: Created}
	case e.fence == 0 && old.parse(s.sessions.at(e.row)):
		return Event{Kind: HandedOver, Name: slices.Clone(old.owner)}
	}
	return Event{Kind: Updated}
}

func (sv *selective) bytes() (n int64) {
	for _, f := range sv.feeds {
		n += f.bytes
	}
	return n
}

// SelectedBytes returns how much of the event buffer is in use.
func (s *Store) SelectedBytes() int64 { return s.selective.bytes() }

// enforceBudget drops the oldest events of whichever consumer has most, so one that keeps up loses none to one that does not.
func (sv *selective) enforceBudget(budget int64) {
	for excess := sv.bytes() - budget; excess > 0; {
		f := slices.MaxFunc(sv.feeds, func(a, b *feed) int { return cmp.Compare(a.bytes, b.bytes) })
		// A little extra goes, so that the feeds need not be compared for each event.
		const slack = 16 << 10
		before := f.bytes
		for f.events.len > 0 && before-f.bytes < slack {
			f.lose()
		}
		excess -= before - f.bytes
	}
}

// lose drops the oldest event unread.
func (f *feed) lose() {
	event, _ := CutEvent(f.event(f.first))
	f.dropFirst()
	if event.Kind == gap && event.Count > 0 {
		f.first += event.Count - 1
	} else if event.Kind != gap {
		f.dropped++
	}
	f.skipMoved()
}

// eventWeight is that of offering one event to every feed.
func (sv *selective) eventWeight() int { return lookWeight * len(sv.feeds) }

// skipMoved passes over the places of events that have left in a parcel, if they are the next to be read.
func (f *feed) skipMoved() {
	for c := &f.consumers[0]; f.events.len > 0 && len(f.event(f.first)) == 0 && c.cursor == f.first; c.cursor++ {
		f.dropFirst()
	}
}
