package frontend

import (
	"cmp"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// An outcome is what became of a command when it was read.
type outcome int

const (
	answered  outcome = iota // without the voter
	forwarded                // it is in the burst that is filling
	postponed                // nothing was done, and it must be read again
	wasShed                  // it was refused for lack of room or time
)

// dispatch handles one command.
func (c *Conn) dispatch(words [][]byte) (result outcome) {
	call := c.service.call
	call.Reset(words[1:])
	cmd := c.service.spellings[string(words[0])]
	if cmd == nil {
		cmd = c.service.commands[string(call.Upper(words[0]))]
	}
	if c.mayBeDefault {
		admitted := c.logInLate(cmd)
		if !admitted {
			return answered
		}
	}
	if cmd != nil && cmd.rules&wraps != 0 {
		cmd, words = c.unwrap(cmd, call, words)
	}

	var known *resp.Command
	if cmd != nil {
		known = cmd.Command
		c.library.note(cmd, words)
	}

	switch {
	case !c.authenticated() && (cmd == nil || cmd.rules&beforeAuth == 0):
		call.Fail(needPassword)
	case cmd == nil:
		call.Fail("ERR unknown command " + resp.Quote(words[0]) + ": docs/reference/commands.md lists the commands")
		c.transaction.abort(earlierError)
	case !cmd.Takes(len(words)):
		call.Misuse("wrong number of arguments")
		c.transaction.abort(earlierError)
	case c.authenticated() && !c.user.May(cmd.needs):
		call.Fail(c.lacksRole(cmd))
		c.transaction.abort(earlierError)
	case c.transaction != nil && cmd.rules&neverQueued == 0:
		c.enqueue(cmd, call)
	case c.waitsForMap(cmd, call):
		result = postponed
	case cmd.local != nil:
		cmd.local(c, call)
	case cmd.custom != nil:
		result = cmd.custom(c, cmd, call)
	default:
		result = c.forward(cmd, call)
	}

	if result != postponed {
		c.wait.forCensus, c.wait.forRanges = false, nil
	}
	if call.Failure != "" {
		c.reply().Mistake(known, call)
		c.auditFailure(cmd, call.Failure)
		if len(words) > 1 { // a WATCH of no key guards nothing
			c.noteRefused(words)
		}
	}
	return result
}

// forward passes a command on to the voter, if it is well formed and allowed, belongs to this group,
// and fits in the connection's share.
func (c *Conn) forward(cmd *command, call *resp.Call) outcome {
	s, args := c.service, call.Args
	hashSlot := call.ParseForOneHashSlot(cmd.Command)
	c.confine(cmd, call)
	if call.Failure != "" {
		return answered
	}
	if c.mustRedirect(hashSlot) {
		c.turnAway(hashSlot, call.Op.Kind.Writes() && call.Op.Kind != session.Watch && !cmd.Kind.Anchored())
		return answered
	}
	c.weighAnchor(cmd, call, hashSlot)
	if call.Failure != "" {
		return answered
	}
	switch cmd.Kind {
	case session.Acknowledge:
		if result, held := c.holdAcknowledgement(); held {
			return result
		}
	case session.Count:
		c.wait.forCensus = !c.order.unordered
		if c.awaitsCensus() {
			return postponed
		}
	case session.CreatePool:
		if c.holdForRanges(&call.Op) {
			return postponed
		}
	}
	if cmd.Traits&resp.Notifies != 0 && c.mayWaitAtOnce() {
		if res := s.cfg.Backend.Sessions().Peek(&call.Op); res.Status == session.OK {
			cmd.Reply(c.reply(), c.noteConsumer(cmd, &res), nil)
			return answered
		}
	}
	c.passIfRepairing(&call.Op)
	weight := s.weighAlone(call)
	// A SESSION.ATOMIC that is too heavy cannot simply be refused: an earlier attempt may
	// have been applied while its sessions were smaller. So its ID is still looked up.
	heavy := cmd.Kind == session.Atomic && weight > maxTransactionWeight
	if heavy && s.weigh(call, s.storedBytes, afterNone) <= maxTransactionWeight {
		return c.awaitGrowth()
	} else if heavy {
		weight = call.Weight(func([]byte) int { return 0 })
	}
	admission := c.admit(cmd, weight)
	if s.sampling.Load() > 0 {
		c.sample(admission, cmd, &call.Op, hashSlot)
	}
	if admission != forwarded {
		return admission
	}

	if s.logsRefusalOf(call) {
		call.Revoke()
	}
	if refusal := cmp.Or(c.judgeID(call), c.judgePlace(&call.Op), s.judgeDate(call), s.addDate(&call.Op), c.judgeRanges()); refusal != "" {
		call.Unproven = refusal
	}
	relay := c.chooseRelay(cmd, &call.Op)
	b := c.fillFor(relay)
	c.charge(b, weight)
	a := b.await(cmd, hashSlot)
	if relay {
		b.addRelayed(cmd, args)
		return forwarded
	}
	a.heavy = heavy
	b.add(a, call, !heavy && (c.mayPerform(&call.Op) || c.repairHasRoom(&call.Op)))
	b.guess(&call.Op)
	return forwarded
}
