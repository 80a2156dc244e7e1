package client

import "testing"

// A voter takes a write's labels in order, and the client sends the aliases after all other options.
func TestTheLaterOfAliasAndUnaliasCounts(t *testing.T) {
	for name, c := range map[string]struct {
		options []Option
		sent    int
	}{
		"removed last":  {[]Option{Alias("y"), Unalias("y")}, 0},
		"added last":    {[]Option{Alias("y"), Unalias("y"), Alias("y")}, 1},
		"another alias": {[]Option{Alias("y"), Unalias("z")}, 1},
		"a lookup":      {[]Option{LookupTag("y", "y"), Unalias("y"), Unalias("")}, 1},
	} {
		if w := newWrite(new(command), "k", c.options); len(w.aliases) != c.sent {
			t.Errorf("%s: %d aliases would be sent, want %d", name, len(w.aliases), c.sent)
		}
	}
}
