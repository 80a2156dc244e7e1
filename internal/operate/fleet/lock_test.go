package fleet

import (
	"context"
	"testing"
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
