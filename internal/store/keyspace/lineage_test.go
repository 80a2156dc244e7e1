package keyspace

import "testing"

func entry(group int, era, term, index uint64) Span {
	return Span{Group: group, Era: era, Founding: [8]byte{1}, First: index, Last: index, LastTerm: term}
}

func TestALineageIncludesExactlyTheStaysOfItsHashSlot(t *testing.T) {
	log := Lineage{
		{Era: 1, Founding: [8]byte{1}, First: 1, Last: 9, LastTerm: 2},
		{Era: 3, Founding: [8]byte{1}, First: 10, Last: 19, LastTerm: 4},
		{Era: 7, Founding: [8]byte{1}, First: 20, Last: 30, LastTerm: 7},
	}
	l := Lineage{}.Then(log, 15)
	otherFounding := entry(0, 7, 7, 25)
	otherFounding.Founding[0]++
	for e, want := range map[Span]bool{
		entry(0, 3, 4, 15): true, entry(0, 7, 7, 30): true,
		entry(0, 1, 2, 5): false, entry(0, 3, 4, 14): false, // before the hash slot came
		entry(0, 3, 4, 20): false, entry(0, 3, 5, 19): false, // left behind by the next founding
		entry(0, 7, 7, 31): false, entry(1, 7, 7, 25): false, otherFounding: false,
	} {
		if l.Includes(e) != want {
			t.Errorf("%+v: want %v", e, want)
		}
	}
}

func TestMovesToAndFroForgetNothing(t *testing.T) {
	var l Lineage
	for stay := range uint64(10 * MaxSpans) {
		l = l.Then(Lineage{{Group: int(stay % 3), Era: 1, First: 1, Last: stay + 2, LastTerm: 1}}, stay+1)
	}
	if len(l) != 3 || !l.Includes(entry(0, 1, 1, 1)) {
		t.Errorf("the lineage is %+v", l)
	}
}

func TestALaterStayWithdrawsWhatAGroupSaidOfAnEarlierEra(t *testing.T) {
	first := Span{Era: 1, First: 1, Last: 9, Accounted: true}
	l := Lineage{}.Then(Lineage{first, {Era: 2, First: 10, Last: 19, Accounted: true}}, 0)
	l = l.Then(Lineage{{Group: 1, Era: 5, First: 1, Last: 9}}, 0)
	if l.MayHideLoss(first) {
		t.Errorf("a roll call may hide a loss in %+v", l)
	}
	for name, log := range map[string]Lineage{
		"a recover":     {{Era: 1, First: 1, Last: 9}, {Era: 2, First: 10, Last: 29}, {Era: 3, First: 30, Last: 39, Accounted: true}},
		"another start": {{Era: 3, First: 1, Last: 39, Accounted: true}},
	} {
		if after := l.Then(log, 35); !after.MayHideLoss(first) {
			t.Errorf("after %s the lineage is %+v", name, after)
		}
	}
}
