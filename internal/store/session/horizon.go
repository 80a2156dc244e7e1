package session

import (
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/writeid"
)

// A dated ID states its birth (see package writeid). The horizon is the births of the IDs that a store may have forgotten.
//
// Invariant: every dated ID that has been applied to the store's hash slots is remembered, or behind the horizon.
// A write whose ID is not remembered gets TooLate if it is behind the horizon. So it applies once, however long it was held up.
//
//   - A birth goes behind the horizon no later than its reply is forgotten.
//   - Births that are ahead of the date are held back, and so are their replies (held.go).
//   - A parcel brings its source's births.
//   - A recovery or a restore that may lose writes puts every birth behind the horizon that those may have had.
//
// The horizon is a few spans, and not one time. One time would stay in the future after clocks have been
// fast for a while, and every new ID would be too late until then. See journal/dated-ids.md.

// DatedIDsLevel is the feature level of a store that keeps a horizon.
const DatedIDsLevel = 5

type horizon struct {
	// kept is set from a new fleet's founding, or the end of an upgrade. Until then no birth is noted or judged.
	kept   bool
	behind writeid.Spans
	// cohorts are the births of the remembered replies, in the order of their until. No reply needs to hold its own.
	cohorts []cohort
	// applied covers both. It is not stored, so two replicas may differ in what more it has.
	applied writeid.Set
}

// A cohort is births that go behind the horizon at one second of log time.
type cohort struct {
	until uint32
	writeid.Span
}

// note adds births that go behind the horizon at a second of log time, or at once if that is zero.
func (h *horizon) note(until uint32, births writeid.Span) {
	h.applied.Add(births)
	if until == 0 {
		h.behind.Add(births)
		return
	}
	for i := len(h.cohorts) - 1; i >= 0 && h.cohorts[i].until == until; i-- {
		if c := &h.cohorts[i]; c.Near(births) || len(h.cohorts)-i == writeid.MaxSpans {
			c.Span = c.Join(births)
			return
		}
	}
	at := len(h.cohorts)
	for at > 0 && h.cohorts[at-1].until > until { // as after the window has shrunk
		at--
	}
	h.cohorts = slices.Insert(h.cohorts, at, cohort{until, births})
}

// advance must follow every rise of log time, since a reply is forgotten at the instant of its until.
func (h *horizon) advance(now time.Duration) {
	for len(h.cohorts) > 0 && time.Duration(h.cohorts[0].until)*time.Second <= now {
		h.behind.Add(h.cohorts[0].Span)
		h.cohorts = h.cohorts[1:]
	}
}

// admit reports whether a write whose ID is not remembered may be performed. If so, it notes the birth.
func (h *horizon) admit(id []byte, until uint32) bool {
	birth, dated := writeid.BirthOf(id)
	if !dated || !h.kept {
		return true
	}
	if h.behind.Has(birth) {
		return false
	}
	h.note(until, writeid.Span{First: birth, Last: birth})
	return true
}

// hides reports whether an ID is behind the horizon.
func (h *horizon) hides(id []byte) bool {
	birth, dated := writeid.BirthOf(id)
	return dated && h.behind.Has(birth)
}

// DatesIDs reports whether the store keeps a horizon. Its clients must then date their IDs, or set deadlines.
func (s *Store) DatesIDs() bool { return s.horizon.kept }

// BeginDatingIDs is part of a founding, which must put the births of any earlier writes behind the horizon.
func (s *Store) BeginDatingIDs() {
	s.RaiseLevel(DatedIDsLevel)
	s.horizon.kept = true
}

// DateIDsOp returns the op with which a store that has been serving begins to keep a horizon. now is the present time.
func DateIDsOp(now writeid.Birth) *Op { return &Op{Kind: DateIDs, Delta: int64(now)} }

// dateIDs lacks the births of the writes so far. But a reply that is forgotten some seconds before the
// newest was made at least so long ago, since log time never runs faster than real time.
func (s *Store) dateIDs(op *Op, _ *Result) Status {
	if s.horizon.kept {
		return OK
	}
	s.horizon.kept = true
	newest, present := s.replyDeadline(), uint32(s.now/time.Second)
	latest := writeid.UpTo(writeid.Birth(op.Delta)).Last.Add(writeid.MaxLead + time.Second)
	const longestMemory = 2 * 3600 // seconds; beyond any window, and so only for an entry that lies
	for age := int(min(newest-present, longestMemory)); age >= 0; age-- {
		s.horizon.note(newest-uint32(age), writeid.UpTo(latest.Add(-time.Duration(age)*time.Second)))
	}
	s.horizon.advance(s.now)
	return OK
}

// RaiseHorizon puts some births behind the horizon, if the store keeps one. It is part of a founding that may lose writes.
func (s *Store) RaiseHorizon(lost writeid.Span) {
	if s.horizon.kept && lost.Valid() {
		s.horizon.note(0, lost)
	}
}

// RaiseHorizonOp returns the op that does the same in a group that has a leader.
func RaiseHorizonOp(lost ...writeid.Span) *Op {
	op := &Op{Kind: RaiseHorizon}
	for _, births := range lost {
		op.Value = appendSpan(op.Value, births)
	}
	return op
}

// raiseHorizon is a step of a restore, and so does nothing once that has opened the store: another command has finished
// it, and has raised the horizon as far as was needed. The births of a command that was held up would refuse new IDs.
func (s *Store) raiseHorizon(op *Op, _ *Result) Status {
	if s.level >= EighthLevel && s.restoration.ID != "" && !s.restoration.Closed {
		return OK
	}
	for d := newDecoder(op.Value); d.More(); {
		if lost := d.span(); !d.Failed() {
			s.RaiseHorizon(lost)
		}
	}
	return OK
}

// Births covers every dated ID that has been applied to the store's hash slots.
func (s *Store) Births() writeid.Set { return s.horizon.applied }

// HasForgottenLater reports whether the store has forgotten some ID that was born at or after a time.
func (s *Store) HasForgottenLater(birth writeid.Birth) bool {
	behind := s.horizon.behind
	return len(behind) > 0 && birth <= behind[len(behind)-1].Last
}

// remembered returns the births that have yet to go behind the horizon.
func (h *horizon) remembered() (births writeid.Spans) {
	for _, c := range h.cohorts {
		births.Add(c.Span)
	}
	return births
}

// forParcel has the same births in few cohorts, since the target remembers all replies until one time.
// Those that are held go as remembered ones do, and the target holds them again.
func (h *horizon) forParcel(held writeid.Spans) *horizon {
	brief := &horizon{behind: h.behind}
	for _, births := range slices.Concat(h.remembered(), held) {
		brief.cohorts = append(brief.cohorts, cohort{1, births})
	}
	return brief
}

// unpackHorizon comes before the parcel's replies, so their births are behind the horizon by the time that they are forgotten.
func (s *Store) unpackHorizon(source *horizon) {
	if s.level < DatedIDsLevel {
		return // only a leader that lies would log it so, and no snapshot could hold it
	}
	s.horizon.kept = true
	for _, births := range source.behind {
		s.horizon.note(0, births)
	}
	for _, c := range source.cohorts {
		s.horizon.note(s.replyDeadline(), c.Span)
	}
}

// appendTo encodes the horizon as an item of a snapshot or a parcel: a count and
// the spans that are behind it, then a count and the cohorts, each with its until first.
func (h *horizon) appendTo(buf []byte) []byte {
	buf = binfmt.AppendNumbers(buf, itemHorizon, uint64(len(h.behind)))
	for _, births := range h.behind {
		buf = appendSpan(buf, births)
	}
	buf = binfmt.AppendNumbers(buf, uint64(len(h.cohorts)))
	for _, c := range h.cohorts {
		buf = appendSpan(binfmt.AppendNumbers(buf, uint64(c.until)), c.Span)
	}
	return buf
}

func (d *decoder) horizon() *horizon {
	h := &horizon{kept: true}
	for n := d.Number(); n > 0 && !d.Failed(); n-- {
		h.note(0, d.span())
	}
	for n, last := d.Number(), uint32(0); n > 0 && !d.Failed(); n-- {
		c := cohort{until: uint32(d.Number()), Span: d.span()}
		d.Require(c.until >= last)
		h.cohorts, last = append(h.cohorts, c), c.until
		h.applied.Add(c.Span)
	}
	return h
}

func appendSpan(buf []byte, s writeid.Span) []byte {
	return binfmt.AppendNumbers(buf, uint64(s.First), uint64(s.Last))
}

func (d *decoder) span() writeid.Span {
	s := writeid.Span{First: writeid.Birth(d.Number()), Last: writeid.Birth(d.Number())}
	d.Require(s.Valid())
	return s
}

func (l *Loader) horizon(d *decoder) error {
	if l.store.level < DatedIDsLevel {
		return errors.New("a store of this format has no horizon")
	}
	l.store.horizon = *d.horizon()
	return nil
}
