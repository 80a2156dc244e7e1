package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func firstGroup(l *ledger) *group { return &group{fleet: &fleet{ledger: l}} }

// dutiful returns the ledger of a fleet that reached each rule that it must, and broke these in its first group.
func dutiful(kind string, broken ...rule) *ledger {
	l := newLedger(kind + "-1")
	for _, r := range duties[kind] {
		l.judge(r, true, "")
	}
	for _, r := range broken {
		firstGroup(l).judge(r, false, "a breach")
	}
	return l
}

func TestTheVerdictExcusesOnlyARecoverOrAKnownIssue(t *testing.T) {
	recovered := func(l *ledger) *ledger { l.Recovered = only(0); return l }
	meeting := func(issue statedLimit, l *ledger) *ledger { firstGroup(l).provoke(issue); return l }
	idle := dutiful("auto")
	delete(idle.Checked, noCopy)
	for _, c := range []struct {
		name   string
		fleets []*ledger
		passes bool
		says   string
	}{
		{"nothing broken", []*ledger{dutiful("auto")}, true, "No limit"},
		{"no fleet", nil, false, "FAILED"},
		{"a rule that was not reached", []*ledger{idle}, false, "1 were not reached"},
		{"a loss with no recover", []*ledger{dutiful("beyond", saved)}, false, "1 rules were broken"},
		{"a loss by recover", []*ledger{recovered(dutiful("beyond", saved))}, true, "No limit"},
		{"two ready processes, and a recover", []*ledger{recovered(dutiful("beyond", oneHolder))}, false, "FAILED"},
		{"old data served before a recover", []*ledger{recovered(dutiful("beyond", saved, latches))}, false, "FAILED"},
		{"a loss in a known issue", []*ledger{meeting(wholeFleetBack, dutiful("beyond", saved))}, true, string(wholeFleetBack)},
		{"a known issue beside another group's recover", []*ledger{recovered(meeting(wholeFleetBack, dutiful("beyond", saved)))}, true, string(wholeFleetBack)},
		{"a known issue that did not show", []*ledger{meeting(wholeFleetBack, dutiful("beyond"))}, true, "No limit"},
		{"two ready processes in a loss", []*ledger{meeting(wholeFleetBack, dutiful("beyond", oneHolder))}, false, "FAILED"},
		{"a loss beside a silent voter's copy", []*ledger{meeting(silentOriginal, dutiful("auto", saved))}, false, string(silentOriginal)},
		{"a loss in another fleet", []*ledger{meeting(wholeFleetBack, dutiful("beyond")), dutiful("auto", saved)}, false, "FAILED"},
	} {
		if line, passed := weigh(c.fleets).lastLine(1); passed != c.passes || !strings.Contains(line, c.says) {
			t.Errorf("%s: passed is %v, with %q", c.name, passed, line)
		}
	}
}

func TestALossIsExcusedOnlyInTheGroupThatWasRecoveredOrMetAKnownIssue(t *testing.T) {
	loses := func(key int) func(*history) {
		return func(h *history) {
			h.ops[key] = []op{
				{span: during(0, 10), key: uint16(key), verb: create, value: 1, outcome: done, got: stamp{10, 10}},
				{span: during(20, 30), key: uint16(key), outcome: absent, readBack: true},
			}
		}
	}
	seenYetRefused := func(repeatedIn groupSet) func(*history) {
		return func(h *history) {
			if h.seenTransfers, h.refusedTransfers = []int32{7}, []int32{7}; repeatedIn != 0 {
				h.repeatedTransfers.Store(int32(7), repeatedIn)
			}
		}
	}
	sharesAlias := func(alias, first, second string) func(*history) {
		return func(h *history) {
			h.tenures = []tenure{{alias, first, during(0, 40), during(10, 30), 0}, {alias, second, during(0, 40), during(20, 30), 0}}
		}
	}
	for _, c := range []struct {
		name    string
		forge   func(*history)
		excused bool
	}{
		{"a session of that group", loses(0), true},
		{"a session of the other", loses(keysPerGroup), false},
		{"a repeated transaction of that group", seenYetRefused(only(0)), true},
		{"a repeated transaction of the other", seenYetRefused(only(1)), false},
		{"a transaction that was sent once", seenYetRefused(0), false},
		{"an alias of that group", sharesAlias(hashTags[0], hashTags[1]+"1", hashTags[1]+"2"), true},
		{"an alias that a session of that group shares", sharesAlias(hashTags[1], hashTags[0]+"1", hashTags[1]+"2"), true},
		{"an alias and two sessions of the other", sharesAlias(hashTags[1], hashTags[1]+"1", hashTags[1]+"2"), false},
	} {
		for _, befall := range []func(*ledger){
			func(l *ledger) { l.Recovered = only(0) },
			func(l *ledger) { l.Issues[wholeFleetBack] = only(0) },
		} {
			h, l := &history{}, dutiful("beyond")
			befall(l)
			c.forge(h)
			h.check(l)
			if line, passed := weigh([]*ledger{l}).lastLine(1); passed != c.excused || len(l.Broken) == 0 {
				t.Errorf("%s: %q, with breaches %v", c.name, line, l.Breaches)
			}
		}
	}
}

func TestEveryRuleIsTheDutyOfSomeFleet(t *testing.T) {
	missing := slices.Clone(rules)
	for _, due := range duties {
		missing = without(missing, due)
	}
	if len(missing) > 0 {
		t.Errorf("no fleet must reach %q", missing)
	}
}

func TestEveryEssentialFaultExists(t *testing.T) {
	for _, name := range essential {
		if !slices.ContainsFunc(slices.Concat(withinLimits, exclusive, splicedFaults), func(f fault) bool { return f.name == name }) {
			t.Errorf("there is no fault %q", name)
		}
	}
}

func TestEachExcuseIsAProvenLimit(t *testing.T) {
	tests := map[statedLimit]string{
		wholeFleetBack: "TestARollbackOfAGroupWithItsWitnessesLooksLikeAPowerCut",
		silentOriginal: "TestACopyOfASilentVoterBecomesReady",
	}
	text, err := os.ReadFile("../../docs/limits.md")
	if err != nil {
		t.Fatal(err)
	}
	for issue := range brokenBy {
		if !strings.Contains(string(text), "`"+tests[issue]+"`") {
			t.Errorf("the audit excuses %q, which limits.md lacks", issue)
		}
	}
}
