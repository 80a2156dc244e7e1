package storage

import (
	"fmt"
	"path/filepath"
	"slices"
)

// ownFile is a file as this process left it.
type ownFile struct {
	path string // by way of the data path, not of a handle: it is where the next process will look
	info Info
}

func (o *Own) ownFile(name string, info Info) ownFile {
	return ownFile{path: filepath.Join(o.dir.path, o.name, name), info: info}
}

// locate checks, with one stat, that f's path leads to the same file and that it is no shorter than size.
//
// For the open segment that catches a directory that was deleted or swapped, and readBack
// catches one overwritten in place by its backup. A backup can change no other part of the log:
// under any other name it has the same bytes as we do.
func (o *Own) locate(f ownFile, size int64) (Info, error) {
	info, err := o.dir.fs.Stat(f.path)
	switch {
	case err != nil:
		return info, fmt.Errorf("%w: %v", ErrDisturbed, err)
	case info.Device != f.info.Device || info.Inode != f.info.Inode:
		return info, fmt.Errorf("%w: %s is another file", ErrDisturbed, f.path)
	case info.Size < size:
		return info, fmt.Errorf("%w: %s has %d bytes, not %d", ErrDisturbed, f.path, info.Size, size)
	}
	return info, nil
}

// verify checks that files are in their places, and that nobody has written to them.
func (o *Own) verify(files ...ownFile) error {
	for _, f := range files {
		info, err := o.locate(f, f.info.Size)
		if err != nil {
			return err
		}
		if info != f.info {
			return fmt.Errorf("%w: something else wrote to %s", ErrDisturbed, f.path)
		}
	}
	return nil
}

func (o *Own) verifyParts(parts []part) error {
	for _, p := range parts {
		if err := o.verify(p.ownFile); err != nil {
			return err
		}
	}
	return nil
}

// Check returns ErrDisturbed if any of the files was deleted, swapped, overwritten or cut short.
// It costs a stat for each, and reads none.
func (o *Own) Check() error {
	return o.do("checking the files", func() error {
		if err := o.verify(o.note); err != nil {
			return err
		}
		return o.checkLog()
	})
}

// checkLog excuses a file that another lane changed or dropped meanwhile.
func (o *Own) checkLog() error {
	before := o.current()
	for _, p := range before.parts() {
		err := o.verify(p.ownFile)
		if err == nil {
			continue
		}
		now := o.current()
		if p == before.open && (now.changes%2 == 1 || now.changes != before.changes) {
			continue // Append checks it
		}
		if slices.Contains(now.parts(), p) {
			return err
		}
	}
	return nil
}
