package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/textfile"
)

// A Backup is a folder or a stream whose manifest has been checked. Its files are checked whenever they are read.
type Backup struct {
	Manifest
	// Dir is its folder, or words that stand for the stream.
	Dir string
	// ID is a digest of the manifest, and so of every byte of the backup.
	ID string

	from       source
	identities []age.Identity
}

// A source is a folder or a stream.
type source interface {
	open(name string) (file io.ReadCloser, size int64, err error)
}

func idOf(manifest []byte) string {
	digest := sha256.Sum256(manifest)
	return hex.EncodeToString(digest[:16])
}

// Open checks a backup's manifest, and that every file is there at its full length.
// The path is that of its folder, or of a file in which its stream was saved.
func Open(path string) (*Backup, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("there is no backup: %w", err)
	}
	if !info.Mode().IsRegular() {
		return open(path, folder(path))
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return OpenStream(file, "")
}

func open(dir string, from source) (*Backup, error) {
	b := &Backup{Dir: dir, from: from}
	text, err := b.readSmall(manifestFile)
	if err != nil {
		return nil, err
	}
	sums, err := b.readSmall(sumsFile)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(text)
	b.ID = idOf(text)
	switch err := json.Unmarshal(text, &b.Manifest); {
	case b.Format > levelsFormat && bytes.Contains(sums, hex.AppendEncode(nil, digest[:])):
		return nil, fmt.Errorf("the backup in %s has format %d, and this version reads %d: use a newer muster", dir, b.Format, levelsFormat)
	case err != nil:
		return nil, b.damaged(manifestFile, err)
	case !bytes.Equal(sums, b.sums(text)):
		return nil, b.damaged(manifestFile, errors.New("it does not agree with the checksums in "+sumsFile))
	}
	if err := cmp.Or(b.check(), b.checkSignature(text)); err != nil {
		return nil, b.damaged(manifestFile, err)
	}
	b.quoteNames()
	if b.Level() > session.NewestLevel {
		return nil, fmt.Errorf("the backup in %s has feature level %d, and this version has %d: use a newer muster", dir, b.Level(), session.NewestLevel)
	}
	for i, p := range b.Parts {
		b.Parts[i].MayHideReturn = p.MayHideReturn || !b.RecordsDoubt
		file, size, err := from.open(p.File)
		if err == nil {
			file.Close()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil, b.incomplete(p.File)
		case err != nil:
			return nil, err
		case size < p.Bytes:
			return nil, b.damaged(p.File, fmt.Errorf("it is truncated, to %d of its %d bytes", size, p.Bytes))
		case size > p.Bytes:
			return nil, b.damaged(p.File, fmt.Errorf("it has %d bytes, and should have %d", size, p.Bytes))
		}
	}
	return b, nil
}

func (b *Backup) readSmall(name string) ([]byte, error) {
	file, _, err := b.from.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, b.incomplete(name)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := bounded.ReadAtMost(file, longestManifest)
	if err != nil {
		return nil, fmt.Errorf("reading %s of the backup in %s: %w", name, b.Dir, err)
	}
	return text, nil
}

func (b *Backup) incomplete(name string) error {
	return fmt.Errorf("the backup in %s is incomplete: %s is missing; copy all of it again, or use another backup", b.Dir, name)
}

func (b *Backup) damaged(name string, why error) error {
	return fmt.Errorf("the backup in %s is damaged: %s: %w; copy it again, or use another backup", b.Dir, name, why)
}

// UseIdentity reads the file of secret keys with which an encrypted backup is to be read.
func (b *Backup) UseIdentity(path string) error {
	text, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("cannot read the identity: %w", err)
	}
	b.identities, err = age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return fmt.Errorf("%s is not an identity file as age-keygen writes it, with a line that begins with AGE-SECRET-KEY-", path)
	}
	return nil
}

// Readable reports whether the backup is unencrypted or has been given an identity.
func (b *Backup) Readable() bool { return !b.Encrypted() || len(b.identities) > 0 }

// CheckSums verifies every file's checksum, which takes no identity.
func (b *Backup) CheckSums(ctx context.Context) error {
	return b.eachPart(ctx, func(_ context.Context, i int) error {
		return b.readStored(&b.Parts[i], func(io.Reader) error { return nil })
	})
}

// eachPart works on several parts at once, until one fails.
func (b *Backup) eachPart(ctx context.Context, work func(ctx context.Context, i int) error) error {
	const mostReaders = 16
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(min(2*runtime.GOMAXPROCS(0), mostReaders))
	for i := range b.Parts {
		readers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return work(ctx, i)
		})
	}
	return readers.Wait()
}

// readStored passes a file's bytes to use, and then checks them all. A bad checksum
// outranks any other error, since damage can look like a wrong key.
func (b *Backup) readStored(p *Part, use func(io.Reader) error) error {
	file, _, err := b.from.open(p.File)
	if err != nil {
		return err
	}
	defer file.Close()
	sum, blocks := sha256.New(), &blockReader{file: file, verified: p.verified}
	stored := bufio.NewReaderSize(io.TeeReader(blocks, sum), session.PieceBytes)
	useErr := use(stored)
	if errors.Is(useErr, context.Canceled) {
		return useErr
	}
	if _, err := io.Copy(io.Discard, stored); errors.Is(err, errChanged) {
		return b.damaged(p.File, err)
	} else if err != nil {
		return err
	}
	if hex.EncodeToString(sum.Sum(nil)) != p.SHA256 {
		return b.damaged(p.File, errors.New("its checksum is wrong"))
	}
	p.verified = blocks.seen
	return useErr
}

// readPart calls visit with each item of a file. What it has visited is
// known to be sound only once it has returned nil.
func (b *Backup) readPart(ctx context.Context, p *Part, visit func(*session.Item) error, advance func(sessions int)) error {
	if !b.Readable() {
		return fmt.Errorf("the backup in %s is encrypted: give --identity the file with the secret key of %s", b.Dir, b.Recipients[0])
	}
	return b.readStored(p, func(r io.Reader) (err error) {
		if b.Encrypted() {
			r, err = age.Decrypt(r, b.identities...)
			if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
				return fmt.Errorf("wrong key: that identity cannot decrypt the backup in %s, which is for %s", b.Dir, b.Recipients[0])
			} else if err != nil {
				return b.damaged(p.File, err)
			}
		}
		var visitErr error
		found := 0
		err = p.read(r, func(it *session.Item) error { visitErr = visit(it); return visitErr }, func(piece []byte, sessions int) error {
			p.itemsLevel = max(p.itemsLevel, session.LoadOp("", 0, piece).Level())
			advance(sessions - found)
			found, visitErr = sessions, ctx.Err()
			return visitErr
		})
		if err != nil && visitErr == nil {
			return b.damaged(p.File, err)
		}
		return err
	})
}

// read checks a group's pieces against what the part says of them. It calls item with each
// item, and piece with each piece and the number of sessions so far.
func (p *Part) read(r io.Reader, item func(*session.Item) error, piece func([]byte, int) error) error {
	sessions := 0
	checkItem := func(it *session.Item) error {
		switch {
		case it.Kind == session.ReservationItem:
			return errors.New("it holds a reservation")
		case it.Kind == session.SessionItem && !p.holds(it.HashSlot()):
			return fmt.Errorf("it holds a session that does not belong to group %d", p.Group)
		case it.Kind == session.ReplyItem && !p.holds(it.HashSlot()):
			return fmt.Errorf("it holds a reply that does not belong to group %d", p.Group)
		case it.Kind == session.SessionItem:
			sessions++
		}
		return item(it)
	}
	err := readPieces(r, func(items []byte) error {
		if err := session.ReadItems(items, checkItem); err != nil {
			return err
		}
		return piece(items, sessions)
	})
	if err == nil && sessions != p.Sessions && p.Sessions != uncounted {
		return fmt.Errorf("it holds %d sessions, and should hold %d", sessions, p.Sessions)
	}
	return err
}
