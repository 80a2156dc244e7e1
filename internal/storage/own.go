package storage

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// Own is the subdirectory that one incarnation writes.
//
// Its methods form three lanes, and one call from each may run at once: Append and Reset;
// Checkpoint and Prune; Amend and Check. Reset must not overlap Checkpoint. No lane ever waits
// for another. After any error, every later call fails: the kernel may have dropped the pages
// that it could not write, and a second sync would not say so.
type Own struct {
	dir     *Dir
	root    Folder // the data directory as it was at Begin, wherever it is now
	folder  Folder
	name    string
	secret  uint64
	earlier []string // what root held before this subdirectory existed

	note     ownFile      // belongs to the lane of Amend
	out      *frameWriter // the open segment; belongs to the lane of Append
	logBytes atomic.Int64

	mu     sync.Mutex // never held across a call to the file system
	log    ownLog
	spares []part // oldest first
	calls  int    // in progress; the last to leave after Close releases the handles
	closed bool
	failed error
}

// Begin lists what is in the directory, and then durably makes a new subdirectory with this note.
func (d *Dir) Begin(note []byte) (*Own, error) {
	random := make([]byte, 8+subdirDigits/2)
	if _, err := io.ReadFull(d.random, random); err != nil {
		return nil, fmt.Errorf("naming a subdirectory of %s: %w", d.path, err)
	}
	o := &Own{dir: d, secret: le.Uint64(random), name: hex.EncodeToString(random[8:])}
	if err := o.begin(note); err != nil {
		o.release()
		return nil, fmt.Errorf("making a subdirectory of %s: %w", d.path, err)
	}
	return o, nil
}

func (o *Own) begin(note []byte) (err error) {
	if o.root, err = o.dir.fs.Make(o.dir.path); err != nil {
		return err
	}
	if o.earlier, err = o.root.List(); err != nil {
		return err
	}
	draft := o.name + newSuffix
	if err := o.root.Mkdir(draft); err != nil {
		return err
	}
	if err := o.furnish(draft, note); err != nil {
		_ = o.removeFolder(draft) // or else the next Prune will
		return err
	}
	if err := o.root.Sync(); err != nil {
		return err
	}
	return o.verify(o.note)
}

// furnish fills the draft of the subdirectory, and gives it its name.
func (o *Own) furnish(draft string, note []byte) (err error) {
	if o.folder, err = o.root.Folder(draft); err != nil {
		return err
	}
	if err := o.writeNote(note); err != nil {
		return err
	}
	if o.out, o.log.open, err = o.writeSegment(fileName{suffix: openSuffix}, 0, Record{}); err != nil {
		return err
	}
	return o.root.Rename(draft, o.name)
}

// Amend durably replaces the note. It writes a new file, so a hard-linked copy keeps the old note.
func (o *Own) Amend(note []byte) error {
	return o.do("writing a note", func() error {
		if err := o.writeNote(note); err != nil {
			return err
		}
		return o.verify(o.note)
	})
}

func (o *Own) writeNote(note []byte) (err error) {
	w, err := o.newDraft(noteName, noteKind, o.secret)
	if err != nil {
		return err
	}
	defer func() { w.finish(err) }()
	if err := w.add(noteBody{id: o.dir.id, note: note}.encode()); err != nil {
		return err
	}
	info, err := w.publish()
	o.note = o.ownFile(noteName, info)
	return err
}

// Path returns the path of the subdirectory.
func (o *Own) Path() string { return filepath.Join(o.dir.path, o.name) }

// Close keeps the files. It does not wait for calls in progress; a snapshot being written
// stops at its next chunk.
func (o *Own) Close() {
	o.mu.Lock()
	idle := !o.closed && o.calls == 0
	o.closed = true
	o.mu.Unlock()
	if idle {
		o.release()
	}
}

func (o *Own) release() {
	if o.out != nil {
		o.out.file.Close()
	}
	for _, folder := range []Folder{o.folder, o.root} {
		if folder != nil {
			folder.Close()
		}
	}
}

// do runs one call, unless an earlier one failed.
func (o *Own) do(what string, call func() error) error {
	o.mu.Lock()
	if err := o.stoppedLocked(); err != nil {
		o.mu.Unlock()
		return err
	}
	o.calls++
	o.mu.Unlock()

	err := call()
	if failed, ok := errors.AsType[*fs.PathError](err); ok {
		// A handle remembers the temporary name that it was opened by, which would only confuse.
		err = fmt.Errorf("%s: %w", failed.Op, failed.Err)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %v", ErrDisturbed, err)
	}
	if err != nil {
		err = fmt.Errorf("%s in %s: %w", what, o.Path(), err)
	}

	o.mu.Lock()
	if o.failed == nil {
		o.failed = err
	}
	o.calls--
	last := o.closed && o.calls == 0
	o.mu.Unlock()
	if last {
		o.release()
	}
	return err
}

// stopped tells a long call that its result is no longer wanted.
func (o *Own) stopped() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.stoppedLocked()
}

func (o *Own) stoppedLocked() error {
	if o.closed {
		return ErrClosed
	}
	return o.failed
}
