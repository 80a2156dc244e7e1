//go:build full

package client_test

import (
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

func TestOneModifyCanReplaceEveryPartOfTheLargestSession(t *testing.T) {
	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}))
	longest := func() string { return fmt.Sprintf("%-*s", session.MaxKey, unique(inGroup0)) }
	key := longest()
	stamp, err := sessions.Create(t.Context(), key, longest(), nil)
	require.NoError(t, err)
	defer func() { _, _ = sessions.Delete(t.Context(), key, stamp.Fence) }()

	for range 2 { // the second must also name each tag that it removes
		written, err := sessions.Modify(t.Context(), key, stamp.Fence, func(s *client.Session[[]byte]) error {
			s.Owner, s.Value, s.Tags = longest(), make([]byte, session.MaxValue), map[string]string{}
			for range session.MaxLabels {
				s.Tags[longest()] = longest()
			}
			return nil
		})
		require.NoError(t, err)
		stamp = written.Stamp
	}
}
