//go:build full

package sites

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func (s *scene) editSecondSite(from, to string) {
	s.t.Helper()
	path := filepath.Join(s.Config.Dir, "fleet.toml")
	text, err := os.ReadFile(path)
	s.must(err)
	s.must(os.WriteFile(path, []byte(strings.Replace(string(text), `second_site = "`+from+`"`, `second_site = "`+to+`"`, 1)), 0o644))
}

// To the operator, a zone that is off looks like one that goes on saving writes on its old files.
func TestTheEndOfAsyncIsNotDoneWhileNoLeaderIsKnownToHaveIt(t *testing.T) {
	deploy(t, 1, twoZones, func(s *scene) {
		s.editSecondSite("sync", "async")
		s.MustRun("apply")
		s.PowerOff(s.In("east")...)
		s.editSecondSite("async", "sync")
		s.MustFail("may not be in force", "apply", "--timeout", "1s")
	})
}
