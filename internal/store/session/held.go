package session

import (
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/writeid"
)

// IDs that were accepted while most clocks were ahead are born in the future, once those have been corrected. If their births
// went behind the horizon as usual, new IDs would be too late when that time really comes. So a store holds those births
// back, and keeps their replies, until the date has passed them. See journal/bugs/corrected-clocks-refused-new-ids-later.md.
//
// Invariant: an ID that has been applied, and whose birth is held, is remembered, or behind the horizon, or
// among the held replies, or still in the queue with an until from first to last.
//
// Holding and releasing are both safe at any time, so nothing rests on the date being right.

// HeldBirthsLevel is the feature level of Reckon.
const HeldBirthsLevel = SeventhLevel

// Reckon tells a store the date: from ReckonOp.
const Reckon Kind = 36

const (
	// futureLead is beyond any birth that a leader with the right date accepts.
	futureLead = 2 * writeid.MaxLead
	// fewReplies may be held by even an idle store.
	fewReplies = 1 << 16
)

type held struct {
	births writeid.Spans
	// A reply whose until is from first to last is added to replies as it leaves the store's queue.
	first, last uint32
	replies     replies
}

func (h *held) keeps(r *reply) bool {
	return len(h.births) > 0 && h.first <= r.until && r.until <= h.last
}

// ReckonOp returns the op that holds the births which are ahead of a date, and releases those that it has passed.
func ReckonOp(date writeid.Birth) *Op { return &Op{Kind: Reckon, Delta: int64(date)} }

// NeedsReckoning reports whether that op would change anything.
func (s *Store) NeedsReckoning(date writeid.Birth) bool {
	return s.level >= HeldBirthsLevel && (s.held.isPast(date, s.now) || s.mustHold(date))
}

// isPast waits out the time for which an ID that is born at the last of the births may be sent.
// The date may be wrong, so it also waits for the log time at which they would have gone behind the horizon anyway.
func (h *held) isPast(date writeid.Birth, now time.Duration) bool {
	return len(h.births) > 0 && date > h.births[len(h.births)-1].Last.Add(ReplyWindow) && now >= time.Duration(h.last)*time.Second
}

func (c cohort) isAhead(date writeid.Birth) bool { return c.Last > date.Add(futureLead) }

// mustHold waits while a parcel is being unpacked, since its births come before its replies. And it
// bounds the memory that fault after fault can take, to about twice what the remembered replies do.
func (s *Store) mustHold(date writeid.Birth) bool {
	return slices.ContainsFunc(s.horizon.cohorts, func(c cohort) bool { return c.isAhead(date) }) &&
		!slices.ContainsFunc(s.moves.incoming, func(p *parcel) bool { return p.phase == unpacking }) &&
		s.held.replies.len <= max(s.replies.len, fewReplies)
}

func (s *Store) reckon(op *Op, _ *Result) Status {
	h, date := &s.held, writeid.UpTo(writeid.Birth(op.Delta)).Last
	if h.isPast(date, s.now) {
		for _, births := range h.births {
			s.horizon.note(0, births)
		}
		*h = held{}
	}
	if !s.mustHold(date) {
		return OK
	}
	if len(h.births) == 0 || s.replies.len == 0 || s.replies.at(0).until > h.last {
		h.first = s.replyDeadline()
	}
	h.last = s.replyDeadline() // a parcel's replies are remembered for longer than their cohort
	s.horizon.cohorts = slices.DeleteFunc(s.horizon.cohorts, func(c cohort) bool {
		if c.isAhead(date) {
			h.births.Add(c.Span)
			h.first = min(h.first, c.until)
		}
		return c.isAhead(date)
	})
	return OK
}

// holdForgotten takes its share of up to limit replies that are about to be dropped.
func (s *Store) holdForgotten(now time.Duration, limit int) {
	for i := 0; len(s.held.births) > 0 && i < min(limit, s.replies.len) && s.replies.at(i).forgotten(now); i++ {
		if r := s.replies.at(i); s.held.keeps(r) {
			s.held.replies.add(*r)
		}
	}
}

// heldReply returns the reply to an earlier write with the same key and ID, if its birth is held.
func (s *Store) heldReply(next *decodedOp) *reply {
	if len(s.held.births) == 0 {
		return nil
	}
	if birth, dated := writeid.BirthOf(next.op.ID); !dated || !s.held.births.Has(birth) {
		return nil
	}
	const ever = 0 // the log time at which no reply has been forgotten
	if r := s.replies.recall(next.id, ever); r != nil && s.held.keeps(r) {
		return r
	}
	return s.held.replies.recall(next.id, ever)
}

// clone leaves out the replies' index.
func (h *held) clone() held {
	return held{slices.Clone(h.births), h.first, h.last, replies{replyQueue: h.replies.clone()}}
}

// appendTo encodes all but the replies, as an item of a snapshot.
func (h *held) appendTo(buf []byte) []byte {
	buf = binfmt.AppendNumbers(buf, itemHeldBirths, uint64(h.first), uint64(h.last), uint64(len(h.births)))
	for _, births := range h.births {
		buf = appendSpan(buf, births)
	}
	return buf
}

func (l *Loader) heldBirths(d *decoder) {
	s := l.store
	s.held.first, s.held.last = uint32(d.Number()), uint32(d.Number())
	for n := d.Number(); n > 0 && !d.Failed(); n-- {
		births := d.span()
		s.held.births.Add(births)
		s.horizon.applied.Add(births)
	}
}

// allBirths returns those of every ID that has been applied.
func (s *Store) allBirths() writeid.Spans {
	births := s.horizon.remembered()
	for _, span := range slices.Concat(s.horizon.behind, s.held.births) {
		births.Add(span)
	}
	return births
}
