package backup

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"

	"example.com/muster/internal/store/session"
)

// syncEvery keeps few bytes unwritten. The folder may share a disk with
// voters, whose own syncs would wait behind a large flush.
const syncEvery = 1 << 20

// A Writer makes a backup. Add may be called from several goroutines.
type Writer struct {
	dir        string
	recipients []age.Recipient

	mu       sync.Mutex
	manifest Manifest
	order    map[int]int // by group, the place of its cut
}

// Create begins a backup in a folder, which must be new, empty, or what an interrupted backup left.
func Create(dir, fleet string, recipients []string) (*Writer, error) {
	w := &Writer{dir: dir, manifest: Manifest{Format: format, Fleet: fleet, Recipients: recipients}, order: map[int]int{}}
	for _, text := range recipients {
		//lint:ignore SA1019 Debian's age has only X25519 keys, and must be able to decrypt a backup.
		parsed, err := age.ParseRecipients(strings.NewReader(text))
		if err != nil {
			// The text is left out, since it may be a secret key given by mistake.
			return nil, errors.New("a recipient must be an age public key, which begins with age1: `age-keygen -y IDENTITY-FILE` prints it")
		}
		w.recipients = append(w.recipients, parsed...)
	}
	if len(w.recipients) > 0 {
		if _, err := age.Encrypt(io.Discard, w.recipients...); err != nil {
			return nil, fmt.Errorf("cannot encrypt for these recipients: %w", err)
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasSuffix(name, unfinished) && name != "lost+found" {
			return nil, fmt.Errorf("%s is not empty (it has %s): give each backup a folder of its own", dir, name)
		}
	}
	w.Discard()
	return w, nil
}

// unfinished ends the name of every file until the whole backup has been written.
const unfinished = ".muster-unfinished"

// Discard deletes the files of a backup that has not been finished.
func (w *Writer) Discard() {
	entries, _ := os.ReadDir(w.dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), unfinished) {
			os.Remove(filepath.Join(w.dir, entry.Name()))
		}
	}
}

// A SourceError means that what a voter sent was cut short or unusable. Another attempt may succeed.
type SourceError struct{ error }

// Add stores one group's pieces, and replaces any earlier attempt. The caller fills in the part up to its
// Counter, and numbers the cuts in the order in which it made them. After each piece, Add calls stored.
func (w *Writer) Add(part Part, cutNumber int, pieces io.Reader, stored func(sessions, bytes int) error) error {
	part.File = w.manifest.fileOf(part.Group)
	file, err := os.OpenFile(filepath.Join(w.dir, part.File+unfinished), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, synced := sha256.New(), &syncingFile{file: file}
	buffered := bufio.NewWriterSize(io.MultiWriter(sum, synced), session.PieceBytes)
	plain, finish := io.Writer(buffered), func() error { return nil }
	if len(w.recipients) > 0 {
		encrypted, err := age.Encrypt(buffered, w.recipients...)
		if err != nil {
			return err
		}
		plain, finish = encrypted, encrypted.Close
	}
	var ourErr error
	found := 0
	err = part.read(pieces, func(*session.Item) error { return nil }, func(piece []byte, sessions int) error {
		if ourErr = WritePiece(plain, piece); ourErr == nil {
			ourErr, found = stored(sessions-found, len(piece)), sessions
		}
		return ourErr
	})
	switch {
	case ourErr != nil:
		return ourErr
	case err != nil:
		return SourceError{err}
	}
	if err := cmp.Or(finish(), buffered.Flush(), file.Sync()); err != nil {
		return err
	}
	part.Bytes, part.SHA256 = synced.written, hex.EncodeToString(sum.Sum(nil))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.manifest.Parts, w.order[part.Group] = append(w.manifest.Parts, part), cutNumber
	return nil
}

// Finish makes the backup complete and durable. It fails unless the parts are a whole fleet.
func (w *Writer) Finish() (*Backup, error) {
	m := &w.manifest
	slices.SortFunc(m.Parts, func(a, b Part) int { return w.order[a.Group] - w.order[b.Group] })
	if err := m.check(); err != nil {
		return nil, fmt.Errorf("the backup would be unusable: %w", err)
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	text = append(text, '\n')
	if err := cmp.Or(w.writeUnfinished(manifestFile, text), w.writeUnfinished(sumsFile, m.sums(text))); err != nil {
		return nil, err
	}
	var names []string
	for _, p := range m.Parts {
		names = append(names, p.File)
	}
	for _, name := range append(names, manifestFile, sumsFile) {
		if err := os.Rename(filepath.Join(w.dir, name+unfinished), filepath.Join(w.dir, name)); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(syncDir(w.dir), syncDir(filepath.Join(w.dir, ".."))); err != nil {
		return nil, err
	}
	return Open(w.dir)
}

func (w *Writer) writeUnfinished(name string, text []byte) error {
	file, err := os.OpenFile(filepath.Join(w.dir, name+unfinished), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// A syncingFile syncs after every syncEvery bytes.
type syncingFile struct {
	file            *os.File
	written, synced int64
}

func (f *syncingFile) Write(p []byte) (int, error) {
	n, err := f.file.Write(p)
	if f.written += int64(n); err == nil && f.written-f.synced >= syncEvery {
		f.synced, err = f.written, f.file.Sync()
	}
	return n, err
}
