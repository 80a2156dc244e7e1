package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// These two keys are in the two groups of a fleet.
var keyOfGroup = [2]string{"{b}session", "{a}session"}

func TestALossExcusesOnlyWhatItsPlanListed(t *testing.T) {
	plans, during := []Plan{{Group: 0, Term: 3, Index: 7}}, Loss{From: 0.025, To: 0.028, Groups: []int{0}}
	for _, c := range []struct {
		name  string
		group int
		loss  Loss
		plans []Plan
		want  int
	}{
		{"a write from before it", 0, during, plans, 0},
		{"the witnesses went back too", 0, Loss{during.From, during.To, during.Groups, true}, nil, 0},
		{"no plan listed a loss", 0, during, nil, 2},
		{"another group's write", 1, during, plans, 2},
		{"a write from after it", 0, Loss{From: 0, To: 0.005, Groups: []int{0}}, plans, 2},
		{"a write that was gone before it", 0, Loss{From: 0.05, To: 0.06, Groups: []int{0}}, plans, 2},
	} {
		key := keyOfGroup[c.group]
		expectVerdict(t, c.name, &Record{Groups: 2, Losses: []Loss{c.loss}, Plans: c.plans, Ops: []Op{
			at(10, 20, Op{Key: key, Verb: "create", Value: "1", GotVersion: 10, GotFence: 10}), at(30, 40, Op{Key: key, Verb: "get", Outcome: "NOTFOUND"}),
		}}, c.want)
	}
}

func TestAKeyThatALossCoversIsJudgedAfterIt(t *testing.T) {
	for _, c := range []struct {
		name  string
		fence int64
		then  Op
		want  int
	}{
		{"nothing is wrong", 20, reads("2", "", 20, 20), 0},
		{"a fence is used again", 10, reads("2", "", 20, 10), 37},
		{"a later write is lost", 20, Op{Verb: "get", Outcome: "NOTFOUND"}, 2},
	} {
		expectVerdict(t, c.name, &Record{Groups: 1, Losses: []Loss{{From: 0.025, To: 0.028, Groups: []int{0}}}, Plans: []Plan{{}}, Ops: []Op{
			at(10, 20, Op{Verb: "create", Value: "1", GotVersion: 10, GotFence: 10}),
			at(30, 40, Op{Verb: "create", Value: "2", GotVersion: 20, GotFence: c.fence}), at(50, 60, c.then),
		}}, c.want)
	}
}

func TestAFenceMustGrowEvenWhileALossIsBeingMended(t *testing.T) {
	expectVerdict(t, "it is used again", &Record{Groups: 1, Losses: []Loss{{From: 0.025, To: 1, Groups: []int{0}}}, Plans: []Plan{{}}, Ops: []Op{
		at(10, 20, Op{Verb: "create", Value: "1", GotVersion: 10, GotFence: 10}), at(30, 40, Op{Verb: "create", Value: "2", GotVersion: 20, GotFence: 10}),
	}}, 37)
}

func TestTheDefaultWindowOfIDsExcusesNothingForTwoMinutes(t *testing.T) {
	expectVerdict(t, "TOOLATE inside it", &Record{LongIDs: true, LateIDs: []LateID{{At: 119}}}, 114)
	expectVerdict(t, "TOOLATE after it", &Record{LongIDs: true, LateIDs: []LateID{{At: 120}}}, 0)
	expectVerdict(t, "an early ErrUnknown", &Record{LongIDs: true, Doubts: []Doubt{{To: 80}}}, 120)
}

func TestOnlyAMarkerThatAPlanListedMayBeGone(t *testing.T) {
	plans := plansIn("Group 0 would seat these five\n  Could be lost: any write after entry 7 of term 3: why.\n" +
		"Witness 1 would seat these five\n  Could be lost: every session.\n" +
		"Group 1 would seat these five\n  Could be lost: nothing: it fits.\n")
	for marker, want := range map[Marker]int{
		{Key: keyOfGroup[0], Sent: 1, Term: 3, Index: 8}: 0,
		{Key: keyOfGroup[0], Sent: 1, Term: 3, Index: 7}: 28,
		{Key: keyOfGroup[1], Sent: 1, Term: 9, Index: 9}: 28,
		{Key: keyOfGroup[0], Sent: 9, Term: 4, Index: 8}: 27,
	} {
		expectVerdict(t, fmt.Sprint(marker), &Record{Groups: 2, Plans: plans, Markers: []Marker{marker}, Orders: []Order{{5, 6, []string{"recover", "--confirm", "p"}}}}, want)
	}
	if all := plansIn("Group 1 would seat these five\n  Could be lost: every session: no slot has a log.\n"); !(&Record{Plans: all}).listed(1, 1, 1) {
		t.Error("a plan that gives up every session keeps one")
	}
}

func TestAnEarlyTimerIsExcusedOnlyByThreeWrongClocksOfItsGroup(t *testing.T) {
	wrong := func(group int, from, to float64, slots ...int) (skews []Skew) {
		for _, slot := range slots {
			skews = append(skews, Skew{from, to, group, slot})
		}
		return skews
	}
	for _, c := range []struct {
		name  string
		skews []Skew
		moves []Move
		dated bool
		want  int
	}{
		{"three", wrong(0, 5, 15, 0, 1, 2), nil, true, 0},
		{"three, of a group to which it may have moved", wrong(1, 5, 15, 0, 1, 2), []Move{{Last: 16383, Group: 1}}, true, 0},
		{"none", nil, nil, true, 141},
		{"two", wrong(0, 5, 15, 0, 1), nil, true, 141},
		{"three in turn", slices.Concat(wrong(0, 5, 11, 0, 1), wrong(0, 11.5, 15, 2)), nil, true, 141},
		{"three of another group", wrong(1, 5, 15, 0, 1, 2), nil, true, 141},
		{"three, before it was set", wrong(0, 5, 9, 0, 1, 2), nil, true, 141},
		{"three, after it fired", wrong(0, 13, 15, 0, 1, 2), nil, true, 141},
		{"three, but it goes by no wall clock", wrong(0, 5, 15, 0, 1, 2), nil, false, 141},
	} {
		v := newVerdict(&Record{Groups: 2, Skews: c.skews, Moves: c.moves})
		v.judgeAlarm("raw", Alarm{Key: keyOfGroup[0], Set: 10, First: 14, Times: 1, Dated: c.dated}, []Event{{Kind: "timer", At: 12, Times: 1}})
		if v.broken[141] > 0 != (c.want != 0) {
			t.Errorf("%s: the breaches were %v", c.name, v.examples)
		}
	}
}

func TestErrUnknownNeedsADocumentedCause(t *testing.T) {
	for doubt, want := range map[Doubt]int{
		{OutOfTime: true}: 0, {Lost: true}: 0, {To: 15}: 0, {Text: "TOOLATE"}: 0,
		{To: 5}: 120, {OutOfTime: true, Read: true}: 120, {Text: "it may have been recovered or restored"}: 120,
	} {
		expectVerdict(t, fmt.Sprint(doubt), &Record{Doubts: []Doubt{doubt}}, want)
	}
}

func TestAGoClientMustBeToldOfEachLossAndMeetNoOther(t *testing.T) {
	for silence, want := range map[Silence]int{{}: 0, {Gone: true, Told: true, Excused: true}: 0, {Gone: true, Excused: true}: 69, {Gone: true, Told: true}: 1} {
		expectVerdict(t, fmt.Sprint(silence), &Record{Silences: []Silence{silence}}, want)
	}
}

func TestAScenarioMustReachWhatIsDue(t *testing.T) {
	if missed := judge(&Record{Due: p(69, 120), Silences: []Silence{{}}}).unreached(); !slices.Equal(missed, p(120)) {
		t.Errorf("it missed %v", missed)
	}
}

func TestTheOperatorNamesAsDeadOnlyWhatHasEnded(t *testing.T) {
	for _, c := range []struct {
		witness           bool
		number, processes int
		asked             string
		dead              bool
	}{
		{false, 0, 5, "w0", false}, {true, 0, 5, "w1", false}, {true, 0, 5, "w0", true},
		{true, 0, 6, "w0", false}, {true, 0, 6, "w0-s0,w0-s1", false}, {true, 0, 6, "w0-s1,w0-s2", true},
	} {
		var running []*voter
		for i := range c.processes {
			running = append(running, &voter{witness: c.witness, group: c.number, slot: i % 5})
		}
		if areDead(c.asked, running) != c.dead {
			t.Errorf("%+v: the operator says otherwise", c)
		}
	}
}

func TestTheOperatorSettlesEachPairThatARepairLists(t *testing.T) {
	const out = `Alias "a" is on two sessions. To take it from "k1": --take 01. To take it from "k2": --take 02.
Alias "b" is on two sessions. To take it from "k3": --take 03. To take it from "k4": --take 04.`
	if got := strings.Join(choicesIn(out), " "); got != "--take 02 --take 04" {
		t.Errorf("it adds %q", got)
	}
}

func TestEachExcuseIsAProvenLimit(t *testing.T) {
	for _, test := range []string{"TestARollbackOfAGroupWithItsWitnessesLooksLikeAPowerCut", "TestACopyOfASilentVoterBecomesReady", "TestThreeVotersThatLeaveSilentAddressesNeedAnOperator"} {
		if !strings.Contains(read("../../docs/limits.md"), "`"+test+"`") {
			t.Errorf("the check excuses what %s shows, which limits.md lacks", test)
		}
	}
}

func TestATransactionWhoseWritesAreTooLateIsNoResult(t *testing.T) {
	if isResult([]any{"read", failure("TOOLATE the ID is older")}) || !isResult([]any{"read", "OK"}) {
		t.Error("a transaction that begins with a read is misjudged")
	}
}
