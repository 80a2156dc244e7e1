package frontend

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/session"
)

func withPassword(password string) Config {
	table := users.NewTable(users.List{Default: []users.Hash{users.HashOf(password)}})
	return Config{NeedPassword: true, Users: func() *users.Table { return table }}
}

// user has its name for a password.
func user(name string, role users.Role, prefixes ...string) users.User {
	return users.User{Name: name, Role: role, Prefixes: prefixes, Hashes: []users.Hash{users.HashOf(name)}}
}

// A tenancy is a voter with named users.
type tenancy struct {
	*testing.T
	service *Service
	backend *backend
	table   *users.Table
}

func newTenancy(t *testing.T, needPassword bool) *tenancy {
	f := &tenancy{T: t}
	f.setUsers(user("smf", "write", "a:", "b:"), user("reader", "read"), user("watcher", "monitor"))
	f.service, f.backend = newService(1, Config{NeedPassword: needPassword, Users: func() *users.Table { return f.table }})
	return f
}

func (f *tenancy) setUsers(named ...users.User) {
	f.table = users.NewTable(users.List{Default: []users.Hash{users.HashOf("default")}, Users: named, EverNamed: true})
}

func (f *tenancy) logIn(name string) *wire {
	f.Helper()
	w := dial(f.service)
	f.expect(w, "AUTH "+name+" "+name, `^\+OK`)
	return w
}

// expect sends a line, and returns the reply, which must match a regular expression.
func (f *tenancy) expect(w *wire, line, pattern string) string {
	f.Helper()
	w.send(frame(strings.Fields(line)...))
	w.serve(f.backend)
	got := strings.Join(show(w.read()), "\n")
	if !regexp.MustCompile(pattern).MatchString(got) {
		f.Errorf("%s: got %s, want %s", line, got, pattern)
	}
	return strings.Trim(got, `"`)
}

func TestEveryCommandHasOnePermissionThatFitsIt(t *testing.T) {
	rows := map[string]int{}
	for _, row := range permissions {
		for name := range strings.FieldsSeq(row.commands) {
			rows[name]++
		}
	}
	for name, cmd := range commandsByName() {
		writes := cmd.Kind != 0 && cmd.Kind.Writes() && cmd.Kind != session.Watch
		switch {
		case rows[name] != 1:
			t.Errorf("%s is in %d rows of permissions: decide who may send it", name, rows[name])
		case writes && cmd.needs&(users.Connect|users.Read|users.Observe) != 0:
			t.Errorf("%s writes, and does not need the right to", name)
		case cmd.Kind != 0 && (cmd.scope == noKeys || cmd.needs&(users.Connect|users.Observe) != 0):
			t.Errorf("%s reaches the store, and is not limited", name)
		}
	}
}

// Each command is made from its usage, so a new one is tried without being listed here.
func TestNoCommandTakesANameOutsideThePrefixes(t *testing.T) {
	f := newTenancy(t, true)
	root := f.logIn("default")
	optional := regexp.MustCompile(`\[[^\]]*\]|\.\.\.`)
	for name, cmd := range commandsByName() {
		if cmd.Kind == 0 || cmd.Kind == session.Atomic {
			continue
		}
		placeholders := strings.Fields(optional.ReplaceAllString(cmd.Usage, ""))
		// line makes a valid command, in which the name at one position is another user's.
		line := func(foreign int) string {
			given := map[string]string{}
			words := []string{name}
			for i, placeholder := range placeholders {
				word := "1"
				switch placeholder {
				case "key", "alias", "consumer", "pool":
					if word = "a:" + name + placeholder; i == foreign {
						word = "z" + word
					}
				case "name": // of a lookup
					word = "a:supi"
				case "side":
					word = "BEFORE"
				case "token":
					word = f.expect(root, "ALIAS.RESERVE "+given["alias"]+" "+given["key"], `^"`)
					receipt := f.expect(root, "SESSION.REVOKE "+given["key"]+" "+given["alias"]+" "+word, `^"`)
					f.expect(root, "ALIAS.RELEASE "+given["alias"]+" "+receipt, "1")
				case "receipt":
					token := f.expect(root, "ALIAS.RESERVE "+given["alias"]+" k", `^"`)
					word = f.expect(root, "SESSION.REVOKE k "+given["alias"]+" "+token, `^"`)
				}
				given[placeholder], words = word, append(words, word)
			}
			return strings.Join(words, " ")
		}
		for i, placeholder := range placeholders {
			if slices.Contains([]string{"key", "alias", "consumer", "pool"}, placeholder) {
				w := f.logIn("smf")
				f.expect(w, line(i), "^-NOPERM")
				if cmd.rules&neverQueued == 0 {
					f.expect(w, "MULTI", "OK")
					f.expect(w, line(i), "^-NOPERM")
					f.expect(w, "EXEC", "^-EXECABORT")
				}
			}
		}
		refused := func(user string) bool { return strings.HasPrefix(f.expect(f.logIn(user), line(-1), ""), "-NOPERM") }
		writes := cmd.Kind.Writes() && name != "WATCH" || strings.HasSuffix(name, ".NOTIFY") // a reader would waste its turn
		if refused("smf") != (name == "DBSIZE") || refused("reader") != writes || !refused("watcher") {
			t.Errorf("%s is refused to the wrong users", name)
		}
	}
}

func TestEveryKeyOfACommandIsChecked(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	token := f.expect(root, "ALIAS.RESERVE z:ip a:{t}", `^"`)
	f.expect(root, "SESSION.CREATE z:{t} amf secret ID first", `^\[`)
	for _, line := range []string{
		"MGET a:{t} z:{t}", "EXISTS a:{t} z:{t}", "DEL a:{t} z:{t}", "WATCH a:{t} z:{t}", "MSET a:{t} 1 z:{t} 1", "GET a",
		"SESSION.CREATE a:{t} smf v ALIAS z:ip " + token, "SESSION.UPDATE a:{t} 1 v UNALIAS z:ip", "SESSION.DESCRIBE a:{t} ALIAS z:ip",
		"SESSION.ATOMIC a:{t} 4 SESSION.CREATE a:{t} smf v 3 SESSION.DELETE z:{t} 1",
		"SESSION.ATOMIC a:{t} 7 SESSION.CREATE a:{t} smf v ALIAS z:ip " + token,
		// Another user's remembered replies can be neither read nor taken.
		"SESSION.CREATE z:{t} amf secret ID first", "SESSION.ATOMIC z:{t} 4 SESSION.CREATE a:{t} smf v ID second",
	} {
		f.expect(smf, line, "^-NOPERM")
	}
	f.expect(root, "DBSIZE", "^1$")
	f.expect(smf, "MSET a:{t} z:value b:{t} z:value", "OK")
	f.expect(smf, "SESSION.ATOMIC a:{t}1 4 SESSION.CREATE a:{t}1 smf v 4 SESSION.CREATE b:{t}1 smf v ID second", `^\[\[`)
}

func TestPagesShowNothingOutsideThePrefixes(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	f.expect(smf, "EXPIRED.SUBSCRIBE any a:billing", "OK")
	for _, key := range []string{"z:1", "z:2", "a:1"} {
		f.expect(root, "SESSION.CREATE "+key+" smf v TTL 1000", `^\[`)
	}
	for _, pair := range []string{"a:to-z z:1", "z:to-a a:1", "a:to-a a:1"} {
		f.expect(root, "ALIAS.RESERVE "+pair, `^"`)
	}
	f.expect(smf, "SCAN 0", `^\["0" \["a:1"\]\]$`)
	f.expect(smf, "SESSION.LIST any 0 OWNER smf", `^\["0" \[\["a:1"[^z]*$`)
	f.expect(smf, "ALIAS.SCAN any 0", `^\["0" \[\["a:to-a" "a:1" "\w+"\]\]\]$`)
	f.expect(smf, "ALIAS.GET a:to-z", "^-NOPERM[^:]*$")
	f.expect(smf, "MULTI", "OK")
	f.expect(smf, "SCAN 0", "QUEUED")
	f.expect(smf, "EXEC", `^\[\["0" \["a:1"\]\]\]$`)

	// If a page ended at a match that is not shown, a pattern could spell out another user's keys.
	f.expect(smf, "SCAN 0 MATCH z:1 COUNT 1", `^\["0" \[\]\]$`)

	f.backend.store.Advance(f.backend.store.Now() + time.Minute)
	f.expect(smf, "EXPIRED.READ any a:billing", `^\["3" 0 \[\["a:1"[^z]*$`)

	if info := f.expect(smf, "INFO", "cluster_enabled:1"); strings.Contains(info, "used_memory") {
		t.Errorf("INFO shows the store's size: %s", info)
	}
	f.expect(f.logIn("watcher"), "INFO", "used_memory")
}

func TestAFeedOfOtherUsersEventsIsPassedOverInBoundedPages(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	f.expect(smf, "EXPIRED.SUBSCRIBE any a:billing", "OK")
	for i := range session.MaxPage + 1 {
		f.expect(root, fmt.Sprintf("SET z:%d v PX 1", i), "OK")
	}
	f.expect(root, "SET a:1 v PX 2", "OK")
	for range 10 {
		f.backend.store.Advance(f.backend.store.Now() + time.Second)
	}
	f.expect(smf, "EXPIRED.READ any a:billing", `^\["1024" 0 \[\]\]$`)
	f.expect(smf, "EXPIRED.ACK any a:billing 1024", "OK")
	f.expect(smf, "EXPIRED.READ any a:billing", `^\["1026" 0 \[\["a:1"`)
}

func TestLoggingIn(t *testing.T) {
	for _, needPassword := range []bool{true, false} {
		f := newTenancy(t, needPassword)
		w := dial(f.service)
		f.expect(w, "HELLO 3 AUTH smf smf", "muster")
		for _, line := range []string{"AUTH smf reader", "AUTH smf default", "AUTH removed removed", "HELLO 2 AUTH reader smf"} {
			f.expect(w, line, "^-WRONGPASS")
		}
		f.expect(w, "ACL WHOAMI", `^"smf"$`)
		f.expect(w, "ACL SETUSER smf allkeys", "^-ERR .*muster user")
		f.expect(w, "AUTH smf", map[bool]string{true: "^-WRONGPASS", false: "OK"}[needPassword])
		f.expect(w, "AUTH any-name default", "^-WRONGPASS")
		f.expect(w, "AUTH default default", "OK")
		f.expect(w, "ACL WHOAMI", `^"default"$`)
		f.expect(w, "SCAN 0", `^\[`)
	}
}

func TestAStrangerMustLogInWhereOthersNeedNot(t *testing.T) {
	f := newTenancy(t, false)
	w := dialBy(f.service, f.service.AcceptStranger)
	f.expect(w, "SCAN 0", "^-NOAUTH")
	f.expect(w, "AUTH anything", "^-WRONGPASS")
	f.expect(w, "AUTH smf smf", "OK")
	f.expect(w, "AUTH default anything", "^-WRONGPASS")
	f.expect(w, "CLIENT SPLICE", "^-ERR the leader would take this connection for")
	f.expect(w, "AUTH default", "OK")
	f.table = users.NewTable(users.List{Default: []users.Hash{users.HashOf("renewed")}})
	f.service.RereadUsers()
	if !w.aborted {
		t.Error("its connection has outlived the password")
	}
}

func TestChangesReachOpenConnections(t *testing.T) {
	f := newTenancy(t, true)
	root, narrowed, removed, rekeyed := f.logIn("default"), f.logIn("smf"), f.logIn("reader"), f.logIn("watcher")
	f.expect(narrowed, "MULTI", "OK")
	f.expect(narrowed, "SET b:1 v", "QUEUED")
	removed.send(frame("GET", "k")) // it is with the voter when its user goes

	another := user("watcher", "monitor")
	another.Hashes[0] = users.HashOf("another")
	f.setUsers(user("smf", "write", "a:"), another, user("new", "read"))
	f.logIn("new") // which makes the voter reread them
	if !removed.aborted || !rekeyed.aborted || narrowed.closed || root.closed {
		t.Errorf("closed: %v, %v, %v and %v", removed.aborted, rekeyed.aborted, narrowed.closed, root.closed)
	}
	f.expect(narrowed, "EXEC", "^-NOPERM")
	f.expect(narrowed, "SET b:1 v", "^-NOPERM")
	f.expect(root, "DBSIZE", "^0$")
	if len(removed.out) > 0 {
		t.Errorf("a removed user was sent %q", removed.out)
	}

	f.setUsers()
	if f.service.RereadUsers(); !narrowed.aborted {
		t.Error("a removed user's idle connection is open")
	}
}

func TestTheDefaultUsersConnectionsEndWithTheirPassword(t *testing.T) {
	for _, needPassword := range []bool{true, false} {
		f := newTenancy(t, needPassword)
		accept := func(passwords ...users.Hash) {
			f.table = users.NewTable(users.List{Default: passwords})
			f.service.RereadUsers()
		}
		old, moved := f.logIn("default"), dial(f.service)
		accept(users.HashOf("default"), users.HashOf("next"))
		f.expect(old, "DBSIZE", "^0$")
		f.expect(moved, "AUTH next", `^\+OK`)
		accept(users.HashOf("next"))
		f.expect(moved, "DBSIZE", "^0$")
		if old.aborted != needPassword {
			t.Errorf("a password is needed: %v. The old one's connection is closed: %v", needPassword, old.aborted)
		}
	}
}

func TestOneCommandRereadsTheUsersOnce(t *testing.T) {
	f, reads := newTenancy(t, true), 0
	f.service.cfg.Users = func() *users.Table { reads++; return f.table }
	if f.expect(dial(f.service), "HELLO 2"+strings.Repeat(" AUTH watcher watcher", 100), "^-ERR unexpected"); reads != 1 {
		t.Errorf("the users were read %d times", reads)
	}
}

func TestASessionShowsOnlyTheAliasesWithinThePrefixes(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	create := "SESSION.CREATE a:1 owner v TAG z:tag x"
	for _, alias := range []string{"z:secret", "b:ip"} {
		create += " ALIAS " + alias + " " + f.expect(root, "ALIAS.RESERVE "+alias+" a:1", `^"`)
	}
	f.expect(root, create, `^\[`)
	for _, line := range []string{"SESSION.DESCRIBE a:1", "SESSION.LIST a:1 0"} {
		f.expect(smf, line, `\["z:tag" "x"\] \["b:ip"\]\]`)
		f.expect(root, line, `\["z:secret" "b:ip"\]`)
	}
}

func TestAnHeirBeyondThePrefixesIsNotShown(t *testing.T) {
	f := newTenancy(t, true)
	root, smf := f.logIn("default"), f.logIn("smf")
	f.expect(root, "SESSION.CREATE a:{t} smf v ALIAS b:ip "+f.expect(root, "ALIAS.RESERVE b:ip a:{t}", `^"`), `^\[2 2\]`)
	heir := "SESSION.CREATE z:{t} amf secret ALIAS b:ip INHERIT"
	f.expect(root, "SESSION.ATOMIC {t} 3 SESSION.DELETE a:{t} 2 7 "+heir, `^\[\[`)
	f.expect(root, "SESSION.DESCRIBE a:{t} ALIAS b:ip", `^\["z:{t}" "secret"`)
	f.expect(smf, "SESSION.DESCRIBE a:{t} ALIAS b:ip", "^-NOPERM[^:]*$")
}

func TestANamedUserCannotEnterAGroupThatIsClosedToAliases(t *testing.T) {
	f := newTenancy(t, true)
	f.backend.store.CloseAliases(0, 7, 0)
	for name, replies := range map[string][2]string{"smf": {"^-NOPERM", "^-ERR this group's aliases"}, "default": {`^\+OK`, `^"`}} {
		w := f.logIn(name)
		f.expect(w, "CLIENT REPAIR", replies[0])
		f.expect(w, "ALIAS.RESERVE a:alias a:key", replies[1])
	}
}

func TestStraysAreCountedWhoeverLeftThem(t *testing.T) {
	f := newTenancy(t, true)
	f.backend.store.RaiseLevel(session.NewestLevel)
	other := f.logIn("default")
	f.expect(other, "POOL.CREATE c:ips 10.0.0.1 10.0.0.9", "OK")
	f.expect(other, "POOL.TAKE c:ips c:key", "10.0.0.1")
	f.expect(other, "DEL c:ips", "1")
	f.expect(f.logIn("smf"), "POOL.STRAYS a: a:ips 10.0.0.1 10.0.0.9", "^1$")
}
