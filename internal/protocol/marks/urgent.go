package marks

import (
	"slices"

	"example.com/muster/internal/tuning/timers"
)

// urgent is a Marker's part in the marks for which writes are waiting. There is one for nearly every round, so
// it goes only to the two holders that stored the last one first. If they are late it goes to all the fixed holders.
type urgent struct {
	// stored is the index of the latest mark that is stored, and quickest are the holders that stored it.
	stored   uint64
	quickest []Place
	// wanted offers the latest mark that writes wait for, or is nil if none do.
	wanted *query
	// repeat runs from when the wait began, or a mark was last stored.
	repeat  timers.Timer
	repeats int
}

// Stored returns the index of the latest of this leader's marks that is stored.
func (k *Marker) Stored() uint64 { return k.stored }

// hasten sends a mark for the entries that are held, and repeats it.
func (k *Marker) hasten(s State) {
	if !s.Holding || k.query == nil || s.End.Index <= k.stored {
		k.wanted = nil
		return
	}
	if k.wanted == nil {
		k.beginWait()
	}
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
	k.repeats, k.repeat = 0, k.Timer.WaitForReceipts(0)
}

// countReceipts finds the latest mark that is stored.
func (k *Marker) countReceipts() {
	for _, holder := range k.query.holders {
		if index := k.receipts[holder]; index > k.stored && k.hasStored(index) {
			k.stored, k.quickest = index, k.storersOf(index)
			k.beginWait()
		}
	}
}

// SetAlarm asks for a turn in which to repeat a mark, if there is a marker.
func (k *Marker) SetAlarm(a *timers.Alarm) {
	if k != nil && k.wanted != nil {
		a.When(k.repeat)
	}
}
