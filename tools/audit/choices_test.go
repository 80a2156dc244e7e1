package main

import (
	"strings"
	"testing"
)

func TestTheOperatorSettlesEachPairThatARepairLists(t *testing.T) {
	const out = `Alias "a" is on two sessions. To take it from "k1": --take 01. To take it from "k2": --take 02.
Alias "b" is on two sessions. To take it from "k3": --take 03. To take it from "k4": --take 04.
Find out from the program that owns the sessions, and add one --take for each alias`
	if got := strings.Join(choicesIn(strings.Fields(out)), " "); got != "recover --take 02 --take 04" {
		t.Errorf("it runs %q", got)
	}
}
