package storage

import (
	"cmp"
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
		s := survey{logs: logs}
		switch err := s.directory(d); {
		case errors.Is(err, errChanged):
		case err != nil:
			return Contents{}, fmt.Errorf("reading %s: %w", d.path, err)
		case len(s.Damage) == 0 || slices.Equal(s.Damage, suspected):
			return s.Contents, nil
		}
		suspected = s.Damage
	}
	return Contents{}, fmt.Errorf("reading %s: %w", d.path, errChanged)
}

// survey is one attempt to read a directory.
type survey struct {
	Contents
	logs       bool
	logDamaged bool
}

func (s *survey) directory(d *Dir) error {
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
			err = s.subdirectory(d, root, name)
		}
	}
	// A subdirectory that has gone was pruned in favour of one that we may have read too early.
	if errors.Is(err, fs.ErrNotExist) {
		return errChanged
	}
	return err
}

func (s *survey) subdirectory(d *Dir, root Folder, name string) error {
	sub, err := d.openSubdir(root, name)
	if err != nil {
		return ignoreNotDir(err)
	}
	defer sub.close()
	note, err := sub.readNote()
	if err != nil {
		return s.report(err)
	}
	if note.id != d.id {
		if !slices.Contains(s.Foreign, note.id) {
			s.Foreign = append(s.Foreign, note.id)
		}
		return nil
	}
	s.Notes = append(s.Notes, note.note)
	if !s.logs {
		return nil
	}

	scan := scan{sub: sub}
	if err := scan.run(); err != nil {
		return err
	}
	s.Term = max(s.Term, scan.term)
	s.offer(scan.found, scan.damage != nil)
	return s.report(scan.damage)
}

// report records damage, and returns any other error.
func (s *survey) report(err error) error {
	if d, ok := errors.AsType[*damage](err); ok {
		s.Damage = append(s.Damage, d.Error())
		return nil
	}
	return err
}

// offer keeps the longer log; of equals, the sound one, and then the further committed.
func (s *survey) offer(f *Found, damaged bool) {
	if f == nil {
		return
	}
	if best := s.Log; best != nil {
		order := f.Last.Compare(best.Last)
		if order == 0 && damaged != s.logDamaged {
			if damaged {
				return
			}
		} else if cmp.Or(order, cmp.Compare(f.Commit, best.Commit)) <= 0 {
			return
		}
	}
	s.Log, s.logDamaged = f, damaged
}
