package main

import "testing"

func TestOnlyWhatAPlanHasListedMayBeLost(t *testing.T) {
	var l listedLosses
	l.read("Group 0 would seat these five\n  Could be lost: any write after entry 7 of term 3: why.\n" +
		"Witness 1 would seat these five\n  Could be lost: every session.\n" +
		"Group 1 would seat these five\n  Could be lost: nothing: it fits.\n")
	if l.mayCover(0, logEntry{3, 7}) || !l.mayCover(0, logEntry{3, 8}) || l.mayCover(1, logEntry{9, 9}) {
		t.Errorf("the plans were read as %v", l.after)
	}
	l.read("Group 1 would seat these five\n  Could be lost: every session: no slot has a log.\n")
	if !l.mayCover(1, logEntry{1, 1}) {
		t.Error("a plan that gives up every session keeps one")
	}
}
