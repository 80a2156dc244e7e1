package session

import (
	"slices"
	"time"
)

// Bounds on the feed of expired sessions.
const (
	MaxConsumers = 64
	// MaxFeedBytes is how much is retained for consumers that lag. It holds
	// all of a group's usual 22,500 sessions twice over.
	MaxFeedBytes = 64 << 20
	// eventOverhead is what an event costs beyond its record.
	eventOverhead = 32
)

// feed retains expired sessions until every consumer has acknowledged them.
// With no consumer it keeps nothing. Events are numbered without gaps, so a
// consumer that the bound has overtaken learns exactly how many it missed.
type feed struct {
	events    [][]byte // encoded records, which never change
	first     uint64   // the number of events[0]
	bytes     int64
	consumers []consumer
}

type consumer struct {
	name   string
	cursor uint64 // the first event that it has not acknowledged; at most end()
}

func (f *feed) end() uint64 { return f.first + uint64(len(f.events)) }

func (f *feed) find(name []byte) int {
	return slices.IndexFunc(f.consumers, func(c consumer) bool { return c.name == string(name) })
}

func (f *feed) add(encoded []byte) {
	if len(f.consumers) == 0 {
		return
	}
	f.events = append(f.events, slices.Clone(encoded))
	f.bytes += int64(len(encoded) + eventOverhead)
	for f.bytes > MaxFeedBytes {
		f.dropFirst()
	}
}

func (f *feed) dropFirst() {
	f.bytes -= int64(len(f.events[0]) + eventOverhead)
	f.events[0] = nil
	f.events = f.events[1:]
	f.first++
}

// trim drops what no consumer still needs.
func (f *feed) trim() {
	needed := f.end()
	for _, c := range f.consumers {
		needed = min(needed, c.cursor)
	}
	for f.first < needed {
		f.dropFirst()
	}
}

// subscribe starts a consumer at the present. One that exists keeps its cursor.
func (f *feed) subscribe(name []byte) Status {
	if f.find(name) >= 0 {
		return OK
	}
	if len(f.consumers) == MaxConsumers {
		return TooMany
	}
	f.consumers = append(f.consumers, consumer{string(name), f.end()})
	return OK
}

func (f *feed) unsubscribe(name []byte, res *Result) Status {
	if i := f.find(name); i >= 0 {
		f.consumers = slices.Delete(f.consumers, i, i+1)
		f.trim()
		res.N = 1
	}
	return OK
}

// acknowledge moves a consumer's cursor forward, so repeating it is harmless.
func (f *feed) acknowledge(name []byte, cursor uint64) Status {
	i := f.find(name)
	switch {
	case i < 0:
		return NotFound
	case cursor > f.end():
		return Conflict
	}
	f.consumers[i].cursor = max(f.consumers[i].cursor, cursor)
	f.trim()
	return OK
}

// read returns the events after a consumer's cursor, and the cursor that
// acknowledges them.
func (f *feed) read(op *Op, now time.Duration, res *Result) Status {
	i := f.find(op.Key)
	if i < 0 {
		return NotFound
	}
	res.Cursor = max(f.consumers[i].cursor, f.first)
	res.N = int64(res.Cursor - f.consumers[i].cursor)
	var r record
	limit := min(max(op.Limit, 1), MaxPage)
	for size := 0; res.Cursor < f.end() && size <= maxPageBytes && len(res.Page) < limit; res.Cursor++ {
		event := f.events[res.Cursor-f.first]
		r.parse(event)
		res.Page = append(res.Page, r.session(now))
		size += len(event)
	}
	return OK
}
