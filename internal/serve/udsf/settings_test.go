//go:build full

package udsf

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/client/clienttest"
	"example.com/muster/internal/lab/require"
)

func TestAGatewaySearchesForTheCopiesOfItsSettingsOnlyWhenOneIsWrong(t *testing.T) {
	var searches atomic.Int64
	options := clienttest.Start(t, 1).Options()
	options.Hook = func(_ context.Context, c client.Command) func(client.Result) {
		if c.Name == "SESSION.FIND" {
			searches.Add(1)
		}
		return nil
	}
	ctx := t.Context()
	fleet, err := client.Dial(ctx, options)
	require.NoError(t, err)
	defer fleet.Close()
	g, err := New(ctx, Config{Fleet: fleet, Storages: []string{"a/b"}})
	require.NoError(t, err)
	s := g.realms["a"]["b"]
	require.NoError(t, s.copySettings(ctx))

	searches.Store(0)
	require.NoError(t, s.copySettings(ctx))
	if n := searches.Load(); n > 0 {
		t.Errorf("with nothing to do, it made %d searches", n)
	}
	key := s.inEachGroup(copiesPath)[0]
	_, err = s.shared.Remove(ctx, key)
	require.NoError(t, err)
	require.NoError(t, s.copySettings(ctx))
	_, err = s.shared.Get(ctx, key)
	require.NoError(t, err)
}
