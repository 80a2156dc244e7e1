package sim

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestOneLossExcusesOneGapInAllPages(t *testing.T) {
	for nextCursor, isAnother := range map[uint64]bool{1: false, 2: true} {
		_, err := Play(Options{Seed: 1}, func(w *World) {
			serving(w)
			w.tally[lossyOrders]++
			w.countMissed(w.numberingUnder(anchor{}), &session.Result{N: 1, Cursor: 1})
			w.countMissed(w.numberingUnder(anchor{}), &session.Result{N: 1, Cursor: nextCursor})
		})
		if (err != nil) != isAnother || strings.Contains(fmt.Sprint(err), "missed 2 events in all") != isAnother {
			t.Errorf("gaps before the cursors 1 and %d give: %v", nextCursor, err)
		}
	}
}
