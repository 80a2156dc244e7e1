package upkeep

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// CheckRoomAt returns an error if the process at addr stands by on a machine that has no room for its group's sessions.
func CheckRoomAt(ctx context.Context, c *admin.Client, v fleet.Voter, addr string) error {
	g := c.Look(ctx, v.Group)[0]
	for _, p := range g.Running() {
		if p.Addr == addr && p.Status.Standby && g.Latest != nil {
			return CheckRoom(v, p, g.Latest.StoreBytes)
		}
	}
	return nil
}

// CheckRoom returns an error unless a process's machine can take stores of so many bytes, once in memory and twice on disk.
// Filling it would also stop the voters that it has.
func CheckRoom(v fleet.Voter, p admin.Process, bytes int64) error {
	lacks := func(what string, free, need int64) error {
		return admin.Permanent(fmt.Errorf("%s has %s of %s free, and needs %s for %v and any others that are to move there: make room there",
			fleet.HostOf(p.Addr), admin.Size(free), what, admin.Size(need), v))
	}
	switch u := p.Usage; {
	case u.DiskSize > 0 && u.DiskFree < 2*bytes:
		return lacks("disk", u.DiskFree, 2*bytes)
	case u.MemoryFree > 0 && u.MemoryFree < bytes:
		return lacks("memory", u.MemoryFree, bytes)
	}
	return nil
}
