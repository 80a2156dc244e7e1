package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// A process also keeps marks for other groups (see package marks), in two files of its
// newest subdirectory. They are written in turn, each over its old bytes, so that a
// crash spoils at most one and a write costs a single sync. Marks are signed, so the
// files need no framing, and whatever follows the latest write is harmless.
//
// These files are no part of the voter's own evidence. Scans ignore them, and a failure
// to write them does not disturb the Writer.
var marksNames = [...]string{"marks.0", "marks.1"}

// maxMarksBytes bounds what is read of one file.
const maxMarksBytes = 16 << 20

// marksPlace is where the next marks go.
type marksPlace struct {
	subdir atomic.Pointer[string] // the last that Begin made
	turn   int                    // used only by WriteMarks
}

// WriteMarks durably stores marks in the subdirectory that was begun last. It does
// nothing if there is none yet. Calls must not overlap.
func (d *Dir) WriteMarks(marks []byte) error {
	subdir := d.marks.subdir.Load()
	if subdir == nil {
		return nil
	}
	path := filepath.Join(d.path, *subdir)
	if err := d.overwrite(path, marksNames[d.marks.turn], marks); err != nil {
		return fmt.Errorf("writing marks in %s: %w", path, err)
	}
	d.marks.turn = 1 - d.marks.turn
	return nil
}

// overwrite writes a file from its start. If the file has a hard link, it makes a new one.
func (d *Dir) overwrite(path, name string, data []byte) error {
	folder, err := d.fs.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	file, err := folder.Reuse(name)
	isNew := errors.Is(err, ErrShared) || errors.Is(err, fs.ErrNotExist)
	if isNew {
		_ = folder.Remove(name) // or else Create fails
		file, err = folder.Create(name)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.Sync(); err != nil || !isNew {
		return err
	}
	return folder.Sync()
}

// ReadMarks returns the contents of every file of marks that can be read, in any subdirectory.
func (d *Dir) ReadMarks() (files [][]byte) {
	root, err := d.fs.Open(d.path)
	if err != nil {
		return nil
	}
	defer root.Close()
	names, _ := root.List()
	for _, subdir := range slices.DeleteFunc(names, func(name string) bool { return !isSubdir(name) }) {
		folder, err := root.Folder(subdir)
		if err != nil {
			continue
		}
		for _, name := range marksNames {
			if data := readUpTo(folder, name, maxMarksBytes); len(data) > 0 {
				files = append(files, data)
			}
		}
		folder.Close()
	}
	return files
}

func readUpTo(folder Folder, name string, limit int64) []byte {
	file, err := folder.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, _ := file.Stat()
	data := make([]byte, min(info.Size, limit))
	n, _ := file.ReadAt(data, 0)
	return data[:n]
}
