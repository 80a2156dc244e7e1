package users

import (
	"reflect"
	"testing"
)

func TestAListWithinALaterOneLosesCredentialsAndGainsNone(t *testing.T) {
	old, kept, added := HashOf("old"), HashOf("kept"), HashOf("added")
	user := func(name string, role Role, hashes ...Hash) User { return User{Name: name, Role: role, Hashes: hashes} }
	own := List{Default: []Hash{old, kept}, Users: []User{user("removed", "write", old), user("narrowed", "write", old, kept), user("rotated", "write", old)}}
	later := List{Default: []Hash{kept, added}, Users: []User{user("narrowed", "read", kept, added), user("rotated", "write", added), user("new", "write", added)}}
	want := List{Default: []Hash{kept}, Users: []User{user("narrowed", "read", kept)}}
	if got := own.Within(&later); !reflect.DeepEqual(got, want) || own.Default[0] != old {
		t.Errorf("got %+v, and the list is now %+v", got, own)
	}
}
