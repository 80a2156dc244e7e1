package storage

import (
	"errors"
	"io/fs"
	"slices"
)

// Writing over blocks that a file already has is far cheaper than freeing them and finding new
// ones. So a checkpoint keeps the files that it makes needless as spares, under names that readers
// ignore, and the next files of their kind are written over them.
//
// That must not reach a hard-linked copy. A spare is taken only if it has no other name, and
// a link made after that is to a name that the copy's readers ignore too. Its old bytes have
// another salt, and so can never pass for records. A reader that still has the file open finds
// its preamble changed, and looks again.

// keepSpares turns needless files, a snapshot and then the others, into spares. It keeps about as
// many as the log used up since the last checkpoint, so disk use stays near its peak and no higher.
func (o *Own) keepSpares(needless []part, snapshotBytes int64) error {
	if old := needless[0]; old.info.Size > 2*snapshotBytes+o.dir.SegmentBytes { // the store has shrunk
		if err := o.drop(needless[:1], false); err != nil {
			return err
		}
		needless = needless[1:]
	}
	kept := make([]part, len(needless))
	for i, p := range needless {
		name := p.name.String() + spareSuffix
		if err := o.folder.Rename(p.name.String(), name); err != nil {
			return err
		}
		kept[i] = part{name: p.name, ownFile: o.ownFile(name, p.info)}
	}
	o.mu.Lock()
	all := slices.Concat(o.spares, kept)
	excess := max(0, len(all)-len(kept)-1)
	o.spares = slices.Clone(all[excess:])
	o.mu.Unlock()
	return o.drop(all[:excess], false)
}

func (o *Own) takeSpare(k kind) (spare part, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	i := slices.IndexFunc(o.spares, func(p part) bool { return p.name.kind() == k })
	if i < 0 {
		return part{}, false
	}
	spare = o.spares[i]
	o.spares = slices.Delete(o.spares, i, i+1)
	return spare, true
}

// reuseSpare opens a spare of this kind under the name draft, and returns its size.
// It returns no file if there is no spare that is ours alone.
func (o *Own) reuseSpare(k kind, draft string) (File, int64, error) {
	spare, ok := o.takeSpare(k)
	if !ok {
		return nil, 0, nil
	}
	if err := o.folder.Rename(spare.name.String()+spareSuffix, draft); errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil // an operator wanted the space
	} else if err != nil {
		return nil, 0, err
	}
	file, err := o.folder.Reuse(draft)
	if err == nil {
		var info Info
		info, err = file.Stat()
		if err == nil {
			return file, info.Size, nil
		}
		file.Close()
	}
	if removeErr := o.folder.Remove(draft); errors.Is(err, ErrShared) {
		err = removeErr
	}
	return nil, 0, err
}
