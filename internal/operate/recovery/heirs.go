package recovery

import (
	"context"
	"io"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/bounded"
	"example.com/muster/internal/store/keyspace"
)

// longestHeir is more than the longest alias and key take in JSON.
const longestHeir = 1 << 20

// EachHeir visits the inherited aliases that have to do with some hash slots. Each group's are as of one instant.
// They can be as many as the sessions, so none is kept. Calls are concurrent, and an alias may be visited again.
func (a *AliasRepair) EachHeir(ctx context.Context, hashSlots []keyspace.Range, visit func(adminapi.Heir)) error {
	return admin.ForEach(a.groups, func(g *admin.Group) error {
		return callLeader(ctx, a.client, g, func(addr string) error { return readHeirs(ctx, a.client, g.Number, addr, hashSlots, visit) })
	})
}

// readHeirs gives up on a leader that keeps it waiting. The time in visit does not count.
func readHeirs(ctx context.Context, c *admin.Client, group int, addr string, hashSlots []keyspace.Range, visit func(adminapi.Heir)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(admin.AskTimeout, cancel)
	defer stall.Stop()
	return c.PostOrder(ctx, admin.WhileTheCommandWaits, group, addr, adminapi.HeirsPath, hashSlots, admin.Stream(func(list io.Reader) error {
		return bounded.EachOfList(list, longestHeir, func(h adminapi.Heir) error {
			stall.Stop()
			visit(h)
			stall.Reset(admin.AskTimeout)
			return ctx.Err()
		})
	}))
}
