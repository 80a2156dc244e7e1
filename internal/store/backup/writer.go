package backup

import (
	"bufio"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"filippo.io/age"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// A destination is a folder or a stream.
type destination interface {
	// create begins a file, in place of any earlier attempt at it.
	create(name string) (io.WriteCloser, error)
	// commit makes the files a backup, and discard deletes what it can of those that are not.
	commit(names []string) error
	discard()
}

// A Writer makes a backup. Add may be called from several goroutines.
type Writer struct {
	held       *os.File // its folder, if any
	to         destination
	recipients []age.Recipient
	key        ed25519.PrivateKey
	isSalvage  bool

	mu       sync.Mutex
	manifest Manifest
	order    map[int]int // by group, the place of its cut
}

// Create begins a backup in a folder, which must be new, empty, or what an interrupted backup left.
func Create(dir, fleet string, recipients []string) (*Writer, error) {
	w, err := newWriter(newDraft(dir), fleet, recipients)
	if err != nil {
		return nil, err
	}
	if err := folder(dir).prepare(); err != nil {
		return w, err
	}
	w.held, _ = folder(dir).hold(syscall.LOCK_SH) // see DiscardAbandoned
	return w, nil
}

// CreateStream begins a backup that is one stream. The Backup that it ends with describes that, and cannot be read.
func CreateStream(out io.Writer, fleet string, recipients []string) (*Writer, error) {
	return newWriter(&streamWriter{out: out}, fleet, recipients)
}

func newWriter(to destination, fleet string, recipients []string) (*Writer, error) {
	w := &Writer{to: to, order: map[int]int{}}
	w.manifest = Manifest{Format: firstFormat, Fleet: fleet, Recipients: recipients, RecordsDoubt: true}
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
	return w, nil
}

// NameFormations sets [Manifest.Formations].
func (w *Writer) NameFormations(formations []witness.Formation) { w.manifest.Formations = formations }

// Discard deletes the files of a backup that has not been finished.
func (w *Writer) Discard() {
	w.to.discard()
	w.held.Close()
}

// A SourceError means that what a voter sent was cut short or unusable. Another attempt may succeed.
type SourceError struct{ error }

// Add stores one group's pieces, and replaces any earlier attempt. The caller fills in the part up to its
// MayHideReturn, and numbers the cuts in the order in which it made them. After each piece, Add calls stored.
func (w *Writer) Add(part Part, cutNumber int, pieces io.Reader, stored func(sessions, bytes int) error) error {
	part.File = w.manifest.fileOf(part.Group)
	if w.isSalvage {
		part.Sessions = uncounted
	}
	file, err := w.to.create(part.File)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, size := sha256.New(), new(byteCount)
	buffered := bufio.NewWriterSize(io.MultiWriter(sum, size, file), session.PieceBytes)
	plain, finish := io.Writer(buffered), func() error { return nil }
	if len(w.recipients) > 0 {
		encrypted, err := age.Encrypt(buffered, w.recipients...)
		if err != nil {
			return err
		}
		plain, finish = encrypted, encrypted.Close
	}
	var ourErr error
	found, hasReplies := 0, false
	note := func(it *session.Item) error {
		hasReplies = hasReplies || it.Kind == session.ReplyItem
		return nil
	}
	err = part.read(pieces, note, func(piece []byte, sessions int) error {
		ourErr = WritePiece(plain, piece)
		if ourErr == nil {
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
	if err := cmp.Or(finish(), buffered.Flush(), file.Close()); err != nil {
		return err
	}
	part.Sessions, part.Bytes, part.SHA256 = found, int64(*size), hex.EncodeToString(sum.Sum(nil))
	w.mu.Lock()
	defer w.mu.Unlock()
	if hasReplies {
		w.manifest.Format = max(w.manifest.Format, repliesFormat)
	}
	if part.Level >= session.EighthLevel {
		w.manifest.Format, w.manifest.Salvage = levelsFormat, w.isSalvage
	}
	w.manifest.Parts, w.order[part.Group] = append(w.manifest.Parts, part), cutNumber
	return nil
}

// Finish makes the backup complete and durable. It fails unless the parts are a whole fleet.
func (w *Writer) Finish() (*Backup, error) {
	defer w.held.Close()
	m := &w.manifest
	slices.SortFunc(m.Parts, func(a, b Part) int {
		switch {
		case a.inDoubt() == b.inDoubt():
			return w.order[a.Group] - w.order[b.Group]
		case a.inDoubt():
			return -1
		}
		return 1
	})
	if err := m.check(); err != nil {
		return nil, fmt.Errorf("the backup would be unusable: %w", err)
	}
	text, err := m.encode(w.key)
	if err != nil {
		return nil, err
	}
	if err := w.writeSmall(manifestFile, text); err != nil {
		return nil, err
	}
	if err := w.writeSmall(sumsFile, m.sums(text)); err != nil {
		return nil, err
	}
	if err := w.to.commit(m.files()); err != nil {
		return nil, err
	}
	if d, inFolder := w.to.(draft); inFolder {
		return Open(string(d.folder))
	}
	return &Backup{Manifest: *m, Dir: streamName, ID: idOf(text)}, nil
}

func (w *Writer) writeSmall(name string, text []byte) error {
	file, err := w.to.create(name)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

type byteCount int64

func (n *byteCount) Write(p []byte) (int, error) {
	*n += byteCount(len(p))
	return len(p), nil
}
