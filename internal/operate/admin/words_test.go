package admin

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestManyErrorsAreCutShort(t *testing.T) {
	err := ForEach(make([]int, 400), func(int) error { return fmt.Errorf("no") })
	if want := strings.Repeat("no\n", errorsShown) + "and 395 more"; err.Error() != want {
		t.Errorf("got %q", err)
	}
}

func TestASuggestedCommandQuotesTheFolderForAShell(t *testing.T) {
	for dir, want := range map[string]string{
		fleet.DefaultDir: "muster status",
		"/srv/fleet":     "muster status --dir /srv/fleet",
		"/srv/my fleet":  "muster status --dir '/srv/my fleet'",
		"/home/o'brien":  `muster status --dir '/home/o'\''brien'`,
	} {
		if got := NewClient(&fleet.Config{Dir: dir}).Command("status", ""); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
