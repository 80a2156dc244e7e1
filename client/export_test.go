package client

import (
	"context"
	"slices"
	"time"
	"unique"

	"example.com/muster/internal/config/tlswear"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/store/keyspace"
)

// ReplyLength also measures a command, which has the form of a reply.
var ReplyLength = replies.Length

// ForgetFollowers leaves a client knowing only the leaders, as after Dial in a large fleet.
func (c *Client) ForgetFollowers() {
	for _, g := range *c.fleet.groups.Load() {
		g.mu.Lock()
		g.route.members = []string{g.route.leader}
		g.mu.Unlock()
	}
}

// FindLoss acts as if the group of this key had been found to have lost a write.
func (c *Client) FindLoss(key string) {
	hashSlot, w := keyspace.HashSlot([]byte(key)), &written{position: "lost"}
	c.writes[hashSlot].Store(w)
	c.groupOf([]byte(key)).lose(hashSlot, w, unique.Make("another continuity"), "lost", "")
}

// Silence acts as if the group of this key had not been heard for a while.
func (c *Client) Silence(key string) { c.groupOf([]byte(key)).hearing.at.Store(int64(-silentAfter)) }

// Spares returns the voters to which the group of this key has spare connections, in the order in which it asks them.
func (c *Client) Spares(key string) []string {
	g := c.groupOf([]byte(key))
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(g.route.followers(), func(addr string) bool { return !g.hasSpare(addr) })
}

// Wear acts as if the connection to this key's group had carried all but one byte of what it may. It reports whether that is still in use.
func (c *Client) Wear(key string) (inUse func() bool) {
	g := c.groupOf([]byte(key))
	g.mu.Lock()
	defer g.mu.Unlock()
	worn := g.conn
	worn.socket.bytes.Store(tlswear.Limit - 1)
	return func() bool { return worn.ctx.Err() == nil }
}

// Reload fetches the map as if the leader of this key's group had shown it to be out of date.
func (c *Client) Reload(ctx context.Context, key string) {
	c.reload(ctx, *c.groupOf([]byte(key)).lastLeader.Load())
}

// ReadManyWithin reads a key so many times as GetMany would, if its 90 s were this long.
func (c *Client) ReadManyWithin(ctx context.Context, limit time.Duration, key string, times int) (errs []error) {
	ls := c.newLanes(ctx)
	ls.expires = clock() + limit
	for range times {
		ls.add(harmless, newCall([]any{"SESSION.DESCRIBE", key}), func(_ []byte, err error) { errs = append(errs, err) })
	}
	ls.run()
	return errs
}

// IfOwner names the writer of one write, where a store names that of all.
func IfOwner(owner string) Option { return option("IFOWNER", owner) }
