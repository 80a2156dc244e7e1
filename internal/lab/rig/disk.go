package rig

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// What an operator, a backup tool or a failing disk may do to a data directory.
// All of these may be used under a running voter, and none waits for it.

// Copy copies a directory as cp -r would, and returns the copy. If a voter is
// writing meanwhile, the copy may be of no single instant: see Process.Backup.
func (f *Fleet) Copy(dir string) string {
	f.t.Helper()
	to := f.EmptyDir()
	f.must(mirror(dir, to, copyFile))
	return to
}

// HardLink is Copy as cp -al does it: the two trees share their files.
func (f *Fleet) HardLink(dir string) string {
	f.t.Helper()
	to := f.EmptyDir()
	f.must(mirror(dir, to, os.Link))
	return to
}

// Overwrite copies one directory over another, rewriting in place the files
// that both have and keeping those that only the target has.
func (f *Fleet) Overwrite(target, with string) {
	f.t.Helper()
	f.must(mirror(with, target, copyFile))
}

// Swap makes two directories change places in one step.
func (f *Fleet) Swap(a, b string) {
	f.t.Helper()
	f.must(unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE))
}

// Restore puts a copy of backup where dir was.
func (f *Fleet) Restore(dir, backup string) {
	f.t.Helper()
	restored := f.Copy(backup)
	f.Swap(dir, restored)
	// A voter that holds the old directory open may add a file at any moment.
	f.Await("the old files are deleted", func() error { return os.RemoveAll(restored) })
}

// WipeDisks empties the data directories of processes.
func (f *Fleet) WipeDisks(processes ...*Process) {
	f.t.Helper()
	for _, p := range processes {
		f.Wipe(p.Data)
	}
}

// Wipe deletes everything in a directory.
func (f *Fleet) Wipe(dir string) {
	f.t.Helper()
	f.Restore(dir, f.EmptyDir())
}

// Corrupt flips a bit near the start of every file in a directory. There it is
// sure to hit bytes in use, not room made ahead of time or a tail that may be torn.
func (f *Fleet) Corrupt(dir string, random *rand.Rand) {
	f.t.Helper()
	f.must(walk(dir, func(path string, entry fs.DirEntry) error {
		if entry.IsDir() {
			return nil
		}
		return flipBit(path, random)
	}))
}

func flipBit(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	head := make([]byte, 64)
	n, _ := io.ReadFull(file, head)
	if n == 0 {
		return nil
	}
	at := random.IntN(n)
	_, err = file.WriteAt([]byte{head[at] ^ 1<<random.IntN(8)}, int64(at))
	return err
}

// mirror makes the directories of one tree in another, and calls place for each file.
func mirror(from, to string, place func(from, to string) error) error {
	return walk(from, func(path string, entry fs.DirEntry) error {
		relative, err := filepath.Rel(from, path)
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, relative), 0o700)
		}
		return place(path, filepath.Join(to, relative))
	})
}

// walk visits a tree, passing over whatever a running voter deletes meanwhile.
func walk(root string, visit func(path string, entry fs.DirEntry) error) error {
	if _, err := os.Stat(root); err != nil {
		return err
	}
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			err = visit(path, entry)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
