package sim

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Commit 47451f2 wrote these five data directories: a group that saved 40 sessions,
// had one voter restart, and was shut down. Never rewrite them.
func TestAGroupStartsOnTheFirstReleasesDisks(t *testing.T) {
	files, err := os.ReadFile("testdata/first-release-disks.txt")
	if err != nil {
		t.Fatal(err)
	}
	play(t, 1, func(w *World) {
		w.Be(Unenrolled)
		w.referee.excused, w.clients.excused = true, true // it did not see this history being made
		five := w.Boot()
		for line := range strings.Lines(string(files)) {
			var slot int
			var name string
			var data []byte
			if _, err := fmt.Sscanf(line, "%d %s %x", &slot, &name, &data); err != nil {
				w.Fail("script", "%v", err)
			}
			five[slot].Dir.check(w.disk.WriteFile(five[slot].Dir.path+"/"+name, data))
		}
		w.clients.leader = five[0]
		for _, p := range five {
			w.Await("it serves, with no operator", p.Is(voter.Serving))
		}
		for i := range 40 {
			key, value := fmt.Append(nil, "ue:", i), fmt.Append(nil, "value ", i)
			saved := w.Do(get(string(key)))
			w.Require("the session is there", string(saved.Value) == string(value))
			again := w.Do(session.Op{Kind: session.Create, Key: key, Owner: []byte("smf"), Value: value, ID: fmt.Append(nil, "id ", i)})
			w.Require("its reply is remembered", again.Status == session.OK && again.Version == saved.Version)
		}
	})
}
