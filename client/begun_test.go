package client

import (
	"context"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

// withHome returns the connections to two groups. The second has the key "session", and the first everything else.
func withHome() (aliases, home *throttled) {
	aliases = newThrottled()
	client := aliases.group.client
	home = &throttled{conn: newGroup(client, 1, []string{"home"}).newConn("home")}
	client.fleet.owners[keyspace.HashSlot([]byte("session"))].Store(home.group)
	return aliases, home
}

// shedOne has the voter refuse the next call, which the client then repeats.
func (c *throttled) shedOne(t *testing.T) *call {
	c.now = clock()
	for c.fill(); c.inFlight.first().effect == judging; {
		c.reply(1, nil) // the client's own check of its map
	}
	call := c.inFlight.first()
	c.reply(1, shed)
	if !call.claim() || !call.flight.repeat(shed) {
		t.Fatal("the call was not repeated")
	}
	return call
}

func TestAReservationIsNewWorkOnlyIfItsSessionsGroupIsOverloadedOrItsCallerSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		homeSheds     bool
		claimed, want Priority
	}{
		"for a group with room":   {want: PriorityExisting},
		"for an overloaded group": {homeSheds: true, want: PriorityNew},
		"of a batch job":          {claimed: PriorityNew, want: PriorityNew},
	} {
		aliases, home := withHome()
		ctx, pipeline := WithPriority(context.Background(), c.claimed), Bytes(aliases.group.client).Pipeline()
		pipeline.Create(ctx, 0, "session", "owner", nil, Alias("alias"))
		if first := aliases.group.queue.last.terms; first.claimed != c.claimed {
			t.Errorf("%s: a group that keeps up was sent a claim to %v", name, first.claimed)
		}
		if c.homeSheds {
			pipeline.Create(ctx, 1, "session", "owner", nil)
			home.shedOne(t)
		}
		if got := aliases.shedOne(t).terms.class; got != c.want {
			t.Errorf("%s: a refused reservation was repeated as %v, want %v", name, got, c.want)
		}
	}
}
