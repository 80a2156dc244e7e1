package resp

import (
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
	"example.com/muster/internal/voter"
)

const (
	needPassword = failure("NOAUTH send AUTH or HELLO with a password from the fleet's credentials/passwords")
	inMulti      = failure("ERR there are no transactions, so nothing is run between MULTI and EXEC: send DISCARD to go on")
	crossGroup   = failure("CROSSSLOT these keys are in different groups: " +
		"give them one {hash tag}, or send a command for each")
	overloaded = failure("TRYAGAIN this group is overloaded: back off, then repeat the command")
	noCreates  = failure("TRYAGAIN this group is overloaded, and serves the sessions that it has before new ones: " +
		"back off, then repeat the command")
	storeFull = failure("OOM this group is full: delete sessions, or raise max_store_mib in fleet.toml")
)

// dispatch replies to one command, or adds it to the burst that is filling.
func (c *Conn) dispatch(words [][]byte) {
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
	default:
		c.ask(cmd, call, words[1:])
	}

	if call.misused {
		c.reply().fail(call.failure, "; usage: ", cmd.name, " ", cmd.usage)
	} else if call.failure != "" {
		c.reply().fail(call.failure)
	}
}

// ask passes a command on to the voter, if it is sound, ours and welcome.
func (c *Conn) ask(cmd *command, call *call, args [][]byte) {
	s, op := c.service, &call.op
	op.Kind = cmd.kind
	cmd.parse(call, op)
	call.ended()
	routes := s.cfg.Routes()
	hashSlot := s.hashSlot(routes.Keyspace, cmd, call, args)
	if call.failure != "" {
		return
	}
	if group := routes.Keyspace.Owner(hashSlot); group != s.cfg.Group {
		c.reply().moved(hashSlot, routes.Routes[group].LeaderAddr())
		return
	}
	call.failure = s.admit(op)
	if call.failure != "" {
		return
	}

	b := c.fill()
	before := b.request.Len()
	if call.readsFirst {
		b.request.Add(&session.Op{Kind: session.Get, Key: op.Key})
	}
	if cmd.traits&opPerKey != 0 {
		op.Keys = op.Keys[:0]
		for _, op.Key = range args {
			b.request.Add(op)
		}
	} else {
		b.request.Add(op)
	}
	b.asked = append(b.asked, asked{
		command: cmd, ops: int32(b.request.Len() - before),
		after: int32(len(b.ready)), hashSlot: int16(hashSlot), resp3: c.resp3,
		writes: op.Kind.Writes(), readsFirst: call.readsFirst,
	})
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

// admit decides on load and space. It does so here, before anything is
// proposed, so that TRYAGAIN and OOM mean "not applied" for certain.
func (s *Service) admit(op *session.Op) failure {
	creates := op.Kind == session.Create || op.Kind == session.Reserve
	switch pressure := s.cfg.Backend.Pressure(); {
	case pressure == voter.ShedAll:
		return overloaded
	case pressure == voter.ShedCreates && creates:
		return noCreates
	case op.Kind.Writes() && s.cfg.MaxBytes > 0 && !s.hasRoom(op):
		return storeFull
	}
	return ""
}

// hasRoom lets a full store's sessions be handed over, extended and deleted.
// But owners, labels and remembered replies take room too, so not without end.
func (s *Service) hasRoom(write *session.Op) bool {
	used, limit := s.cfg.Backend.StoreBytes(), s.cfg.MaxBytes
	switch kind := write.Kind; {
	case used < limit:
		return true
	case len(write.Value) > 0, kind == session.Create, kind == session.Reserve,
		kind == session.Set, kind == session.SetMany, kind == session.Increment:
		return false
	case len(write.ID) > 0 && s.cfg.Backend.ReplyBytes() >= limit:
		return false
	case kind == session.Update || kind == session.Handover:
		return used < overdraft*limit
	}
	return true
}
