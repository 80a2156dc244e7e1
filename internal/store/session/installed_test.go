package session

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

func TestATargetKeepsEachOrderUntilALaterOneShowsThatItHasFinished(t *testing.T) {
	key, ledger := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), keyspace.Ledger{Finished: keyspace.Even(4)}
	ms := &New().moves
	install := func(hashSlot int, wantSources ...int) {
		t.Helper()
		m, err := keyspace.NewMove("fleet", ledger.Finished, 0, keyspace.Range{First: hashSlot, Last: hashSlot})
		require.NoError(t, err)
		order := ledger.Order(m, key)
		ms.adopt(0, ms.mapFor(order).With(m.HashSlots...), order.Deed, nil)
		ms.noteInstall(*order)

		loader := NewLoader()
		saved, _ := ms.save()
		require.NoError(t, loader.moves(saved))
		ms = &loader.store.moves
		var sources []int
		for _, kept := range loader.store.Holding(0).Installed {
			sources = append(sources, kept.Source)
		}
		if !slices.Equal(sources, wantSources) {
			t.Fatalf("[lost-write] after hash slot %d it names the sources %v, want %v", hashSlot, sources, wantSources)
		}
	}
	install(5000, 1)
	install(9000, 1, 2)
	ledger.Finished = ms.ownership.Map
	install(13000, 3)
}
