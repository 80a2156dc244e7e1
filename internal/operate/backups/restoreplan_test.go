package backups

import (
	"testing"

	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/session"
)

func TestAFullGroupsOwnBackupFitsIt(t *testing.T) {
	for _, limit := range []int64{1 << 20, 32 << 20, 2 << 30} {
		if err := fits(backup.Share{Memory: limit + 2*session.Overdraft(limit), Replies: limit}, limit); err != nil {
			t.Error(err)
		}
		if fits(backup.Share{Memory: limit + 3*session.Overdraft(limit), Replies: limit}, limit) == nil {
			t.Errorf("a larger one fits %d bytes too", limit)
		}
	}
}
