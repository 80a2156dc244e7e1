package session

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

// Moves can bring a group any number of consumers.
func TestNoNumberOfConsumersMakesAChunkTooLargeToSend(t *testing.T) {
	for name, c := range map[string]struct{ consumers, nameBytes int }{
		"long names":         {20_000, 1 << 10},
		"many subscriptions": {2*subscriptionsPerItem + 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := New()
			s.feed.subscriptions = 1 << 62
			for i := range c.consumers {
				name := fmt.Sprintf("%0*d", c.nameBytes, i)
				s.feed.consumers = append(s.feed.consumers, consumer{name: name, subscription: 1<<61 + uint64(i), activeUntil: time.Duration(1) << 62})
			}
			if s.Memory() < int64(c.consumers*c.nameBytes) {
				t.Errorf("the store counts only %d bytes", s.Memory())
			}
			view, loader := s.View(), NewLoader()
			defer view.Close()
			for chunk := view.Next(nil); chunk != nil; chunk = view.Next(chunk) {
				if len(chunk) > 12<<20 {
					t.Errorf("a chunk has %d bytes", len(chunk))
				}
				require.NoError(t, loader.Add(chunk))
			}
			loaded, err := loader.Done()
			require.NoError(t, err)
			for i, want := range s.feed.consumers {
				if loaded.feed.consumers[i] != want {
					t.Fatalf("consumer %d is %+v", i, loaded.feed.consumers[i])
				}
			}
		})
	}
}
