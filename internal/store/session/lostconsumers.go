package session

import (
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/binfmt"
)

// A consumer whose subscription was lost looks like a new one. So a store counts the consumers that arrive, and its
// witnesses know that count. A founding whose log has seen them all knows which it drops, if any. Otherwise it may have lost anyone.
// A group that gives up its last hash slots passes this knowledge on with them.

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

// AccountForConsumers is part of a founding that an operator has ordered. own is the [Store.LossCeiling] of
// the log on which it is made, and witnessed that of its records. If whole, those cover every confirmed write.
func (s *Store) AccountForConsumers(own, witnessed uint64, losesWrites, whole bool) {
	if s.level < LossesLevel {
		return
	}
	l := &s.lostConsumers
	own, witnessed = own>>arrivalsShift, witnessed>>arrivalsShift
	if losesWrites {
		*l = l.with(!whole || own == 0 || own < witnessed || witnessed >= maxArrivals, nil)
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
}
