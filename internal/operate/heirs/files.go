package heirs

import (
	"errors"
	"fmt"
	"io/fs"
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
// The host's folder records the heir too, since the mark is lost if the directory is swapped under a running voter.
const markName = "heir"

// hasFiles reports whether an heir has been started on the slot's data directory. A disk that hangs shows nothing.
func hasFiles(f *fleet.Config, v fleet.Voter) bool {
	if f.RunsHeir(v) {
		return true
	} else if f.CheckDataDisk(v) != nil {
		return false
	}
	_, err := os.Stat(filepath.Join(f.DataDir(v.Group, v.Slot), markName))
	return err == nil
}

// Forget has a slot's files no longer count as an heir's, as when its group has been emptied and retired.
func Forget(f *fleet.Config, v fleet.Voter) error {
	err := f.CheckDataDisk(v)
	if err == nil {
		err = os.RemoveAll(filepath.Join(f.DataDir(v.Group, v.Slot), markName))
	}
	return errors.Join(err, f.RecordHeir(v, false))
}

// prepare marks the slot's data directory, unless the heir's host should not take one more voter.
func prepare(f *fleet.Config, v fleet.Voter, storeBytes int64) error {
	data := f.DataDir(v.Group, v.Slot)
	if host := fleet.HostOf(f.Heir(v)); f.IsLost(host) {
		return fmt.Errorf("%s is lost, until `muster site return`", host)
	} else if err := mounts.CheckSlot(f, v); err != nil {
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

// retire moves an heir's superseded files aside, if it has any left, and returns where to.
func retire(f *fleet.Config, v fleet.Voter) (to string, err error) {
	if err := f.CheckDataDisk(v); err != nil {
		return "", err
	}
	to, err = moveAside(f.DataDir(v.Group, v.Slot))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return to, f.RecordHeir(v, false)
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
