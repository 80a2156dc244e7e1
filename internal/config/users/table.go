package users

import (
	"cmp"
	"crypto/tls"
	"slices"

	"example.com/muster/internal/config/password"
)

// A Table is the users that a voter accepts. It never changes once made.
type Table struct {
	list   List
	byName map[string]*User
}

// NewTable takes a list that has been checked, and that will not be changed.
func NewTable(l List, builtIn ...*User) *Table {
	t := &Table{list: l, byName: map[string]*User{Default: BuiltIn(Default, Everything, l.Default...)}}
	for _, u := range l.Users {
		u.rights = roles[u.Role]
		t.byName[u.Name] = &u
	}
	for _, u := range builtIn {
		t.byName[u.Name] = u
	}
	return t
}

// List returns what the table was made from. The caller must not change it.
func (t *Table) List() *List { return &t.list }

// Find returns the user of this name, or nil.
func (t *Table) Find(name string) *User { return t.byName[name] }

// KnownName returns the name under which a client tried to log in, if that is a user's. Any other may be a password.
func (t *Table) KnownName(name string) string {
	if u := t.byName[cmp.Or(name, Default)]; u != nil {
		return u.Name
	}
	return ""
}

// HasWriterBeside reports whether any other named user may write.
func (t *Table) HasWriterBeside(u *User) bool {
	return slices.ContainsFunc(t.list.Users, func(other User) bool { return other.Name != u.Name && roles[other.Role]&Write != 0 })
}

// LogIn is Authenticate for what a client has sent, which is a password or a proof of one.
// It also returns the hash that was proved. The state is nil without TLS.
func (t *Table) LogIn(name, sent string, state *tls.ConnectionState, open bool) (*User, Hash) {
	claimed, holds := password.Received(sent, state)
	u := t.Authenticate(name, claimed, open)
	if u != nil && !holds() {
		return t.Authenticate(name, HashOf(sent), open), HashOf(sent)
	}
	return u, claimed
}

// Holder returns the named user whose certificate's key has this hash, or nil.
func (t *Table) Holder(key Hash) *User {
	for _, u := range t.list.Users {
		if u.Accepts(key) {
			return t.byName[u.Name]
		}
	}
	return nil
}

// Authenticate returns the user that a name and a password's hash prove, or nil.
// open says that the voter needs no password, and so accepts any for the default user.
// An empty name stands for that user.
func (t *Table) Authenticate(name string, hash Hash, open bool) *User {
	u := t.byName[cmp.Or(name, Default)]
	if u != nil && (u.Accepts(hash) || open && u.Name == Default) {
		return u
	}
	return nil
}
