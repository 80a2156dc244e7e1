package evidence

import (
	"errors"
	"testing"

	"example.com/muster/internal/store/witness"
)

func TestAListedRecordThatIsMissingIsTakenForLost(t *testing.T) {
	at := func(era uint64) witness.Position {
		return witness.Position{Founding: witness.Founding{Era: era}, Term: era, Index: 10 * era}
	}
	list := witness.List{{Witness: 0, ID: witness.ID{1}}, {Witness: 1, ID: witness.ID{2}}}
	closed := witness.Record{ID: witness.ID{3}, Base: at(1), Noted: true}
	made := func(i int, noted bool) witness.Record {
		return witness.Record{ID: list[i].ID, Owner: at(2).Founding, Base: at(2), List: list, Noted: noted}
	}
	for name, c := range map[string]struct {
		noted       bool
		other       []witness.Record
		taken, lost int
	}{
		"it was never made":               {other: []witness.Record{closed}, taken: 1, lost: 1},
		"it was made":                     {other: []witness.Record{closed, made(1, false)}, taken: 2},
		"its witness has lost everything": {taken: 1, lost: 1},
		"its era has had a receipt":       {noted: true, other: []witness.Record{closed}, taken: 1, lost: 1},
	} {
		s := Readings{0: {Records: []witness.Record{closed, made(0, c.noted)}}, 1: {Records: c.other}}.Set()
		if len(s.Records) != c.taken || len(s.Lost) != c.lost || s.Served != (c.taken > 0) || s.Term != 2 {
			t.Errorf("[records] %s, and the set is %+v", name, s)
		}
	}
}

func TestAFounderWaitsForItsOwnRecordThoughAnAbandonedOneIsReadFirst(t *testing.T) {
	reading := func(w int, era uint64) *witness.Reply {
		id, base := witness.ID{byte(era)}, witness.Position{Founding: witness.Founding{Era: era}, Term: era, Index: 10}
		return &witness.Reply{Records: []witness.Record{{ID: id, Owner: base.Founding, Base: base, Noted: true, List: witness.List{{Witness: w, ID: id}}}}}
	}
	abandoned, own := reading(0, 1), reading(1, 2)
	founder := Takeover{Log: own.Records[0].Base, Founding: witness.Founding{Era: 3}, Admit: func(s *RecordSet, log witness.Position) error {
		if !s.Fits(log) {
			return errors.New("the log does not fit")
		}
		return nil
	}}
	if steps, owned, err := founder.Next(Readings{0: abandoned, 1: nil}); len(steps) > 0 || owned || err != nil {
		t.Errorf("[takeover] it does not wait: %v, %v, %v", steps, owned, err)
	}
	if steps, _, err := founder.Next(Readings{0: abandoned, 1: own}); len(steps) != 1 || steps[0].Witness != 1 || err != nil {
		t.Errorf("[takeover] it does not take its own record: %v, %v", steps, err)
	}
}
