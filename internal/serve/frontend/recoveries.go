package frontend

import (
	"bytes"
	"strconv"
	"strings"

	"example.com/muster/internal/config/udsfnames"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// After a recovery that may have lost writes, a group is closed to aliases. See session/recoveries.go.

const aliasesClosed = "this group's aliases await the repair that follows a recovery: see `muster status`"

// beginRepair answers CLIENT REPAIR.
func (c *Conn) beginRepair(call *resp.Call) {
	if !c.user.May(users.Unlisted) {
		call.Fail("NOPERM only the default user and the operator may repair aliases")
	}
	c.repairs = call.Ended()
	c.replyOK(call)
}

// passIfRepairing lets the repair's op into a group that is closed, and in any group its update past an owner's fence, and its reservation past a pool's checks.
// Its revocation spares no older token, and its read of a pool gets the definition.
func (c *Conn) passIfRepairing(op *session.Op) {
	if c.repairs && (op.Kind == session.Update || op.Kind == session.Revoke || op.Kind == session.ReadPool || op.Kind == session.Reserve && session.HasPoolMark(op.Key) || c.service.cfg.Backend.Sessions().AliasesAreClosed()) {
		op.Flags |= session.Repairs
	}
}

// repairHasRoom keeps a full group from holding up the repair, and so keeping another group closed.
// To take an alias from a session or renew a reservation takes no room, and a reservation that was lost may use the overdraft.
// The mark on a Nudsf schema takes a few bytes, once.
func (c *Conn) repairHasRoom(op *session.Op) bool {
	s := c.service
	if c.repairs && op.Kind == session.Update {
		was := s.cfg.Backend.Sessions().Peek(&session.Op{Kind: session.Get, Key: op.Key})
		return was.Status == session.OK && bytes.Equal(was.Value, op.Value) && (onlyDropsAliases(op.Labels) || udsfnames.IsSchema(string(op.Key)))
	}
	if !c.repairs || op.Kind != session.Reserve {
		return false
	}
	if len(op.ID) == 0 && s.cfg.Backend.Sessions().ReservedFor(op.Key) != nil {
		return true
	}
	short := s.cfg.MemoryShort != nil && s.cfg.MemoryShort()
	return !short && s.cfg.Backend.StoreBytes() < s.maxBytes()+session.Overdraft(s.maxBytes())
}

func onlyDropsAliases(labels session.Labels) bool {
	for l := range labels.All() {
		if l.Kind != session.Unalias {
			return false
		}
	}
	return true
}

// mayHaveComeWithLoss is for a hash slot that has come from another group, whose recover below feature level 4 would have left no note here.
// That matters only for a write that got no answer, which has no index: the lineage itself shows whether any other write was lost.
func (s *Service) mayHaveComeWithLoss(hashSlot, group int, since history.Position) bool {
	tenure, _ := s.cfg.Backend.Sessions().Tenure(hashSlot)
	return tenure.Before.MayHideLoss(keyspace.Span{Group: group, Era: since.Era, Founding: since.Founding})
}

func (s *Service) knowsOfAnyRecovery() bool {
	return s.cfg.Backend.Sessions().KnowsOfAnyRecovery() || s.cfg.UnaccountedEra != nil && s.cfg.UnaccountedEra() > 0
}

// tellRecovered answers ALIAS.RECOVERED: whether this group has heard that a group may have lost writes since a position.
// What has been applied is enough, since the client asks after a read of its own.
func (c *Conn) tellRecovered(call *resp.Call) {
	s := c.service
	hashSlot := keyspace.HashSlot(call.Word())
	group := int(call.Integer("a group", 0, keyspace.HashSlots-1))
	writtenIn, text, _ := strings.Cut(string(call.Word()), ":")
	position, ok := history.ParsePosition(text)
	if !ok {
		call.Misuse("that is not a position that a group has given")
	}
	switch last := s.cfg.Backend.Sessions().LastRecovery(group); {
	case !call.Ended():
	case s.isElsewhere(hashSlot):
		c.redirect(c.reply(), hashSlot)
	case !s.cfg.Backend.Leads():
		call.Fail("CLUSTERDOWN only a leader answers this")
	case group == keyspace.AnyGroup && s.knowsOfAnyRecovery(),
		last.Era > 0 && (writtenIn != strconv.Itoa(group) || last.MayHaveLost(position.Era, position.Entry.Index)),
		group == s.cfg.Group && s.cfg.UnaccountedEra != nil && s.cfg.UnaccountedEra() > position.Era,
		group != s.cfg.Group && position.Entry.Index == 0 && s.mayHaveComeWithLoss(hashSlot, group, position):
		c.reply().Integer(1)
	default:
		c.reply().Integer(0)
	}
}
