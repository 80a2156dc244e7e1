package server

import (
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
)

// The plans of a restore and of a move add up the voters that report one disk.
func TestVotersOnOneFileSystemReportOneDisk(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	var ids [2]string
	for slot := range ids {
		s := &server{cfg: g.config(slot)}
		s.cfg.Data = t.TempDir()
		require.Eventually(t, time.Minute, "the disk has been measured", func() bool { return s.usage().DiskSize > 0 })
		ids[slot] = s.usage().DiskID
	}
	if ids[0] == "" || ids[0] != ids[1] {
		t.Errorf("they report %q", ids)
	}
}
