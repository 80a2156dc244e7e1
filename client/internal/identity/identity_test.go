package identity

import "testing"

func TestOnlyTheFirstVoterNamesTheFleet(t *testing.T) {
	var named, nameless Fleet
	if named.Admit("own") != nil || named.Admit("") != nil || named.Admit("other") == nil || named.Admit("own") != nil {
		t.Error("a client that knows its fleet's name admits the wrong voters")
	}
	if nameless.Admit("") != nil || nameless.Admit("other") != nil || nameless.Admit("own") != nil {
		t.Error("a client of voters that stated no name has taken a stranger's")
	}
}
