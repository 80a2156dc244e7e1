package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

const storeFull = resp.Failure("OOM this group is full: delete sessions, or raise max_store_mib in fleet.toml")

const memoryShort = resp.Failure("OOM the leader or its cgroup is short of memory, or a follower's cgroup is: delete sessions, or give it more memory")

// whyNoRoom is the error for a write that has found no room.
func (s *Service) whyNoRoom() resp.Failure {
	if s.cfg.MemoryShort != nil && s.cfg.MemoryShort() {
		return memoryShort
	}
	return storeFull
}

// maxBytes returns the size of store at which writes that grow it get OOM.
func (s *Service) maxBytes() int64 {
	if s.cfg.GroupMaxBytes != nil {
		return s.cfg.GroupMaxBytes()
	}
	return s.cfg.MaxBytes
}

// hasRoom reports whether a write may be let in. A full store's sessions can still be
// handed over, extended and deleted, until that too has used up its overdraft.
func (c *Conn) hasRoom(write *session.Op) bool {
	s := c.service
	used := s.cfg.Backend.StoreBytes()
	limit := c.storeLimit(used)
	switch kind := write.Kind; {
	case s.cfg.MemoryShort != nil && s.cfg.MemoryShort() && !kind.Frees() && !s.onlyRenews(write):
		return false
	case c.holdsLastRows(write):
		return false
	case used < limit:
		return true
	case len(write.Value) > 0 && !write.OnlyRemoves() && !kind.Anchored(), kind.Adds():
		return false
	case len(write.ID) > 0 && s.repliesAreFull(used, limit):
		return false
	case kind == session.Update, kind == session.Handover, kind == session.Patch, kind == session.FenceOwner,
		kind == session.Touch && len(write.Labels) > 0:
		return used+c.overdraftInFlight() < limit+session.Overdraft(limit)
	case s.givesFirstTTL(write): // which leaves room for handovers
		return used < limit+session.Overdraft(limit)/4*3
	}
	return true
}

// overdraftInFlight counts the burst that is filling too.
func (c *Conn) overdraftInFlight() int64 {
	bytes := c.service.growth.overdraft.Load()
	if c.filling != nil {
		bytes += int64(c.filling.overdraft)
	}
	return bytes
}

// onlyRenews reports whether a write does no more than put off an expiry. Log time goes on, so refusing it would end a live session.
func (s *Service) onlyRenews(write *session.Op) bool {
	switch write.Kind {
	case session.Touch, session.Expire, session.ExpireIf:
		return !s.givesFirstTTL(write)
	}
	return false
}

func (s *Service) givesFirstTTL(write *session.Op) bool {
	if write.TTL <= 0 || write.Kind.Anchored() {
		return false
	}
	now := s.cfg.Backend.Sessions().Peek(&session.Op{Kind: session.Get, Key: write.Key})
	return now.Status == session.OK && now.TTL == session.Forever
}

// repliesAreFull reports whether a full store must remember no more replies. It is false
// while they take less than their overdraft, so that a store which is far over its limit,
// as after the limit was lowered, still accepts the deletes that will bring it down.
func (s *Service) repliesAreFull(used, limit int64) bool {
	replies := s.cfg.Backend.ReplyBytes()
	return replies >= limit || replies >= session.Overdraft(limit) && used >= limit+2*session.Overdraft(limit)
}

// mayPerform reports whether the store has room for an op.
func (c *Conn) mayPerform(op *session.Op) bool {
	switch {
	case !op.Kind.Writes() || c.service.isRoomy():
		return true
	case op.Kind == session.Atomic:
		for _, part := range op.Parts() {
			part.ID = op.ID
			if !c.hasRoom(part) {
				return false
			}
		}
		return true
	}
	return c.hasRoom(op)
}
