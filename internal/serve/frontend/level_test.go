package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

// writesWithFences are every such write, to a session whose fence is 1.
var writesWithFences = []string{
	"SESSION.UPDATE s 1 v", "SESSION.HANDOVER s 1 third", "SESSION.TOUCH s 1 1000", "SESSION.DELETE s 1",
	"SESSION.PATCH s 1", "SESSION.SCHEDULE s 1", "SESSION.ATOMIC s 5 SESSION.DELETE s 1",
}

func TestIfOwnerGuardsEveryWriteThatTakesAFence(t *testing.T) {
	for _, c := range []struct {
		level       int
		owner, want string
	}{
		{session.IfOwnerLevel, "heir", "[2 "},
		{session.IfOwnerLevel, "old", "-FENCED"},
	} {
		for _, write := range writesWithFences {
			for _, inTransaction := range []bool{false, true} {
				s, b := newService(1, Config{})
				b.store.RaiseLevel(c.level)
				w, commands := dial(s), []string{write + " IFOWNER " + c.owner}
				ask := func(commands ...string) (last string) {
					for _, command := range commands {
						last = w.ask(b, strings.Fields(command)...)
					}
					return last
				}
				ask("SESSION.CREATE s heir v")
				if inTransaction {
					commands = []string{"MULTI", commands[0], "EXEC"}
				}
				got := ask(commands...)
				unchanged := strings.HasPrefix(ask("SESSION.GET s"), `["v" 1 `)
				if !strings.Contains(got, c.want) || unchanged != (c.want[0] == '-') || b.store.Level() != c.level {
					t.Errorf("at level %d, %q got %s; unchanged: %v; the level is %d", c.level, commands, got, unchanged, b.store.Level())
				}
			}
		}
	}
}
