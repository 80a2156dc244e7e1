package storage

import (
	"errors"
	"io/fs"
	"syscall"
)

// Prune removes the subdirectories that were there before Begin made this one, except foreign
// ones. With setAside it keeps them under names that Look ignores. One whose note is unreadable
// might be foreign, and is always set aside.
//
// Of two processes in one directory, only the later has listed the other's subdirectory.
// So they cannot delete each other's, and the newest log survives.
func (o *Own) Prune(setAside bool) error {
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

func (o *Own) prune(name string, setAside bool) error {
	if isDebris(name) {
		return o.removeFolder(name)
	}
	if !isSubdir(name) {
		return nil
	}
	sub, err := o.dir.openSubdir(o.root, name)
	if err != nil {
		return ignoreNotDir(err)
	}
	note, err := sub.readNote()
	sub.close()
	if isDamage(err) {
		setAside = true
	} else if err != nil || note.id != o.dir.id {
		return err
	}

	// Give up another copy only while ours is whole.
	if log := o.current(); !log.exists() {
		return errNoLog
	}
	if err := o.checkLog(); err != nil {
		return err
	}
	return o.retire(name, setAside)
}

// Discard is Close, but also removes the subdirectory if it can, even after an error. It is for
// one on which nothing has come to depend, so that a caller who keeps trying on a full disk
// does not leave one behind each time. No other call may be running.
func (o *Own) Discard() {
	_ = o.retire(o.name, false) // or else the next Prune will
	o.Close()
}

// retire durably takes a subdirectory out of readers' sight, and only then removes any file.
func (o *Own) retire(name string, setAside bool) error {
	// A restored backup can bring a name back, so the new name also says who moved it.
	moved := name + "-" + o.name + goneSuffix
	if setAside {
		moved = name + "-" + o.name + asideSuffix
	}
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
func (o *Own) removeFolder(name string) error {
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
