package fleet

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"example.com/muster/internal/config/users"
)

func addUser(t *testing.T, c *Config, name string, role users.Role, prefixes ...string) error {
	return c.ChangeUsers(t.Context(), "user add", func(l *users.List) error {
		l.Add(users.User{Name: name, Role: role, Prefixes: prefixes, Hashes: hashesOf(name)})
		return nil
	})
}

func TestABadUserChangesNothing(t *testing.T) {
	c := newFleet(t, 1)
	ok(t, addUser(t, c, "smf", "write"))
	before := must(os.ReadFile(c.UsersPath()))
	wantError(t, addUser(t, c, "smf", "read"), "already")
	wantError(t, addUser(t, c, "default", "read"), "part of every fleet")
	wantError(t, addUser(t, c, "muster.voter", "read"), "Muster's own")
	wantError(t, addUser(t, c, "a:b", "read"), "cannot be a user's name")
	wantError(t, addUser(t, c, "", "read"), "cannot be a user's name")
	wantError(t, addUser(t, c, "amf", "root"), "read, write or monitor")
	wantError(t, addUser(t, c, "amf", "monitor", "a:"), "reaches no key")
	wantError(t, addUser(t, c, "amf", "read", ""), "1 to 128 bytes")
	wantError(t, addUser(t, c, "amf", "read", "\xff"), "UTF-8")
	wantError(t, addUser(t, c, "amf", "read", "a:*"), "not a pattern")
	wantError(t, addUser(t, c, "amf", "read", strings.Split(strings.Repeat("a", 33), "")...), "32 prefixes")
	if !bytes.Equal(before, must(os.ReadFile(c.UsersPath()))) {
		t.Error("the file changed")
	}
}

func TestConcurrentChangesAreAllKept(t *testing.T) {
	c := newFleet(t, 1)
	var all sync.WaitGroup
	for i := range 4 {
		all.Go(func() {
			if err := addUser(t, c, fmt.Sprint("user", i), "read"); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if got := must(c.Users()).Users; len(got) != 4 {
		t.Errorf("got %v", got)
	}
}

func TestAFleetFromBeforeUsersGainsThemAndLosesItsPasswords(t *testing.T) {
	c := newFleet(t, 1)
	password := must(c.Password())
	ok(t, os.Remove(c.UsersPath()))
	running := must(c.Credentials(0, 0))
	if first := running.Users(); !accepts(running, password) || running.Users() != first {
		t.Error("the old folder does not work as it did")
	}
	ok(t, addUser(t, c, "smf", "write"), os.Remove(c.PasswordsPath()))
	restarted := must(c.Credentials(0, 0))
	whole := must(os.ReadFile(c.UsersPath()))
	for _, text := range [][]byte{whole, whole[:len(whole)-3], nil} {
		ok(t, os.WriteFile(c.UsersPath(), text, secret))
		for _, cr := range []*Credentials{running, restarted} {
			if !accepts(cr, password) || accepts(cr, "") || cr.Authenticate(Login{"smf", "smf"}, false) == nil {
				t.Errorf("with %d bytes of the file, the wrong users are accepted", len(text))
			}
		}
	}
	_, err := c.Credentials(0, 0)
	wantError(t, err, "not a list of users")
}

func TestNoBuiltInUserReachesASession(t *testing.T) {
	c, other := newFleet(t, 2), newFleet(t, 1)
	ok(t, os.Remove(c.PasswordsPath()), os.Remove(other.PasswordsPath()))
	voter, otherGroup := must(c.Credentials(0, 0)), must(c.Credentials(1, 0))
	for _, login := range []Login{otherGroup.VoterLogin(), voter.SweeperLogin(), must(c.MetricsLogin()), must(c.Login())} {
		u := voter.Authenticate(login, false)
		if u == nil || u.May(users.Read|users.Write) || u.May(users.Operate) != (login.User == operatorUser) {
			t.Errorf("%s is %+v", login.User, u)
		}
	}
	other.Name = c.Name
	for _, login := range []Login{otherGroup.SweeperLogin(), must(other.Login()), must(other.MetricsLogin()), {User: operatorUser}} {
		if voter.Authenticate(login, true) != nil {
			t.Errorf("a false %s is accepted", login.User)
		}
	}
}

func TestCommandsKeepTheDefaultPasswordFromVoters(t *testing.T) {
	c := newFleet(t, 1)
	if login := must(c.Login()); login.User == users.Default {
		t.Error("every voter would be sent the default password")
	}
	err := c.ChangeUsers(t.Context(), "user add", func(l *users.List) error {
		l.Add(users.User{Name: "smf", Role: "write", Hashes: hashesOf("smf")})
		return nil
	})
	if u := must(c.Credentials(0, 0)).Authenticate(must(c.Login()), false); err != nil || !u.May(users.Operate) || u.May(users.Read) {
		t.Errorf("commands log in as %+v: %v", u, err)
	}
}
