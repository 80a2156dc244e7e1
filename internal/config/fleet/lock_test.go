package fleet

import (
	"context"
	"testing"
	"time"
)

func TestOnlyABackupAndARecoverRunTogether(t *testing.T) {
	c := &Config{Dir: t.TempDir()}
	locks := map[string]func(context.Context, string) (func(), error){"move": c.Lock, "backup": c.LockForBackup, "recover": c.LockForRecover}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for first, lockFirst := range locks {
		for second, lockSecond := range locks {
			unlockFirst, err := lockFirst(t.Context(), first)
			ok(t, err)
			unlockSecond, err := lockSecond(impatient, second)
			if want := first != second && first != "move" && second != "move"; (err == nil) != want {
				t.Errorf("a %s during a %s: got %v", second, first, err)
			}
			if unlockFirst(); err == nil {
				unlockSecond()
			}
		}
	}
}

func TestARepairOfAliasesExcludesMovesAndRepairsButNoRecover(t *testing.T) {
	c := &Config{Dir: t.TempDir()}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	unlockRepair, err := c.LockForRepair(t.Context(), "repair", 0)
	ok(t, err)
	if _, err := c.Lock(impatient, "move"); err == nil {
		t.Error("a move began during a repair")
	}
	if _, err := c.LockForRepair(t.Context(), "repair", time.Millisecond); err == nil {
		t.Error("two repairs run at once")
	}
	for _, lock := range []func(context.Context, string) (func(), error){c.LockForRecover, c.LockForBackup} {
		unlock, err := lock(impatient, "another")
		ok(t, err)
		unlock()
	}
	unlockRepair()
	unlock, err := c.Lock(impatient, "move")
	ok(t, err)
	unlock()
}
