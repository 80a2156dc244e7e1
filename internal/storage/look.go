package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// maxLooks bounds the attempts to read a directory that keeps changing. A live writer renames
// a file at most every few milliseconds, and an attempt is at risk only while it opens them.
const maxLooks = 50

// errChanged means that a name went away between being listed and being opened.
var errChanged = errors.New("another process keeps changing it")

// Glance returns the notes and identities, and any damage to them. It reads no log.
func (d *Dir) Glance() (Contents, error) { return d.look(false) }

// Look verifies every checksum and returns what it found, holding one record in memory at a time.
// The log is at least as long as any that was confirmed before the call, unless there is Damage.
// Other processes may be writing, compacting and pruning meanwhile.
func (d *Dir) Look() (Contents, error) { return d.look(true) }

// look believes in damage only when two attempts in a row see the same. A race with a writer can
// look like a missing file, but names are never reused, so it cannot look the same twice.
func (d *Dir) look(logs bool) (Contents, error) {
	var suspected []string
	for range maxLooks {
		a := attempt{logs: logs}
		switch err := a.directory(d); {
		case errors.Is(err, errChanged):
		case err != nil:
			return Contents{}, fmt.Errorf("reading %s: %w", d.path, err)
		case len(a.Damage) == 0 || slices.Equal(a.Damage, suspected):
			return a.Contents, nil
		}
		suspected = a.Damage
	}
	return Contents{}, fmt.Errorf("reading %s: %w", d.path, errChanged)
}

// An attempt reads a directory once.
type attempt struct {
	Contents
	logs       bool
	logDamaged bool
}

func (a *attempt) directory(d *Dir) error {
	root, err := d.fs.Open(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	names, err := root.List()
	for _, name := range names {
		if err == nil && isSubdir(name) {
			err = a.subdirectory(d, root, name)
		}
	}
	// A subdirectory that has gone was pruned in favour of one that we may have read too early.
	if errors.Is(err, fs.ErrNotExist) {
		return errChanged
	}
	return err
}

func (a *attempt) subdirectory(d *Dir, root Folder, name string) error {
	sub, err := d.openSubdir(root, name)
	if err != nil {
		return ignoreNotDir(err)
	}
	defer sub.close()
	note, err := sub.readNote()
	if err != nil {
		return a.report(err)
	}
	if note.id != d.id {
		if !slices.Contains(a.Foreign, note.id) {
			a.Foreign = append(a.Foreign, note.id)
		}
		return nil
	}
	a.Notes = append(a.Notes, note.note)
	if !a.logs {
		return nil
	}

	scan := scan{sub: sub}
	if err := scan.run(); err != nil {
		return err
	}
	a.Term = max(a.Term, scan.term)
	a.offer(scan.found, scan.damage != nil)
	return a.report(scan.damage)
}

// report records damage, and returns any other error.
func (a *attempt) report(err error) error {
	if d, ok := errors.AsType[*damage](err); ok {
		a.Damage = append(a.Damage, d.Error())
		return nil
	}
	return err
}

// offer keeps the longer log; of equals, the sound one, and then the further committed.
func (a *attempt) offer(f *Found, damaged bool) {
	if f == nil {
		return
	}
	var better bool
	switch best := a.Log; {
	case best == nil:
		better = true
	case f.Last != best.Last:
		better = f.Last.Compare(best.Last) > 0
	case damaged != a.logDamaged:
		better = !damaged
	default:
		better = f.Commit > best.Commit
	}
	if better {
		a.Log, a.logDamaged = f, damaged
	}
}
