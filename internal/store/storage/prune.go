package storage

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
)

// Prune removes the subdirectories that were there before Begin made this one, except foreign
// ones. With setAside it keeps them under names that ScanLogs ignores. One whose manifest is unreadable
// might be foreign, and is always set aside.
//
// If two processes share a directory, only the one that began later saw the other's
// subdirectory. So they cannot both delete the other's, and the newest log survives.
func (o *Writer) Prune(setAside bool) error {
	return o.do("removing older subdirectories", func() error {
		for _, name := range o.earlier {
			if err := o.prune(name, setAside); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		o.earlier = nil
		return nil
	})
}

func (o *Writer) prune(name string, setAside bool) error {
	if isLeftover(name) && strings.HasSuffix(name, newSuffix) {
		return o.hideSubdir(name, false) // its owner may be about to rename it into place
	}
	if isLeftover(name) {
		return o.removeFolder(name)
	}
	if !isSubdir(name) {
		return nil
	}
	sub, err := o.dir.openSubdir(o.root, name)
	if err != nil {
		return ignoreNotDir(err)
	}
	manifest, err := sub.readManifest()
	sub.close()
	if isDamage(err) {
		setAside = true
	} else if err != nil || manifest.id != o.dir.id {
		return err
	}

	// Remove another copy of the log only after checking that ours is intact.
	if log := o.current(); !log.exists() {
		return errNoLog
	}
	if err := o.checkLog(); err != nil {
		return err
	}
	return o.hideSubdir(name, setAside)
}

// Discard closes the subdirectory and tries to remove it, even after an error. Use it only if
// nothing depends on what was written. It lets a caller retry on a full disk without leaving a
// subdirectory behind each time. No other call may be running.
func (o *Writer) Discard() {
	_ = o.hideSubdir(o.name, false) // or else the next Prune will
	o.Close()
}

// hideSubdir durably renames a subdirectory so that readers ignore it. Unless it is
// being set aside, its files are then removed.
func (o *Writer) hideSubdir(name string, setAside bool) error {
	// Restoring a backup can bring back a subdirectory that was hidden before. Adding our
	// own name keeps the new name unique.
	suffix := goneSuffix
	if setAside {
		suffix = asideSuffix
	}
	moved := strings.TrimSuffix(name, newSuffix) + "-" + o.name + suffix
	if err := o.root.Rename(name, moved); err != nil {
		return err
	}
	if err := o.root.Sync(); err != nil || setAside {
		return err
	}
	return o.removeFolder(moved)
}

// removeFolder removes a subdirectory that readers already ignore. If its owner is alive and
// adds a file meanwhile, the rest is left to the next Prune.
func (o *Writer) removeFolder(name string) error {
	folder, err := o.root.Folder(name)
	if err != nil {
		return ignoreNotDir(err)
	}
	defer folder.Close()
	names, err := folder.List()
	if err != nil {
		return err
	}
	for _, file := range names {
		if err := o.dir.remove(folder, file, false); !goneOrInUse(err) {
			return err
		}
	}
	if err := o.root.Remove(name); !goneOrInUse(err) {
		return err
	}
	return nil
}

func goneOrInUse(err error) bool {
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTEMPTY)
}

// ignoreNotDir passes over a file that happens to be named like a subdirectory.
func ignoreNotDir(err error) error {
	if errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}
