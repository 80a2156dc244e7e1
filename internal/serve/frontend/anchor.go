package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// weighAnchor checks the anchor of a command that has been parsed, as if it belongs to this group. The store
// will compare the anchor's digest with what the group serves, and this covers the two cases in which that is not enough.
func (c *Conn) weighAnchor(cmd *command, call *resp.Call, hashSlot int) {
	s, op := c.service, &call.Op
	if !op.Kind.Anchored() || op.Fence == session.AnyAnchor || call.Failure != "" {
		return
	}
	hints, applied := s.cfg.Routes().Keyspace, s.ownership()

	// Every unmoved group has the same digest, so only the hash slot says whose anchor this is.
	if op.Fence == keyspace.Unmoved && !hints.WasFirstGiven(s.cfg.Group, hashSlot) {
		call.Fail(staleAnchor)
		return
	}

	// A freeze changes the digest, and no map shows that until the target serves. For as long as
	// that takes, the anchor which SESSION.GROUPS gives is the only one that a client can have.
	if applied == nil || len(applied.Frozen) == 0 || op.Fence != hints.Digest(s.cfg.Group) {
		return
	}
	switch {
	case op.Kind == session.Acknowledge && c.transaction != nil && len(op.ID) == 0:
		// The transaction's keys have this hash slot. If it is frozen, now or before EXEC, they are refused, and so must this be.
		if applied.Serves(hashSlot) {
			op.Fence = applied.Map.Digest(s.cfg.Group)
		}
	case op.Kind.ByConsumer() && len(op.ID) == 0: // a repeat with an ID must have the arguments of its first attempt
		op.Fence = session.AnyAnchor // events belong to the group, and not to its hash slots
	case cmd.Name == "SESSION.LIST", cmd.Name == "SESSION.FIND":
		op.Flags |= session.Partial
	}
}
