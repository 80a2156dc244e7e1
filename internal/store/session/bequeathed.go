package session

import (
	"bytes"
	"slices"
)

// A fenced owner may only have been paused, and can read the new fences of the sessions that it has lost. A write that does not
// name its writer could be its own or the heir's. So a session that leaves a fenced owner is marked, and takes no such write.
// The mark is a label, and so goes wherever the record goes. It lasts as long as the session, as the former owner may.

// BequeathedLevel is the feature level of that mark.
const BequeathedLevel = EighthLevel

// bequeathed is the kind of the mark, which has no name.
const bequeathed LabelKind = 18

func (ls Labels) isBequeathed() bool {
	return bytes.IndexByte(ls, byte(bequeathed)) >= 0 && ls.Count(bequeathed) > 0
}

// markBequeathed changes the entry, and not the store.
func (s *Store) markBequeathed(e *entry) {
	if s.level >= BequeathedLevel && !e.labels.isBequeathed() {
		e.labels = slices.Clip(e.labels).Append(Label{Kind: bequeathed})
	}
}

// hidesItsWriter reports whether a write other than a handover must be refused for that mark. A handover without IfOwner is how
// an instance takes a session for itself, so it names its writer as the new owner, and is refused if that one is fenced.
func (e *entry) hidesItsWriter(op *Op) bool {
	return len(op.IfOwner) == 0 && e.labels.isBequeathed()
}
