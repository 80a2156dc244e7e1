package recovery

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Salvages are files that `muster salvage` has written.
type Salvages []*backup.Backup

// IsProved reports whether one of a fleet's operators has signed a backup or a salvage. The operator's pod may know only its own key.
func IsProved(f *fleet.Config, b *backup.Backup) bool {
	keys, _ := f.Operators()
	if own, err := f.OperatorKey(); err == nil {
		keys = append(keys, own.Public().(ed25519.PublicKey))
	}
	return b.SignedByOneOf(keys)
}

// PrintUnproved names those that anyone who could write to their folders may have changed.
func (files Salvages) PrintUnproved(p admin.Printer, f *fleet.Config) {
	for _, b := range files {
		if !IsProved(f, b) {
			p.Printf("%s no present operator of this fleet has signed the salvage in %s, as none signs one that is read with --data. "+
				"Unless `muster salvage` gave it the checksum %s, someone has replaced it.\n", p.Alarm("Unproved:"), b.Dir, b.ID)
		}
	}
}

// copies verifies them, and returns what they have.
func (files Salvages) copies(ctx context.Context, name string) (copies []rescue.Copy, _ error) {
	for _, b := range files {
		switch {
		case !b.IsSalvage():
			return nil, fmt.Errorf("%s has a backup, and --salvaged takes what `muster salvage` writes: see `muster restore`", b.Dir)
		case b.Fleet != name:
			return nil, fmt.Errorf("the salvage in %s is of fleet %s, and this is %s", b.Dir, b.Fleet, name)
		}
		tallies, err := b.Tally(ctx)
		if err != nil {
			return nil, err
		}
		for i, part := range b.Parts {
			copies = append(copies, rescue.Copy{
				Group: part.Group, HashSlots: part.HashSlots, Last: part.Last, Descent: part.Descent, Level: part.NeededLevel(), Contents: tallies[i], Saved: b.ID, Path: b.Dir,
			})
		}
	}
	return copies, nil
}

// read calls visit with the items of a copy. It may visit more than the salvage takes.
func (files Salvages) read(ctx context.Context, c *admin.Client, s rescue.Salvage, visit func(*session.Item) error) error {
	if i := slices.IndexFunc(files, func(b *backup.Backup) bool { return b.ID == s.From.Saved }); i >= 0 {
		return files[i].ReadPart(ctx, slices.IndexFunc(files[i].Parts, func(p backup.Part) bool { return p.Group == s.From.Group }), visit)
	}
	cut, pieces, err := OpenCopy(ctx, c, s.From.Group, s.From.Survey, s.HashSlots)
	if err != nil {
		return err
	}
	defer pieces.Close()
	if !s.IsIn(cut.HashSlots) {
		return rescue.ErrEvidenceChanged
	}
	return backup.ReadExport(pieces, visit)
}

// OpenCopy asks for some hash slots of the log that wins a survey or, with no survey, of a group's leader. The caller must close the pieces.
func OpenCopy(ctx context.Context, c *admin.Client, group int, survey *orders.Plan, hashSlots []keyspace.Range) (cut adminapi.Cut, pieces io.ReadCloser, err error) {
	for again := true; again; again = admin.Busy(err) && admin.Pause(ctx, admin.PollEvery) {
		g, addr := c.Look(ctx, group)[0], ""
		if survey != nil {
			addr, err = addressOf(ctx, c, g, survey.Slots[survey.Winner].Process)
		} else if leader := g.Leader(); leader != nil {
			addr, err = leader.Addr, nil
		} else {
			err = rescue.ErrEvidenceChanged
		}
		if err == nil {
			cut, pieces, err = c.Cut(ctx, group, addr, adminapi.CopyPath, binfmt.JSON(hashSlots))
		}
	}
	if err == nil {
		err = keyspace.CheckRanges(cut.HashSlots)
	}
	if err != nil {
		return cut, nil, fmt.Errorf("reading the sessions of group %d: %w", group, err)
	}
	return cut, pieces, nil
}

// send brings a group's founder all that the plan salvages for it. It returns nil if that is nothing.
func (files Salvages) send(ctx context.Context, c *admin.Client, g *rescue.GroupPlan) (*orders.Salvage, error) {
	if len(g.Salvaged) == 0 {
		return nil, nil
	}
	sent := &orders.Salvage{Founder: g.Founder(), Name: rand.Text()}
	addr, err := addressOf(ctx, c, c.Look(ctx, g.Group.Number)[0], g.Survey.Slots[sent.Founder].Process)
	if err != nil {
		return nil, err
	}
	var piece []byte
	flush := func() (err error) {
		uri := fmt.Sprintf("%s?name=%s&index=%d", adminapi.SalvagedPath, sent.Name, sent.Pieces)
		for again := true; again; again = admin.Busy(err) && admin.Pause(ctx, admin.PollEvery) {
			err = c.Ask(ctx, admin.WhileTheCommandWaits, g.Group.Number, addr, uri, piece, nil)
		}
		piece, sent.Pieces = nil, sent.Pieces+1
		return err
	}
	for _, s := range g.Salvaged {
		err := files.read(ctx, c, s, func(it *session.Item) error {
			if s.Takes(it) {
				piece = it.Append(piece)
			}
			if len(piece) < session.PieceBytes {
				return nil
			}
			return flush()
		})
		if err != nil {
			return nil, err
		}
	}
	return sent, flush()
}
