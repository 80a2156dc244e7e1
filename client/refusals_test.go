package client

import (
	"errors"
	"testing"
)

func TestOneRefusalOfALoginIsNeverMostOfAGroups(t *testing.T) {
	c, five := new(Client), []string{"a", "b", "c", "d", "e"}
	c.refused.last = map[login]refusedLogin{}
	refuse := func(addrs ...string) {
		for _, addr := range addrs {
			c.noteRefusal(login{addr, "smf", "secret"}, errors.New("WRONGPASS"))
		}
	}
	expect := func(when string, voters []string, want bool) {
		t.Helper()
		if got := c.refused.byMost(voters); got != want {
			t.Errorf("%s: got %v", when, got)
		}
	}
	refuse("a")
	expect("the only voter that is known has refused", five[:1], false)
	refuse("x", "y")
	expect("two of other groups have too", five[:1], true)
	expect("the group's voters are known", five, false)
	refuse(five...)
	expect("all have refused", five, true)
	c.noteAcceptance(login{"b", "smf", "secret"})
	refuse("a")
	expect("one has refused since the password arrived", five, false)
}
