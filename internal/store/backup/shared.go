package backup

import (
	"cmp"
	"maps"
	"slices"

	"example.com/muster/internal/store/session"
)

// A restore gives every group each selection and each fenced owner that any group had.

type sharedKey struct {
	kind        session.ItemKind
	name, value string
}

// share keeps a copy of such an item. Of two fences it keeps the longer. It keeps all of a consumer's selections, which each group joins.
func (s *Split) share(it *session.Item) {
	key := sharedKey{it.Kind, string(it.Key), string(it.Value)}
	const endless = session.MaxTTL + 1
	old, seen := s.shared[key]
	if !seen || cmp.Or(it.TTL, endless) > cmp.Or(old.TTL, endless) {
		s.shared[key] = session.Item{Kind: it.Kind, Key: slices.Clone(it.Key), Value: slices.Clone(it.Value), TTL: it.TTL}
	}
}

// sendShared adds those items to a group's last piece, and sends that.
func (s *Split) sendShared(piece []byte, send func([]byte) error) error {
	inOrder := func(a, b sharedKey) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.name, b.name), cmp.Compare(a.value, b.value))
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.shared), inOrder) {
		if len(piece) >= session.PieceBytes {
			if err := send(piece); err != nil {
				return err
			}
			piece = nil
		}
		piece = new(s.shared[key]).Append(piece)
	}
	return send(piece)
}
