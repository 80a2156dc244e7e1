//go:build full

package client_test

import (
	"errors"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAHashIsRejectedAsASessionAndLeftOutOfATakeOver(t *testing.T) {
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}})
	sessions, prefix := client.Bytes(c), unique(inGroup0)+":"
	hash, session := prefix+"hash", prefix+"session"
	_, err := c.Raw().Write(t.Context(), wordsOf("HSET "+hash+" field value"))
	require.NoError(t, err)
	_, err = sessions.Create(t.Context(), session, unique("owner"), nil)
	require.NoError(t, err)

	_, getErr := sessions.Get(t.Context(), hash)
	_, handoverErr := sessions.Handover(t.Context(), hash, 1, "heir-of-"+session)
	for _, err := range []error{getErr, handoverErr} {
		if !errors.Is(err, client.ErrRejected) || !strings.Contains(err.Error(), "WRONGTYPE") {
			t.Errorf("a call on a hash returned %v", err)
		}
	}
	taken, err := sessions.TakeOver(t.Context(), client.Filter{Prefix: prefix}, func(client.Info) string { return "heir-of-" + session })
	if err != nil || len(taken) != 1 || taken[0].Key != session {
		t.Errorf("TakeOver returned %v, %v", taken, err)
	}
}
