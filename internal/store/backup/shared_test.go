package backup

import (
	"slices"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestEveryGroupIsSentEachSelectionOfAConsumer(t *testing.T) {
	const ofA, ofB = "\x01\x00\x01a", "\x01\x00\x01b"
	s := Split{shared: map[sharedKey]session.Item{}}
	for _, selection := range []string{ofB, ofA, ofB} {
		s.share(&session.Item{Kind: session.SelectionItem, Key: []byte("billing"), Value: []byte(selection)})
	}
	var sent []string
	must(t, s.sendShared(nil, func(piece []byte) error {
		return session.ReadItems(piece, func(it *session.Item) error {
			sent = append(sent, string(it.Value))
			return nil
		})
	}))
	if !slices.Equal(sent, []string{ofA, ofB}) {
		t.Errorf("a group is sent %q", sent)
	}
}
