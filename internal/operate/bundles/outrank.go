package bundles

import (
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/bundle"
	"example.com/muster/internal/operate/admin"
)

// A bundle that takes a key away outranks all others, whatever changes they have, and hosts pass it on by
// themselves. From an old folder it would take the whole fleet's files back. So it is signed, and
// first offered, only by a command that has heard a majority of the hosts, and knows what they have.

// ErrWithheld is why no host has been offered such a bundle.
var ErrWithheld = errors.New("this folder has a change of keys that the hosts lack, and that would replace all their files")

// CheckHeard returns an error unless FindNewer has heard a majority of the hosts, and fetched all their news.
func (e *Exchange) CheckHeard() error {
	if e.unfetched != nil {
		return e.unfetched
	}
	return e.checkMajority(len(e.atHomes(e.heard)))
}

// atHomes leaves out the hosts that have only heirs, which are no part of a majority.
func (e *Exchange) atHomes(sightings []sighting) []sighting {
	heirs, homes := e.folder.HeirsByHost(), e.addrsByHost()
	return slices.DeleteFunc(slices.Clone(sightings), func(s sighting) bool { return heirs[s.host] != nil && homes[s.host] == nil })
}

func (e *Exchange) checkMajority(heard int) error {
	hosts := e.folder.EveryHost()
	if heard <= len(hosts)/2 && !e.folder.SharesOneFolder() {
		return fmt.Errorf("only %d of %s answered, so this folder may be out of date", heard, admin.Count(len(hosts), "host"))
	}
	return nil
}

// CheckNotWithheld returns an error if the folder has signed such a bundle earlier, and FindNewer has
// seen changes that it would undo. The folder is then out of date, and can never catch up.
func (e *Exchange) CheckNotWithheld() error {
	own := e.folder.Bundle()
	return e.checkUndoesNothing(own, outranked(own, e.heard))
}

// checkFirstOffer returns an error if a bundle outranks that of every host which has answered, and might undo a change.
func (e *Exchange) checkFirstOffer(own *bundle.Bundle, sightings []sighting) error {
	heads := outranked(own, sightings)
	if err := e.checkUndoesNothing(own, heads); err != nil || len(heads) == 0 {
		return err
	}
	if err := e.checkMajority(len(outranked(own, e.atHomes(sightings)))); err != nil {
		return fmt.Errorf("%w, and %w. Run `muster apply` once more answer, or with --force", ErrWithheld, err)
	}
	return nil
}

// outranked returns the hosts' bundles if own outranks them all. Once one host has its rank, the rest are only behind.
func outranked(own *bundle.Bundle, sightings []sighting) (heads []*bundle.Bundle) {
	for _, s := range sightings {
		switch {
		case own == nil || s.Head == nil || s.Head.Compare(own) == bundle.Foreign:
		case own.Outranks(s.Head):
			heads = append(heads, s.Head)
		default:
			return nil
		}
	}
	return heads
}

func (e *Exchange) checkUndoesNothing(own *bundle.Bundle, heads []*bundle.Bundle) error {
	var notes []string
	for _, head := range heads {
		for _, change := range head.Beyond(own) {
			if note := fmt.Sprintf("%q", change.Note); !slices.Contains(notes, note) {
				notes = append(notes, note)
			}
		}
	}
	if len(notes) > 0 {
		return fmt.Errorf("%w. That would undo %s. If a thief made those, run `muster apply --force`. If not, delete %s, "+
			"run `muster pull --from HOST:PORT`, and change the keys again", ErrWithheld, admin.FirstFew(notes), e.folder.BundlePath())
	}
	return nil
}
