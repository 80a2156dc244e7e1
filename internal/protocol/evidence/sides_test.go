package evidence

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

func TestWhichOfTwoHistoriesIsOutvoted(t *testing.T) {
	formed := roster.Founding{Era: 10, Index: 1, ByOperator: true, ID: roster.FoundingID{1}}
	logOf := func(term, index uint64, foundings ...roster.Founding) Summary {
		r := &roster.Roster{Era: foundings[len(foundings)-1].Era, Foundings: foundings}
		return Summary{Roster: r, Last: storage.EntryID{Term: term, Index: index}}
	}
	backup, wentOn := logOf(11, 40, formed), logOf(11, 90, formed)
	apart := logOf(16, 60, formed, roster.Founding{Era: 15, Index: 51, LastTerm: 11, ID: roster.FoundingID{2}})
	for _, c := range []struct {
		name     string
		logs     []Summary // by slot, and then again from slot 0
		outvoted []int
	}{
		{"one against four", []Summary{apart, wentOn, wentOn, wentOn, wentOn}, []int{0}},
		{"two against three", []Summary{apart, apart, wentOn, wentOn, wentOn}, []int{0, 1}},
		{"one against two", []Summary{apart, backup, backup, wentOn, wentOn}, nil},
		{"three against three", []Summary{apart, apart, apart, wentOn, wentOn, wentOn}, nil},
	} {
		s := Survey{}
		for i, log := range c.logs {
			p := roster.Process{Slot: i % roster.DataSlots, Boot: roster.BootKey{byte(i + 1)}}
			s.Respondents = append(s.Respondents, Respondent{Process: p, Storage: log})
		}
		if _, outvoted := s.bestLog(nil); !slices.Equal(slotsOf(outvoted), c.outvoted) {
			t.Errorf("%s: slots %v are outvoted, want %v", c.name, slotsOf(outvoted), c.outvoted)
		}
	}
}
