package session

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/binfmt"
)

// A consumer whose subscription was lost looks like a new one. So a store counts the consumers that arrive, and its
// witnesses know that count. With each new count they are told who is subscribed, or has yet to hear of a loss. So a founding
// that has all of the group's records knows which consumers it drops. Otherwise it may have lost anyone. spec/consumers.pml models this.
// A group that gives up its last hash slots passes this knowledge on with them.

// ConsumersLevel is the feature level from which a group sends those names, and from which a witness keeps them.
const ConsumersLevel = SeventhLevel

type lostConsumers struct {
	arrivals uint64
	anyone   bool
	marks    []uint64 // of those that have yet to come back, unless anyone is set
}

const (
	maxLostMarks = 1024
	// A witness keeps one rising number for a store, whose low bits are the number of its last restore.
	arrivalsShift, maxArrivals = 32, 1<<30 - 1
	// arrivalsLeap takes a new history's count past the unconfirmed arrivals on the disks that it leaves behind.
	arrivalsLeap = 1024
)

// markOf stands for a consumer's name and its kind of feed.
func (f *feed) markOf(name []byte) uint64 {
	return xxh3.HashSeed(name, uint64(bit(f.selection != nil)))
}

// allConsumers yields the feed and the name of each.
func (s *Store) allConsumers() iter.Seq2[*feed, []byte] {
	return func(yield func(*feed, []byte) bool) {
		for _, f := range append([]*feed{&s.feed}, s.selective.feeds...) {
			for _, c := range f.consumers {
				if !yield(f, []byte(c.name)) {
					return
				}
			}
		}
	}
}

func (s *Store) consumersMarks() (marks []uint64) {
	for f, name := range s.allConsumers() {
		marks = append(marks, f.markOf(name))
	}
	return marks
}

// with returns what is known once more consumers have been lost.
func (l lostConsumers) with(anyone bool, marks []uint64) lostConsumers {
	l.marks = slices.Concat(l.marks, marks)
	slices.Sort(l.marks)
	l.marks = slices.Compact(l.marks)
	if l.anyone || anyone || len(l.marks) > maxLostMarks {
		l.anyone, l.marks = true, nil
	}
	return l
}

// take reports whether a consumer may have been lost, and counts it as told.
func (l *lostConsumers) take(mark uint64) bool {
	i := slices.Index(l.marks, mark)
	if i >= 0 {
		l.marks = slices.Delete(l.marks, i, i+1)
	}
	return l.anyone || i >= 0
}

// LossCeiling is what the store's witnesses must know for a founding that loses writes. It never falls.
func (s *Store) LossCeiling() uint64 {
	if s.level < LossesLevel {
		return s.RestoreNumber()
	}
	return min(s.lostConsumers.arrivals+1, maxArrivals)<<arrivalsShift | s.RestoreNumber()%(1<<arrivalsShift)
}

// marksFollow begins what [Store.KnownConsumers] returns, so that this is not empty even if there are none.
const marksFollow = "\x01"

// KnownConsumers is what the store's witnesses must know beside its [Store.LossCeiling]: the marks of all who must be
// told if this store is lost. None is added until that ceiling rises. It is empty if they could be anyone.
func (s *Store) KnownConsumers() string {
	l := s.lostConsumers
	if s.level < ConsumersLevel || l.anyone {
		return ""
	}
	l = l.with(false, s.consumersMarks())
	if l.anyone {
		return ""
	}
	encoded := []byte(marksFollow)
	for _, mark := range l.marks {
		encoded = binary.LittleEndian.AppendUint64(encoded, mark)
	}
	return string(encoded)
}

// lacks returns the marks of those among some [Store.KnownConsumers] that this store does not have, and whether they are known.
func (s *Store) lacks(consumers string) (marks []uint64, known bool) {
	encoded, known := strings.CutPrefix(consumers, marksFollow)
	present := s.consumersMarks()
	for ; len(encoded) >= 8; encoded = encoded[8:] {
		if mark := binary.LittleEndian.Uint64([]byte(encoded[:8])); !slices.Contains(present, mark) {
			marks = append(marks, mark)
		}
	}
	return marks, known && encoded == ""
}

// AccountForConsumers is part of a founding that an operator has ordered. own is the [Store.LossCeiling] of
// the log on which it is made, and witnessed that of its records, which have these consumers. If whole, those cover every confirmed write.
func (s *Store) AccountForConsumers(own, witnessed uint64, consumers string, losesWrites, whole bool) {
	if s.level < LossesLevel {
		return
	}
	l := &s.lostConsumers
	own, witnessed = own>>arrivalsShift, witnessed>>arrivalsShift
	switch marks, known := s.lacks(consumers); {
	case !losesWrites:
	case !whole || !known || witnessed >= maxArrivals: // no count will do: a trial's log, or a deposed leader's, may have as many other arrivals
		*l = l.with(true, nil)
	default:
		*l = l.with(false, marks)
	}
	if losesWrites || own < witnessed {
		l.arrivals = max(l.arrivals, witnessed) + arrivalsLeap
	}
}

// appendTo encodes an item of a snapshot or a parcel: the arrivals, and then as bytes the flag and the marks.
func (l lostConsumers) appendTo(buf []byte) []byte {
	body := binfmt.AppendNumbers(binfmt.AppendNumbers(nil, uint64(bit(l.anyone))), l.marks...)
	return binfmt.AppendBytes(binfmt.AppendNumbers(buf, itemLostConsumers, l.arrivals), body)
}

func parseLostConsumers(arrivals uint64, body []byte) lostConsumers {
	d := newDecoder(body)
	l := lostConsumers{arrivals: arrivals, anyone: d.Number() != 0}
	for d.More() && len(l.marks) < maxLostMarks {
		l.marks = append(l.marks, d.Number())
	}
	return l
}

func (l *lostConsumers) isEmpty() bool { return !l.anyone && len(l.marks) == 0 }

// shipLostConsumers follows the consumers in a group's last parcel. Beside anyone, the marks are of those that have been told.
func (s *Store) shipLostConsumers(front *parcel) {
	l := s.lostConsumers
	if l.anyone {
		l.marks = s.consumersMarks()
		l.marks = l.marks[:min(len(l.marks), maxLostMarks)]
	}
	if !l.isEmpty() {
		front.add(l.appendTo(nil))
	}
}

// unpackLostConsumers tells at once those that this group has. They will never subscribe in the source again.
func (s *Store) unpackLostConsumers(body []byte) {
	if s.level < LossesLevel {
		return // only a leader that lies would log it so, and no snapshot could hold it
	}
	source := parseLostConsumers(0, body)
	for f, name := range s.allConsumers() {
		mark := f.markOf(name)
		if told := source.anyone && slices.Contains(source.marks, mark); !told && source.take(mark) {
			f.pushGap(name, s.now)
		}
	}
	s.lostConsumers = s.lostConsumers.with(source.anyone, source.marks)
	if s.level >= ConsumersLevel {
		s.lostConsumers.arrivals++ // so that the witnesses hear of them
	}
}
