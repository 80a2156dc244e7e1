package resp

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

// After any other word, the Go client of feature level 2 repeats a write until its deadline.
func TestOlderClientsKnowTheFirstWordOfEveryFailure(t *testing.T) {
	known := strings.Fields("EXISTS NOTFOUND FENCED CONFLICT REVOKED MOVED TRYAGAIN CLUSTERDOWN ERR OOM NOPERM STALE")
	for status, failure := range failures {
		word, _, _ := strings.Cut(string(failure), " ")
		if !slices.Contains(known, word) && status != session.WrongType { // Redis has named that one
			t.Errorf("they do not know %q", failure)
		}
	}
}
