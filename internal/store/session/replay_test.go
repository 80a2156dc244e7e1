package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// The entries in testdata/first-release, and the states that follow them, were
// written by commit 47451f2. Never rewrite that file: disks hold such entries.
func TestTheFirstReleasesLogReplaysToTheSameState(t *testing.T) {
	s := New()
	datadriven.RunTest(t, "testdata/first-release", func(t *testing.T, d *datadriven.TestData) string {
		var logTime time.Duration
		var writes []byte
		if _, err := fmt.Sscanf(d.Input, "%d %x", &logTime, &writes); err != nil {
			t.Fatal(err)
		}
		s.Advance(logTime)
		s.Apply(writes)
		return describe(s)
	})
}

func describe(s *Store) string {
	var text strings.Builder
	fmt.Fprintln(&text, "counter", s.counter)
	for _, r := range do(s, Op{Kind: Scan, Flags: WithValues, Limit: MaxPage}).Page {
		fmt.Fprintf(&text, "%q %q %q %q %d %d %v\n", r.Key, r.Value, r.Owner, []byte(r.Labels), r.Version, r.Fence, r.TTL)
	}
	return text.String()
}
