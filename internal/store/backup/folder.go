package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// syncEvery keeps few bytes unwritten. The folder may share a disk with
// voters, whose own syncs would wait behind a large flush.
const syncEvery = 1 << 20

// unfinished ends the name of every file until the whole backup has been written.
const unfinished = ".muster-unfinished"

// A folder is the path of a directory that holds a backup's files.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// A draft is one run's files in a folder. Their names have a suffix of that run's own, since
// another may write there at the same time, from a machine with which no lock is shared.
type draft struct {
	folder
	suffix string
}

func newDraft(dir string) draft { return draft{folder(dir), "." + rand.Text() + unfinished} }

// hold locks the folder, until the file that it returns is closed.
func (f folder) hold(how int) (*os.File, error) {
	dir, err := os.Open(string(f))
	if err != nil {
		return nil, err
	}
	return dir, syscall.Flock(int(dir.Fd()), how|syscall.LOCK_NB)
}

// DiscardAbandoned deletes what killed backups have left in the folders beside one. It spares a folder that a
// running backup holds. If the file system does not share its locks, that one fails, and no finished backup is harmed.
func DiscardAbandoned(beside string) {
	parent := filepath.Join(beside, "..")
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if f := folder(filepath.Join(parent, entry.Name())); entry.IsDir() {
			held, err := f.hold(syscall.LOCK_EX)
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				draft{f, unfinished}.discard()
			}
			held.Close()
		}
	}
}

// prepare insists that the folder is new, empty, or what an interrupted backup left. If that one still runs, it will fail.
func (f folder) prepare() error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(f))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasSuffix(name, unfinished) && name != "lost+found" {
			return fmt.Errorf("%s is not empty (it has %s): give each backup a folder of its own", f, name)
		}
	}
	draft{f, unfinished}.discard()
	return nil
}

func (d draft) discard() {
	entries, _ := os.ReadDir(string(d.folder))
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), d.suffix) {
			os.Remove(d.path(entry.Name()))
		}
	}
}

func (d draft) create(name string) (io.WriteCloser, error) {
	file, err := os.OpenFile(d.path(name+d.suffix), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return &syncingFile{file: file}, err
}

func (d draft) commit(names []string) error {
	err := d.publish(names)
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("another backup has taken %s: give each a folder of its own (%w)", d.folder, err)
	} else if err != nil {
		return err
	}
	return cmp.Or(syncDir(string(d.folder)), syncDir(d.path("..")))
}

// publish gives the files their final names. Only the one run that creates the file of sums may do so.
func (d draft) publish(names []string) error {
	for _, name := range names {
		if _, err := os.Stat(d.path(name + d.suffix)); err != nil {
			return err
		}
	}
	claim, err := os.OpenFile(d.path(sumsFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	claim.Close()
	for _, name := range names {
		if err := os.Rename(d.path(name+d.suffix), d.path(name)); err != nil {
			return err
		}
	}
	return nil
}

func (f folder) open(name string) (io.ReadCloser, int64, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return nil, 0, err
	}
	file, err := os.Open(f.path(name))
	return file, info.Size(), err
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// A syncingFile syncs after every syncEvery bytes, and on closing.
type syncingFile struct {
	file            *os.File
	written, synced int64
}

func (f *syncingFile) Write(p []byte) (int, error) {
	n, err := f.file.Write(p)
	f.written += int64(n)
	if err == nil && f.written-f.synced >= syncEvery {
		f.synced, err = f.written, f.file.Sync()
	}
	return n, err
}

func (f *syncingFile) Close() error { return errors.Join(f.file.Sync(), f.file.Close()) }

// Prune deletes the backups in the folders beside b's that are of the same fleet and older, until so many are left,
// counting b. It deletes only the files that a sound manifest names, and returns the folders that it has emptied.
// It deletes nothing unless b reads back as it was written.
func (b *Backup) Prune(ctx context.Context, keep int) (pruned []string, err error) {
	if err := b.CheckSums(ctx); err != nil {
		return nil, err
	}
	parent := filepath.Join(b.Dir, "..")
	entries, err := os.ReadDir(parent)
	if err != nil {
		return nil, err
	}
	newestFirst := func(x, y *Backup) int { return y.Parts[0].CutAt.Compare(x.Parts[0].CutAt) }
	var older []*Backup
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		other, err := Open(filepath.Join(parent, entry.Name()))
		if err == nil && other.Fleet == b.Fleet && !other.IsSalvage() && newestFirst(b, other) < 0 {
			older = append(older, other)
		}
	}
	slices.SortFunc(older, newestFirst)
	for sound := 1; sound < keep; older = older[1:] {
		if sound+len(older) <= keep {
			return nil, ctx.Err()
		} else if older[0].CheckSums(ctx) == nil { // a damaged one stays, but must not take a sound one's place
			sound++
		}
	}
	for _, old := range older {
		for _, name := range old.files() {
			if err := os.Remove(folder(old.Dir).path(name)); err != nil {
				return pruned, err
			}
		}
		_ = os.Remove(old.Dir) // it stays if someone has put more in it
		pruned = append(pruned, old.Dir)
	}
	return pruned, nil
}
