//go:build full

package test

import (
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/store/keyspace"
)

// {b} is in group 0, which goes back, and {a} in group 1, which loses nothing.
func TestALossyRecoverTakesTheBarsOfAnIntactGroup(t *testing.T) {
	p, ctx := newGuardedFleet(t), t.Context()
	bar := func(owner string, how client.Fencing) {
		_, err := p.client.FenceOwner(ctx, owner, how)
		must(t, err)
	}
	bar("pardoned", client.Fencing{})
	bar("extended", client.Fencing{TTL: time.Hour})
	backups := p.backUp(0)
	must(t, p.client.UnfenceOwner(ctx, "pardoned", ""))
	bar("extended", client.Fencing{})
	bar("barred", client.Fencing{})
	bar("timed", client.Fencing{TTL: 24 * time.Hour})
	bar("confined", client.Fencing{Prefix: "{b}in"})

	p.goBack(backups)
	p.recover()
	after := p.dial()
	for _, c := range []struct {
		owner, key string
		want       error
	}{
		{"barred", "{b}1", client.ErrFenced},
		{"timed", "{b}2", client.ErrFenced},
		{"confined", "{b}inside", client.ErrFenced},
		{"confined", "{b}outside", nil},
		{"pardoned", "{a}3", nil}, // the bar that has come back does not spread
	} {
		if _, err := client.Bytes(after).Create(ctx, c.key, c.owner, nil); !errors.Is(err, c.want) {
			t.Errorf("a create of %s by %s gave %v, and not %v", c.key, c.owner, err, c.want)
		}
	}

	// The intact group's bars are lifted, so that the listing shows only the recovered group's.
	for _, anchor := range after.Raw().Anchors() {
		if group, _ := after.Raw().GroupOf(keyspace.HashSlot([]byte(anchor))); group == 1 {
			for _, owner := range []string{"extended", "timed"} {
				_, err := after.Raw().Write(ctx, [][]byte{[]byte("OWNER.UNFENCE"), []byte(anchor), []byte(owner)})
				must(t, err)
			}
		}
	}
	fences, err := after.OwnerFences(ctx)
	must(t, err)
	left := map[string]time.Duration{}
	for _, f := range fences {
		left[f.Owner] = f.TTL
	}
	if left["extended"] != client.Forever || left["timed"] <= 0 || left["timed"] > 24*time.Hour {
		t.Errorf("the bars have %v left", left)
	}
}
