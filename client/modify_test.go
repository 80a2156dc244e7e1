//go:build full

package client_test

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestModifySendsATTLThatEqualsTheOneItRead(t *testing.T) {
	for _, sets := range []bool{true, false} {
		sent := make(chan struct{}, 1)
		note := func(send func() error) error { sent <- struct{}{}; return send() }
		sessions, key := scripted(t, &script{command: "session.update", with: "\nTTL\r", mishaps: []mishap{note}}), unique("modify")
		stamp := must(sessions.Create(t.Context(), key, "smf", nil, client.TTL(time.Hour)))
		written := must(sessions.Modify(t.Context(), key, stamp.Fence, func(s *client.Session[[]byte]) error {
			if sets {
				s.TTL = s.TTL.Round(time.Millisecond)
			}
			return nil
		}))
		if len(sent) > 0 != sets || written.TTL%time.Millisecond != 0 {
			t.Errorf("the TTL was set: %v; it was sent %d times, and returned as %v", sets, len(sent), written.TTL)
		}
	}
}

func TestModifyKeepsALookupForAsLongAsItsValue(t *testing.T) {
	sessions, ctx, key := scripted(t, &script{}), t.Context(), unique("modify")
	stamp := must(sessions.Create(ctx, key, "smf", nil, client.Alias("old"+key), client.LookupTag("supi", key), client.LookupTag("guti", key)))
	written := must(sessions.Modify(ctx, key, stamp.Fence, func(s *client.Session[[]byte]) error {
		s.Aliases = []string{"new" + key}
		delete(s.Tags, "guti")
		return nil
	}))
	stored := must(sessions.Get(ctx, key))
	slices.Sort(written.Aliases)
	slices.Sort(stored.Aliases)
	if len(stored.Aliases) != 2 || !slices.Equal(stored.Aliases, written.Aliases) {
		t.Errorf("it has the aliases %q, and Modify returned %q", stored.Aliases, written.Aliases)
	}
}
