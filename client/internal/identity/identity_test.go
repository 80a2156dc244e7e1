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

func TestAnUpgradedVoterOfAKnownEraNamesTheFleet(t *testing.T) {
	var f Fleet
	for _, voter := range [][2]string{{"", "ours"}, {"other", "theirs"}, {"own", "ours"}} {
		if err := f.Admit(voter[0]); err != nil {
			t.Fatal(err)
		}
		f.Meet(voter[0], 0, voter[1])
	}
	if f.Admit("other") == nil || f.Admit("own") != nil {
		t.Errorf("the client takes its fleet for %q", f.Name())
	}
}
