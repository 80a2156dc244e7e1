package marks

import (
	"slices"

	"example.com/muster/internal/tuning/timers"
)

// urgent is a Marker's part in the marks for which writes are waiting. There is one for nearly every round, so
// it goes only to the two holders that stored the last one first. If they are late it goes to all the fixed holders.
//
// A group with two neighbours waits for as long as it takes. A group with one would then stop whenever that one
// did. So its wait lapses, and it goes on until its marks are overdue, or are stored promptly again.
type urgent struct {
	// stored is the index of the latest mark that is stored, and quickest are the holders that stored it.
	stored   uint64
	quickest []Place
	// wanted offers the latest mark that writes wait for, or is nil if none do.
	wanted *query
	// repeat and patience run from when the wait began, or a mark was last stored.
	repeat, patience timers.Timer
	repeats          int
	lapsed           bool
	// prompt runs from when the latest mark was sent to every holder.
	prompt timers.Timer
}

// Stored returns the index of the latest of this leader's marks that is stored.
func (k *Marker) Stored() uint64 { return k.stored }

// HoldsWrites reports whether writes should wait for their marks.
func (k *Marker) HoldsWrites() bool { return k.HoldsWritesIf(k.lapsed) }

// HoldsWritesIf reports whether writes should wait for their marks, given whether a wait has gone on for too long.
func (l *Link) HoldsWritesIf(lapsed bool) bool {
	neighbours := 0
	for _, neighbour := range Neighbours(l.Group) {
		if slices.ContainsFunc(l.holders(), func(h Place) bool { return h.Group == neighbour }) {
			neighbours++
		}
	}
	return neighbours > 1 || neighbours == 1 && !lapsed
}

// hasten sends a mark for the entries that are held, and repeats it.
func (k *Marker) hasten(s State) {
	if !s.Holding || k.query == nil || s.End.Index <= k.stored {
		k.wanted = nil
		return
	}
	if k.wanted == nil {
		k.beginWait()
	}
	k.lapsed = k.lapsed || k.patience.Over()
	if k.query.Nonce == s.End.Index && k.marked.Holding {
		k.wanted = k.query // which has gone to all
	} else if k.wanted == nil || k.wanted.Nonce < s.End.Index {
		k.wanted = k.newOffer(s)
		for _, holder := range k.quickest {
			k.wanted.askOne(holder)
		}
	}
	if k.repeat.Over() {
		k.repeats++
		k.repeat = k.Timer.WaitForReceipts(k.repeats)
		neighbours := Neighbours(k.Group)
		for _, holder := range k.wanted.holders {
			if slices.Contains(neighbours[:], holder.Group) && k.receipts[holder] < k.wanted.Nonce {
				k.wanted.askOne(holder)
			}
		}
	}
}

func (k *Marker) beginWait() {
	k.repeats, k.repeat, k.patience = 0, k.Timer.WaitForReceipts(0), k.Timer.WaitForOnlyNeighbour()
}

// countReceipts finds the latest mark that is stored.
func (k *Marker) countReceipts() {
	for _, holder := range k.query.holders {
		if index := k.receipts[holder]; index > k.stored && k.hasStored(index) {
			k.stored, k.quickest = index, k.storersOf(index)
			k.beginWait()
		}
	}
	k.lapsed = k.lapsed && (k.stored < k.query.Nonce || k.prompt.Over())
}

// SetAlarm asks for a turn in which to repeat a mark, if there is a marker.
func (k *Marker) SetAlarm(a *timers.Alarm) {
	if k != nil && k.wanted != nil {
		a.When(k.repeat)
	}
}
