package frontend

import (
	"slices"
	"sync"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// weighAnchor checks the anchor of a command that has been parsed, as if it belongs to this group. The store
// will compare the anchor's digest with what the group serves, and this covers the cases in which that is not enough.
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

	// A cursor belongs to the group, so a page may be acknowledged though hash slots have moved since it was read.
	// A resize would otherwise refuse every consumer that needs longer for a page than it does for an order.
	if op.Kind == session.Acknowledge && c.transaction == nil && len(op.ID) == 0 && s.ownAnchors.has(op.Fence) {
		op.Fence = session.AnyAnchor
		return
	}
	if op.Kind == session.Expired && !s.ownAnchors.has(op.Fence) && s.cfg.Backend.Leads() &&
		(op.Fence == hints.Digest(s.cfg.Group) || applied != nil && op.Fence == applied.Map.Digest(s.cfg.Group)) {
		s.ownAnchors.add(op.Fence)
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

// ownAnchors has the digests of this group with which consumers have lately read. An anchor's hash slot may
// have come from another group, so only its digest shows whose cursor an acknowledgement has.
type ownAnchors struct {
	mu      sync.Mutex
	digests []uint64 // the latest last
}

// anchorsKept outlasts any page, even in a resize whose every order is read with its own anchor.
const anchorsKept = 1024

func (a *ownAnchors) has(digest uint64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, known := range slices.Backward(a.digests) {
		if known == digest {
			return true
		}
	}
	return false
}

func (a *ownAnchors) add(digest uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.digests = append(a.digests[max(0, len(a.digests)+1-anchorsKept):], digest)
}
