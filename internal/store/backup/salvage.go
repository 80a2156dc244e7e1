package backup

import (
	"context"
	"fmt"
	"io"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A salvage has the files of a backup, but each part is what one log had, however old. So its parts may overlap or leave gaps, and
// their descents say which copy contains another. `muster recover` takes from it what a group lacks. It cannot be restored.

// salvageFormat keeps a build that knows no salvage from restoring one.
const salvageFormat = 3

// uncounted stands for the sessions of a part while it is being written.
const uncounted = -1

// IsSalvage reports whether `muster salvage` has written it.
func (m *Manifest) IsSalvage() bool { return m.Format == salvageFormat || m.Salvage }

// MakeSalvage comes before the first Add, which then counts each part's sessions itself.
func (w *Writer) MakeSalvage() { w.isSalvage, w.manifest.Format = true, salvageFormat }

// ReadPart calls visit with each item of a part. What it has visited is known to be sound only once it has returned nil.
func (b *Backup) ReadPart(ctx context.Context, i int, visit func(*session.Item) error) error {
	part := b.Parts[i] // so that several goroutines can read it
	return b.readPart(ctx, &part, visit, func(int) {})
}

// Tally verifies every part, and returns how much each has in each hash slot.
func (b *Backup) Tally(ctx context.Context) ([]*keyspace.Holding, error) {
	tallies := make([]*keyspace.Holding, len(b.Parts))
	return tallies, b.eachPart(ctx, func(ctx context.Context, i int) error {
		h := &keyspace.Holding{Group: b.Parts[i].Group, Sessions: map[int]int{}, Bytes: map[int]int64{}}
		tallies[i] = h
		return b.readPart(ctx, &b.Parts[i], func(it *session.Item) error {
			if it.Kind == session.SessionItem {
				h.Sessions[it.HashSlot()]++
				for l := range it.Labels.All() {
					if l.Kind == session.Alias { // the repair reserves it, in whichever group has its hash slot
						h.Bytes[keyspace.HashSlot(l.Name)] += (&session.Item{Key: l.Name, Value: it.Key}).Memory()
					}
				}
			}
			if !it.Kind.OfEveryGroup() {
				h.Bytes[it.HashSlot()] += it.Memory()
			}
			return nil
		}, func(int) {})
	})
}

// ReadExport calls visit with each item that a voter sends. It returns nil only if that was all of them.
func ReadExport(r io.Reader, visit func(*session.Item) error) error {
	return readPieces(r, func(piece []byte) error { return session.ReadItems(piece, visit) })
}

// WriteExport writes all of an export's pieces. It calls next before each.
func WriteExport(w io.Writer, e *session.Export, next func()) (err error) {
	piece := make([]byte, 0, session.PieceBytes+session.PieceBytes/8)
	for more := true; more && err == nil; more = len(piece) > 0 {
		piece = e.Next(piece)
		next()
		err = WritePiece(w, piece)
	}
	return err
}

func (b *Backup) errIsSalvage() error {
	return fmt.Errorf("%s has a salvage, which is no backup of a whole fleet: give it to `muster recover --salvaged`", b.Dir)
}
