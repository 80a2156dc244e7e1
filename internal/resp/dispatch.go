package resp

import (
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
)

const (
	needPassword = failure("NOAUTH send AUTH or HELLO with a password from the fleet's credentials/passwords")
	inMulti      = failure("ERR there are no transactions, so nothing is run between MULTI and EXEC: send DISCARD to go on")
	crossGroup   = failure("CROSSSLOT these keys are in different groups: " +
		"give them one {hash tag}, or send a command for each")
	storeFull = failure("OOM this group is full: delete sessions, or raise max_store_mib in fleet.toml")
)

// An outcome is what became of a command when it was read.
type outcome int

const (
	answered  outcome = iota // without the voter
	passedOn                 // it is in the burst that is filling
	postponed                // nothing was done, and it must be read again
	wasShed                  // it was refused unparsed
)

// dispatch handles one command.
func (c *Conn) dispatch(words [][]byte) (result outcome) {
	call := &c.service.call
	call.reset(words[1:])
	cmd := c.service.commands[string(call.upper(words[0]))]

	switch {
	case !c.authenticated && (cmd == nil || cmd.traits&beforeAuth == 0):
		call.fail(needPassword)
	case c.inMulti && (cmd == nil || cmd.traits&endsMulti == 0):
		call.fail(inMulti)
	case cmd == nil:
		call.fail("ERR unknown command " + quote(words[0]) + ": docs/commands.md lists those that Muster has")
	case len(words) != cmd.arity && (cmd.arity > 0 || len(words) < -cmd.arity):
		call.misuse("wrong number of arguments")
	case cmd.local != nil:
		cmd.local(c, call)
	case c.shed(cmd):
		result = wasShed
	default:
		result = c.ask(cmd, call, words[1:])
	}

	if call.misused {
		c.reply().fail(call.failure, "; usage: ", cmd.name, " ", cmd.usage)
	} else if call.failure != "" {
		c.reply().fail(call.failure)
	}
	return result
}

// ask passes a command on to the voter, if it is sound, belongs to this group,
// and fits in the connection's share.
func (c *Conn) ask(cmd *command, call *call, args [][]byte) outcome {
	s, op := c.service, &call.op
	op.Kind = cmd.kind
	cmd.parse(call, op)
	call.ended()
	routes := s.cfg.Routes()
	hashSlot := s.hashSlot(routes.Keyspace, cmd, call, args)
	if call.failure != "" {
		return answered
	}
	if group := routes.Keyspace.Owner(hashSlot); group != s.cfg.Group {
		c.reply().moved(hashSlot, routes.Routes[group].LeaderAddr())
		return answered
	}
	weight := op.Weight(s.recordBytes)
	if call.readsFirst {
		weight += session.KeyWeight + s.recordBytes(op.Key)
	}
	if !c.affords(weight) {
		c.wanted = weight
		return postponed
	}

	b := c.fill()
	c.charge(b, op, weight)
	before := b.request.Len()
	if call.readsFirst {
		b.request.Add(&session.Op{Kind: session.Get, Key: op.Key})
	}
	if cmd.traits&opPerKey != 0 {
		op.Keys = op.Keys[:0]
		for _, op.Key = range args {
			s.add(&b.request.Batch, op)
		}
	} else {
		s.add(&b.request.Batch, op)
	}
	b.asked = append(b.asked, asked{
		command: cmd, ops: int32(b.request.Len() - before),
		after: int32(len(b.ready)), hashSlot: int16(hashSlot), resp3: c.resp3,
		writes: op.Kind.Writes(), readsFirst: call.readsFirst,
	})
	return passedOn
}

// hashSlot returns where a command belongs. Unlike Redis, it takes keys of
// different hash slots together if one group has them all.
func (s *Service) hashSlot(m keyspace.Map, cmd *command, call *call, args [][]byte) int {
	if cmd.traits&keyless != 0 {
		return m.RangesOf(s.cfg.Group)[0].First
	}
	hashSlot := keyspace.HashSlot(args[0])
	for i := 0; i < len(call.op.Keys); i += cmd.keyStep() {
		if key := call.op.Keys[i]; m.OwnerOfKey(key) != m.Owner(hashSlot) {
			call.fail(crossGroup)
		}
	}
	return hashSlot
}

// add puts an op in a batch. A write for which the store has no room is not
// proposed, but it cannot be refused here: an earlier attempt with its ID may have
// been applied, and only a linearizable read of the remembered replies can tell.
func (s *Service) add(batch *session.Batch, op *session.Op) {
	if op.Kind.Writes() && s.cfg.MaxBytes > 0 && !s.hasRoom(op) {
		batch.AddRecall(op)
	} else {
		batch.Add(op)
	}
}
