package backups

import (
	"errors"
	"fmt"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/store/backup"
)

func TestARestoreAddsUpTheSharesOnOneDisk(t *testing.T) {
	for _, c := range []struct {
		freeMiB      int64
		shared, fits bool
	}{{20, false, false}, {22, false, true}, {87, true, false}, {88, true, true}} {
		plan := &RestorePlan{RestorePlan: new(rescue.RestorePlan), Split: &backup.Split{}}
		for number := range 4 {
			g := &admin.Group{Slots: make([]admin.Process, fleet.Slots), Number: number}
			for slot := range g.Slots {
				u := adminapi.Usage{DiskSize: 200 << 20, DiskFree: c.freeMiB << 20, DiskID: fmt.Sprint(number, slot)}
				if c.shared {
					u.DiskID = fmt.Sprint(slot)
				}
				g.Slots[slot] = admin.Process{Slot: slot, Usage: u}
			}
			plan.Fleet, plan.Split.Shares = append(plan.Fleet, g), append(plan.Split.Shares, backup.Share{Memory: 11 << 20})
		}
		if err := plan.checkDisks(); errors.Is(err, moves.ErrNoRoom) == c.fits {
			t.Errorf("with four shares of 11 MiB and %+v, the plan says: %v", c, err)
		}
	}
}
