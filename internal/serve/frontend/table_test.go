package frontend

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

func TestEveryCommandIsDocumented(t *testing.T) {
	var text string
	paths, _ := filepath.Glob("../../../docs/reference/*.md")
	for _, path := range paths {
		page, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		text += strings.ReplaceAll(string(page), `\|`, "|")
	}
	for name, cmd := range commandsByName() {
		if usage := strings.TrimSpace(name + " " + cmd.Usage); !strings.Contains(text, "`"+usage+"`") {
			t.Errorf("docs/reference lacks `%s`", usage)
		}
	}
}

// The alias commands take tickets that only their own replies can supply, so
// they cannot be played from a transcript that is written beforehand.
func TestTicketsFitOnlyWhatTheyWereIssuedFor(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	ask := func(want string, words ...string) string {
		t.Helper()
		w.send(frame(words...))
		w.serve(b)
		got := show(w.read())[0]
		if !strings.HasPrefix(got, want) {
			t.Errorf("%v: got %s, want %s...", words, got, want)
		}
		return strings.Trim(got, `"`)
	}
	token := ask(`"`, "ALIAS.RESERVE", "ip", "k")
	ask(`["k" "`+token+`"]`, "ALIAS.GET", "ip")
	ask("-EXISTS", "ALIAS.RESERVE", "ip", "other")
	ask("-REVOKED", "SESSION.CREATE", "other", "smf", "v", "ALIAS", "ip", token)
	ask("-REVOKED", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "teid", token)
	ask("-ERR that is not a token", "SESSION.REVOKE", "k", "ip", "7"+token[1:])
	ask("-ERR that is not a receipt", "ALIAS.RELEASE", "ip", token)

	receipt := ask(`"`, "SESSION.REVOKE", "k", "ip", token)
	ask("-REVOKED", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
	token = ask(`"`, "ALIAS.RESERVE", "ip", "k")
	ask("0", "ALIAS.RELEASE", "ip", receipt)
	ask("[", "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", token)
	ask("-EXISTS", "SESSION.REVOKE", "k", "ip", token)
	ask("1", "SESSION.CARRIES", "k", "ip")
	ask("null", "SESSION.DESCRIBE", "k", "ALIAS", "teid")
}

func TestARepeatOfAnAliasCommandGetsTheSameTicket(t *testing.T) {
	f := newTenancy(t, true)
	w := f.logIn("default")
	twice := func(line, pattern string) string {
		first := f.expect(w, line, pattern)
		if again := f.expect(w, line, pattern); again != first {
			t.Errorf("%s: got %s, and then %s", line, first, again)
		}
		return first
	}
	token := twice("ONCE 1 ALIAS.RESERVE ip k", `^"`)
	receipt := twice("ONCE 2 SESSION.REVOKE k ip "+token, `^"`)
	twice("ONCE 3 ALIAS.RELEASE ip "+receipt, "^1")
}

func TestAWriteReservesOnlyAnAliasOfItsOwnHashSlot(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.RaiseLevel(session.ReservingLevel)
	w := dial(s)
	for _, step := range [][2]string{
		{"SESSION.CREATE {u}a smf v ALIAS ip RESERVE", "needs the hash slot"},
		{"SESSION.ATOMIC {u}a 7 SESSION.CREATE {u}a smf v ALIAS {u}ip RESERVE", "cannot be used"},
		{"SESSION.CREATE {u}a smf v ALIAS {u}ip RESERVE ID one", "[1 1]"},
		{"SESSION.CREATE {u}a smf v ALIAS {u}ip RESERVE ID one", "[1 1]"},
		{"SESSION.CREATE {u}b smf v ALIAS {u}ip RESERVE", "ERR TAKEN"},
		{"ALIAS.GET {u}ip", "{u}a"},
	} {
		w.send(frame(strings.Fields(step[0])...))
		w.serve(b)
		if got := show(w.read())[0]; !strings.Contains(got, step[1]) {
			t.Errorf("%s got %s, want %s", step[0], got, step[1])
		}
	}
}

// Any voter's credentials give this login, in every group.
func TestAnotherGroupsVoterCannotStoreAReplyWithOnce(t *testing.T) {
	useMode(t, atHome)
	f := newTenancy(t, true)
	f.table = users.NewTable(users.List{Default: []users.Hash{users.HashOf("default")}},
		users.BuiltIn("voter", users.Connect|users.CheckAliases, users.HashOf("voter")))
	root := f.logIn("default")
	token := f.expect(root, "ALIAS.RESERVE ip k", `^"`)
	f.service.cfg.GroupOfProof = strconv.Atoi
	voter := f.logIn("voter")
	f.expect(voter, "CLIENT SWEEPER 0", `^\+OK`)
	f.expect(voter, "ONCE 7 SESSION.REVOKE k ip "+token, `^"`)
	f.expect(root, "SESSION.CREATE k smf v ID 7", `^\[`)
}

func TestOnceLendsNoRights(t *testing.T) {
	f := newTenancy(t, true)
	f.expect(f.logIn("default"), "ONCE 1 INCR z:1", "^1")
	f.expect(f.logIn("reader"), "ONCE 1 INCR z:1", "^-NOPERM")
	f.expect(f.logIn("watcher"), "ONCE 1 GET z:1", "^-NOPERM")
	f.expect(f.logIn("smf"), "ONCE 1 INCR z:1", "^-NOPERM")
	f.expect(f.logIn("smf"), "ONCE 1 DEL a:{t} z:{t}", "^-NOPERM")
	f.expect(f.logIn("smf"), "ONCE 1 INCR a:1", "^1")
}

func TestGreatestCommandFits(t *testing.T) {
	s, b := newService(1, Config{})
	w, long := dial(s), strings.Repeat("x", session.MaxKey)
	words := []string{"SESSION.CREATE", long, long, megabyte, "TTL", "1000", "ID", long[:session.MaxID]}
	for i := range session.MaxLabels {
		words = append(words, "TAG", long[1:]+string(rune('0'+i)), long)
	}
	w.send(frame(words...))
	w.send(frame("SESSION.UPDATE", long, "1", "v", "TAG", "one", "more"))
	w.serve(b)
	if got := show(w.read()); got[0] != "[1 1]" || got[1] != "-"+string(resp.TooManyLabels) {
		t.Errorf("got %q", got)
	}
}
