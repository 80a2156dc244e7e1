package heirs

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/mounts"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/store/memory"
)

// markName is an empty file in a data directory on which an heir has been started. It tells the heir's files from those
// that a voter left when it moved away, which are neither run nor moved until the heir is needed.
// It needs no sync, since a voter syncs that directory before it stores anything.
const markName = "heir"

// hasFiles reports whether an heir has been started on what the slot's data directory holds.
func hasFiles(f *fleet.Config, v fleet.Voter) bool {
	_, err := os.Stat(filepath.Join(f.DataDir(v.Group, v.Slot), markName))
	return err == nil
}

// prepare marks the slot's data directory, unless the heir's host should not take one more voter.
func prepare(f *fleet.Config, v fleet.Voter, storeBytes int64) error {
	data := f.DataDir(v.Group, v.Slot)
	if host := fleet.HostOf(f.Heir(v)); f.IsLost(host) {
		return fmt.Errorf("%s is lost, until `muster site return`", host)
	} else if err := mounts.Check(os.DirFS("/"), filepath.Dir(data), data); err != nil {
		return err
	} else if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(data, &disk) // a size of zero is unknown
	usage := adminapi.Usage{MemoryFree: memory.Available(), DiskFree: int64(disk.Bavail) * disk.Bsize, DiskSize: int64(disk.Blocks) * disk.Bsize}
	if err := upkeep.CheckRoom(v, admin.Process{Addr: f.Heir(v), Usage: usage}, storeBytes); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(data, markName), nil, 0o600)
}

// moveAside empties a data directory in one step, and deletes nothing. If a power cut undoes that, it is done again.
func moveAside(dir string) (to string, err error) {
	dir, err = filepath.EvalSymlinks(dir)
	if err != nil {
		return "", err
	}
	to = fmt.Sprintf("%s-%d.aside", dir, time.Now().UnixMilli())
	if err := os.Rename(dir, to); err != nil {
		return "", err
	}
	return to, os.Mkdir(dir, 0o700)
}
