package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// dutiful returns the ledger of a fleet that reached each rule that it must, and broke these.
func dutiful(kind string, broken ...rule) *ledger {
	l := newLedger(kind + "-1")
	for _, r := range duties[kind] {
		l.judge(r, true, "")
	}
	for _, r := range broken {
		l.judge(r, false, "a breach")
	}
	return l
}

func TestTheVerdictExcusesOnlyARecoverOrAKnownIssue(t *testing.T) {
	recovered := func(l *ledger) *ledger { l.Recovered = true; return l }
	meeting := func(issue knownIssue, l *ledger) *ledger { l.provoke(issue); return l }
	idle := dutiful("auto")
	delete(idle.Checked, noCopy)
	for _, c := range []struct {
		name   string
		fleets []*ledger
		passes bool
		says   string
	}{
		{"nothing broken", []*ledger{dutiful("auto")}, true, "No known issue"},
		{"no fleet", nil, false, "FAILED"},
		{"a rule that was not reached", []*ledger{idle}, false, "1 were not reached"},
		{"a loss with no recover", []*ledger{dutiful("beyond", saved)}, false, "1 rules were broken"},
		{"a loss by recover", []*ledger{recovered(dutiful("beyond", saved))}, true, "No known issue"},
		{"two ready processes, and a recover", []*ledger{recovered(dutiful("beyond", oneHolder))}, false, "FAILED"},
		{"old data served before a recover", []*ledger{recovered(dutiful("beyond", saved, latches))}, false, "FAILED"},
		{"a loss in a known issue", []*ledger{meeting(wholeFleetBack, dutiful("beyond", saved))}, true, string(wholeFleetBack)},
		{"a known issue beside another group's recover", []*ledger{recovered(meeting(wholeFleetBack, dutiful("beyond", saved)))}, true, string(wholeFleetBack)},
		{"a known issue that did not show", []*ledger{meeting(unmarkedWrites, dutiful("beyond"))}, true, "No known issue"},
		{"two ready processes in a loss", []*ledger{meeting(wholeFleetBack, dutiful("beyond", oneHolder))}, false, "FAILED"},
		{"a loss beside a silent voter's copy", []*ledger{meeting(silentOriginal, dutiful("auto", saved))}, false, string(silentOriginal)},
		{"a loss in another fleet", []*ledger{meeting(wholeFleetBack, dutiful("beyond")), dutiful("auto", saved)}, false, "FAILED"},
	} {
		if line, passed := weigh(c.fleets).lastLine(1); passed != c.passes || !strings.Contains(line, c.says) {
			t.Errorf("%s: passed is %v, with %q", c.name, passed, line)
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
		if !slices.ContainsFunc(slices.Concat(withinLimits, rollbacks, splicedFaults), func(f fault) bool { return f.name == name }) {
			t.Errorf("there is no fault %q", name)
		}
	}
}

// An excuse must go when its bug does.
func TestEachExcuseIsAKnownIssueOfTheREADME(t *testing.T) {
	tests := map[knownIssue]string{
		wholeFleetBack:    "TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites",
		unmarkedWrites:    "TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites",
		recoverBesideLive: "TestOpenBugVotersThatWereWronglyNamedAsDeadGoOnSavingWrites",
		silentOriginal:    "TestOpenBugACopyOfASilentVoterBecomesReady",
	}
	readme, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for issue := range brokenBy {
		if !strings.Contains(string(readme), "`"+tests[issue]+"`") {
			t.Errorf("the audit excuses %q, which the README does not list", issue)
		}
	}
}
