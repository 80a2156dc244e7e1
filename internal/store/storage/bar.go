package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// barName is an empty file, so damage to the contents of files cannot undo what it says.
const barName = "barred"

// Bar marks the subdirectory. A scan that cannot read its manifest then reports [Contents.Barred].
func (o *Writer) Bar() error {
	return o.do("barring the storage", func() error { return o.makeEmptyFile(barName) })
}

func (d *Dir) isBarred(subdir string) (bool, error) {
	_, err := d.fs.Stat(filepath.Join(d.path, subdir, barName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
