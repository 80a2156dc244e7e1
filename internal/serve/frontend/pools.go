package frontend

import (
	"math"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
)

// carriedPoolValues answers POOL.CARRIED, by which a group's sweeper learns which values of its pools are in use here.
func (c *Conn) carriedPoolValues(call *resp.Call) {
	cfg := &c.service.cfg
	group, cursor := int(call.Integer("a group", 0, math.MaxUint16)), call.Word()
	if !c.user.May(users.Write) && (c.sweepsFor == nil || *c.sweepsFor != group) {
		call.Fail("NOPERM a sweeper may list only the values of its own group's pools, after CLIENT SWEEPER")
	}
	if call.Ended() {
		owners := cfg.Routes().Keyspace
		page, next := cfg.Backend.Sessions().CarriedPoolValues(cursor, func(hashSlot int) bool { return owners.Owner(hashSlot) == group })
		e := c.reply()
		e.Array(2)
		e.Bulk(next)
		e.Bulk(page)
	}
}
