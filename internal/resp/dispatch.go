package resp

import (
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/routes"
	"example.com/muster/internal/session"
)

const (
	needPassword = failure("NOAUTH send AUTH or HELLO with a password from the fleet's credentials/passwords")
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
	case cmd == nil:
		call.fail("ERR unknown command " + quote(words[0]) + ": docs/commands.md lists those that Muster has")
		c.transaction.doom(doomed)
	case len(words) != cmd.arity && (cmd.arity > 0 || len(words) < -cmd.arity):
		call.misuse("wrong number of arguments")
		c.transaction.doom(doomed)
	case c.transaction != nil && cmd.traits&neverQueued == 0:
		c.enqueue(cmd, call)
	case cmd.local != nil:
		cmd.local(c, call)
	case cmd.mayAsk != nil:
		result = cmd.mayAsk(c, cmd, call)
	case c.shed(cmd):
		result = wasShed
	default:
		result = c.ask(cmd, call, words[1:])
	}

	if call.failure != "" {
		c.reply().mistake(cmd, call)
	}
	return result
}

// mistake replies with the error of a call that has failed.
func (e encoder) mistake(cmd *command, call *call) {
	if call.misused {
		e.fail(call.failure, "; usage: ", cmd.name, " ", cmd.usage)
	} else {
		e.fail(call.failure)
	}
}

// ask passes a command on to the voter, if it is sound, belongs to this group,
// and fits in the connection's share.
func (c *Conn) ask(cmd *command, call *call, args [][]byte) outcome {
	s := c.service
	call.parse(cmd)
	hashSlot := s.hashSlot(cmd, call, args)
	if call.failure != "" {
		return answered
	}
	if route := s.elsewhere(hashSlot); route != nil {
		c.reply().moved(hashSlot, route.LeaderAddr())
		return answered
	}
	weight := call.weight(s.recordBytes)
	// Like a write that has no room, this may have been applied before, when its sessions were smaller.
	heavy := cmd.kind == session.Atomic && weight > maxTransactionWeight
	if heavy {
		weight = call.weight(func([]byte) int { return 0 })
	}
	if !c.affords(weight) {
		c.wanted = weight
		return postponed
	}

	b := c.fill()
	c.charge(b, weight)
	a := b.add(cmd, call, !heavy && s.mayPerform(&call.op))
	a.heavy = heavy
	b.await(a, hashSlot)
	return passedOn
}

// parse makes the call's op.
func (c *call) parse(cmd *command) {
	c.op.Kind = cmd.kind
	cmd.parse(c, &c.op)
	c.ended()
}

func (c *call) weight(recordBytes func(key []byte) int) int {
	weight := c.op.Weight(recordBytes)
	if c.readsFirst {
		weight += session.KeyWeight + recordBytes(c.op.Key)
	}
	return weight
}

// elsewhere returns the route to a hash slot's group, or nil if that is this one.
func (s *Service) elsewhere(hashSlot int) *routes.Route {
	if m := s.cfg.Routes(); hashSlot != noHashSlot && m.Keyspace.Owner(hashSlot) != s.cfg.Group {
		return m.Routes[m.Keyspace.Owner(hashSlot)]
	}
	return nil
}

// ownHashSlot stands for the hash slot of a command that has no key.
func (s *Service) ownHashSlot() int { return s.cfg.Routes().Keyspace.RangesOf(s.cfg.Group)[0].First }

// hashSlot returns where a command belongs. Unlike Redis, it takes keys of
// different hash slots together if one group has them all.
func (s *Service) hashSlot(cmd *command, call *call, args [][]byte) int {
	if cmd.traits&keyless != 0 {
		return s.ownHashSlot()
	}
	hashSlot := keyspace.HashSlot(args[0])
	for i := 0; i < len(call.op.Keys); i += cmd.keyStep() {
		if m := s.cfg.Routes().Keyspace; m.OwnerOfKey(call.op.Keys[i]) != m.Owner(hashSlot) {
			call.fail(crossGroup)
		}
	}
	return hashSlot
}

// mayPerform reports whether the store has room for an op.
func (s *Service) mayPerform(op *session.Op) bool {
	switch {
	case !op.Kind.Writes() || s.cfg.MaxBytes == 0:
		return true
	case op.Kind == session.Atomic:
		for _, part := range op.Parts() {
			if part.ID = op.ID; !s.hasRoom(part) {
				return false
			}
		}
		return true
	}
	return s.hasRoom(op)
}
