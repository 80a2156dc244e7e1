//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestARepeatedReturnFindsThatUntoldHostsHaveTheFiles(t *testing.T) {
	s := startSite(t, 1, 5)
	host := fleet.HostOf(s.Config.Addr(0, 4))
	must(t, os.WriteFile(filepath.Join(s.Config.Dir, "untold"), []byte(host+"\n"), 0o644))
	s.Await("no host is untold", func() error { // one run may miss a host that has stalled
		if _, err := s.Run("site", "return", host); err != nil {
			return err
		}
		untold, err := s.Config.Untold()
		if len(untold) > 0 {
			return fmt.Errorf("the folder still lists %v", untold)
		}
		return err
	})
}
