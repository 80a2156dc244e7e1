package server

import "testing"

func TestARoundEndsNoLaterDoubtOfTheUsers(t *testing.T) {
	var doubt usersDoubt
	beforeAny := doubt.ender()
	doubt.begin()
	first := doubt.ender()
	if beforeAny(); !doubt.lasts() {
		t.Fatal("a round that began before the doubt has ended it")
	}
	if first(); doubt.lasts() {
		t.Fatal("the doubt outlasts its round")
	}
	doubt.begin()
	if first(); !doubt.lasts() {
		t.Fatal("a late answer of the first round has ended the second doubt")
	}
}
