package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
)

// Prune removes the subdirectories that were there before Begin made this one, except foreign
// ones. With setAside it keeps them under names that ScanLogs ignores. One whose manifest is unreadable
// might be foreign, and is always set aside.
//
// If two processes share a directory, only the one that began later saw the other's
// subdirectory. So they cannot both delete the other's, and the newest log survives.
func (o *Writer) Prune(setAside bool) error { return o.pruneAll(setAside, nil) }

// SetAsideUnless is Prune that sets aside only what is damaged, or is not needless. A Copy may have no log here.
func (o *Writer) SetAsideUnless(needless func(Copy) bool) error {
	return o.pruneAll(true, needless)
}

func (o *Writer) pruneAll(setAside bool, needless func(Copy) bool) error {
	return o.do("removing older subdirectories", func() error {
		if err := o.giveUpCorrupt(); err != nil {
			return err
		}
		for _, name := range o.earlier {
			err := o.prune(name, setAside, needless)
			if errors.Is(err, fs.ErrNotExist) && isSubdir(name) {
				err = o.prune(fencedName(name), setAside, needless)
			}
			if isImmovable(err) || isLeftover(name) && isCorrupt(err) {
				o.leave(name, err)
				o.unmoved = o.unmoved || isSubdir(name)
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if o.earlierBytes > 0 {
			_ = o.folder.Remove(reserveName) // or else the next process will
		}
		o.earlier, o.earlierBytes = nil, 0
		o.keepRestartRoom()
		return nil
	})
}

// isImmovable reports whether a sound file system refuses to move something: it is another user's, in an overlay's lower layer, or mounted.
func isImmovable(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EXDEV) || errors.Is(err, syscall.EBUSY)
}

// Undeleted returns why Prune has left some files behind, if it has. They only take room, so that is no failure.
func (o *Writer) Undeleted() error { return o.undeleted }

// HasPassedOver reports whether Prune has left a subdirectory where scans still read it, since it may not be renamed.
func (o *Writer) HasPassedOver() bool { return o.unmoved }

func (o *Writer) leave(name string, err error) {
	if o.undeleted == nil && err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.undeleted = fmt.Errorf("removing %s: %w", filepath.Join(o.dir.path, name), err)
	}
}

func (o *Writer) prune(name string, setAside bool, needless func(Copy) bool) error {
	if isLeftover(name) && strings.HasSuffix(name, newSuffix) {
		return o.removeSubdir(name) // its owner may be about to rename it into place
	}
	if isLeftover(name) {
		o.leave(name, o.removeFolder(name))
		return nil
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

	// Remove another copy of the log only after checking that ours is intact. A process
	// that is reclaiming may remove ours for the sake of that one, unless it is fenced first.
	if log := o.current(); !log.exists() {
		return errNoLog
	}
	fenced := fencedName(name)
	if fenced != name {
		if err := o.root.Rename(name, fenced); errors.Is(err, fs.ErrExist) {
			o.leave(name, err) // a backup has brought it back beside its fenced self, which is still here
			return nil
		} else if err != nil {
			return err
		}
	}
	if err := o.root.Sync(); err != nil { // or a power cut could keep only the next rename, and so leave it two names
		return err
	}
	if needless != nil {
		a, err := o.readAttempt(fenced, nil)
		setAside = err != nil || a.damaged || !needless(Copy{a.manifest, a.log})
	}
	unrescued := o.rescueMemos(fenced)
	if err := o.checkLog(o.verify); err != nil {
		return err
	}
	if unrescued != nil && setAside { // it must not be scanned again
		return o.moveSubdir(fenced, o.hiddenName(name, unrescuedSuffix))
	}
	if unrescued != nil {
		o.leave(fenced, unrescued)
		return nil
	}
	if setAside {
		return o.moveSubdir(fenced, o.hiddenName(name, asideSuffix))
	}
	gone := o.hiddenName(name, goneSuffix)
	if err := o.moveSubdir(fenced, gone); err != nil {
		return err
	}
	o.leave(gone, o.removeFolder(gone))
	return nil
}

// Discard closes the subdirectory and tries to remove it, even after an error. Use it only if
// nothing depends on what was written. It lets a caller retry on a full disk without leaving a
// subdirectory behind each time. No other call may be running.
func (o *Writer) Discard() {
	o.discard()
	o.Close()
}

func (o *Writer) discard() {
	if gone, err := o.hideSubdir(o.name, goneSuffix); err == nil {
		_ = o.removeFolder(gone) // or else the next Prune will
	}
}

// removeSubdir hides a subdirectory, and then removes what it can of it.
func (o *Writer) removeSubdir(name string) error {
	gone, err := o.hideSubdir(name, goneSuffix)
	if err == nil {
		o.leave(gone, o.removeFolder(gone))
	}
	return err
}

// hideSubdir durably renames a subdirectory so that readers ignore it, and returns its new name.
func (o *Writer) hideSubdir(name, suffix string) (string, error) {
	moved := o.hiddenName(name, suffix)
	return moved, o.moveSubdir(name, moved)
}

// hiddenName includes our own name, since restoring a backup can bring back a subdirectory that was hidden before.
func (o *Writer) hiddenName(name, suffix string) string {
	return name[:subdirDigits] + "-" + o.name + suffix
}

func (o *Writer) moveSubdir(from, to string) error {
	if err := o.root.Rename(from, to); err != nil {
		return err
	}
	return o.root.Sync()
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
		if failed := o.dir.remove(folder, file, false); !goneOrInUse(failed) {
			err = failed
		}
	}
	if err != nil {
		return err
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
