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

// writeFiles durably replaces files in dir. A reader sees each whole, old or new.
func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var writes errgroup.Group
	writes.SetLimit(parallelWrites)
	for _, f := range files {
		writes.Go(func() error { return f.write(dir) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (f file) write(dir string) error {
	temp, err := os.CreateTemp(dir, "."+f.name+".*")
	if err != nil {
		return err
	}
	_, err = temp.Write(f.data)
	if err = errors.Join(err, temp.Chmod(f.mode), temp.Sync(), temp.Close()); err != nil {
		return errors.Join(err, os.Remove(temp.Name()))
	}
	return os.Rename(temp.Name(), filepath.Join(dir, f.name))
}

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
// or half copied: a botched rotation must not cut a running voter off.
func (w *watched[T]) get() T {
	value, _ := w.getWithText()
	return value
}

func (w *watched[T]) getWithText() (T, []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	_ = w.refresh()
	return w.value, w.text
}

func (w *watched[T]) refresh() error {
	text, err := os.ReadFile(w.path)
	if err != nil {
		return fmt.Errorf("%w: copy it from the folder that `muster init` wrote", err)
	}
	if w.text != nil && bytes.Equal(text, w.text) {
		return nil
	}
	value, err := w.parse(text)
	if err != nil {
		return fmt.Errorf("%s: %w: copy it again from the folder that `muster init` wrote", w.path, err)
	}
	w.text, w.value = text, value
	w.version++
	return nil
}
