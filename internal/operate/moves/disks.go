package moves

import (
	"cmp"
	"fmt"

	"example.com/muster/internal/operate/admin"
)

// CheckDisks returns an error unless each file system has room for what all the voters on it are to write.
func CheckDisks(groups []*admin.Group, need func(*admin.Group) int64) error {
	needed := map[string]int64{}
	disk := func(p admin.Process) string { return cmp.Or(p.Usage.DiskID, p.Addr) }
	for _, g := range groups {
		for _, p := range g.Slots {
			needed[disk(p)] += need(g)
		}
	}
	for _, g := range groups {
		for _, p := range g.Slots {
			if u := p.Usage; u.DiskSize > 0 && need(g) > 0 && u.DiskFree < needed[disk(p)] {
				return fmt.Errorf("%w: slot %d of group %d, at %s, has %s of disk free, and the voters on that disk need %s",
					ErrNoRoom, p.Slot, g.Number, p.Addr, admin.Size(u.DiskFree), admin.Size(needed[disk(p)]))
			}
		}
	}
	return nil
}
