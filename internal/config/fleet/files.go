package fleet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/store/textfile"
)

const (
	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600

	// parallelWrites lets the file system commit many small files together.
	parallelWrites = 32
)

type file struct {
	name string
	data []byte
	mode fs.FileMode
}

// writeFiles durably replaces files in dir or below it, in the order given. A reader sees each whole, old
// or new. All are written before any is replaced, so a full disk leaves every one as it was.
func writeFiles(dir string, files ...file) error {
	temps, dirs := make([]string, len(files)), map[string]bool{dir: true}
	var writes errgroup.Group
	writes.SetLimit(parallelWrites)
	for i, f := range files {
		path := filepath.Join(dir, f.name)
		dirs[filepath.Dir(path)] = true
		writes.Go(func() (err error) {
			temps[i], err = f.writeBeside(path)
			return err
		})
	}
	err := writes.Wait()
	for i, temp := range temps {
		if err == nil {
			err = os.Rename(temp, filepath.Join(dir, files[i].name))
		}
		if err != nil && temp != "" {
			_ = os.Remove(temp) // the first error is the one to report
		}
	}
	for dir := range dirs {
		if err == nil {
			err = syncDir(dir)
		}
	}
	return err
}

// writeBeside writes a temporary file, whose name it returns even if that fails half way.
func (f file) writeBeside(path string) (string, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	temp, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return "", err
	}
	_, err = temp.Write(f.data)
	return temp.Name(), errors.Join(err, temp.Chmod(f.mode), temp.Sync(), temp.Close())
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// restoreAdvice is for a file that is missing or damaged.
const restoreAdvice = "put it back, as `muster up` does when it starts on a host, " +
	"and `muster pull` in the operator's folder"

// readParsed reads one credential.
func readParsed[T any](path string, parse func([]byte) (T, error)) (T, error) {
	w := &watched[T]{path: path, parse: parse}
	err := w.refresh()
	return w.value, err
}

// watched is a credential that follows its file, so that rotation needs no
// restart, signal or background goroutine. It is used once for each new
// connection, where reading a small file costs far less than the handshake.
type watched[T any] struct {
	path  string
	parse func([]byte) (T, error)

	mu    sync.Mutex
	text  []byte // what value was parsed from
	value T
	// version counts the times that value has been parsed.
	version int
}

func watch[T any](path string, parse func([]byte) (T, error)) (*watched[T], error) {
	w := &watched[T]{path: path, parse: parse}
	return w, w.refresh()
}

// get returns the file's meaning, or the last good one if the file is missing
// or damaged: that must not cut a running voter off.
func (w *watched[T]) get() T {
	value, _, _ := w.look()
	return value
}

// look is get, with the text of the value, and what is wrong with the file now.
func (w *watched[T]) look() (T, []byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.refresh()
	return w.value, w.text, err
}

func (w *watched[T]) refresh() error {
	text, err := textfile.Read(w.path)
	if err != nil {
		return fmt.Errorf("%w: %s", err, restoreAdvice)
	}
	if w.text != nil && bytes.Equal(text, w.text) {
		return nil
	}
	value, err := w.parse(text)
	if IsOutOfDate(err) {
		return fmt.Errorf("%s: %w: correct this machine's clock, or if that is right, "+
			"run `muster rotate certificates --unchecked` in the operator's folder", w.path, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w: %s", w.path, err, restoreAdvice)
	}
	w.text, w.value = text, value
	w.version++
	return nil
}
