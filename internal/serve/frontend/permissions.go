package frontend

import (
	"bytes"
	"slices"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A permission says who may send a command. It is checked before the command is routed or
// queued, so a command that gets NOPERM never reaches the voter or its remembered replies.
type permission struct {
	// needs has the rights of which the user must have one.
	needs users.Rights
	// scope says how a user's prefixes apply.
	scope scope
}

// A scope is a set of the ways in which prefixes limit a command. Keys, aliases and
// consumers' names are all limited alike. An anchor that only routes a command is not.
type scope uint8

const (
	noKeys     scope = 0
	oneKey     scope = 1 << iota // Op.Key must be within reach, and so must the aliases in Op.Labels
	manyKeys                     // each key in Op.Keys must be
	keyAsValue                   // Op.Value must be
	eachPart                     // each write of a SESSION.ATOMIC is judged as oneKey
	filtered                     // the store leaves out the records that are not
	byPrefix                     // it applies to a prefix of keys, which is narrowed to the user's
	wholeGroup                   // the reply depends on every key, so a user with prefixes is refused
)

// permissions has every command once. A test insists on that, and until
// a new command is here only the default user may send it.
var permissions = []struct {
	permission
	commands string
}{
	{permission{users.Connect, noKeys}, "HELLO AUTH ACL QUIT PING ECHO SELECT CLIENT READONLY READWRITE"},
	{permission{users.Connect, noKeys}, "INFO CONFIG COMMAND CLUSTER SESSION.GROUPS SESSION.LEADER"},
	{permission{users.Connect, noKeys}, "ONCE"}, // the command that follows it is what is judged
	{permission{users.Read, noKeys}, "MULTI EXEC DISCARD UNWATCH SESSION.POSITION ALIAS.RECOVERED"},

	{permission{users.Read, oneKey}, "SESSION.GET GET STRLEN TYPE TTL PTTL EXPIRED.VERSION"},
	{permission{users.Read, oneKey}, "HGET HMGET HEXISTS HSTRLEN HGETALL HKEYS HVALS HLEN HSCAN LRANGE LINDEX LLEN"},
	{permission{users.Read, manyKeys}, "MGET EXISTS WATCH"},
	{permission{users.Read, filtered}, "SCAN SESSION.SCAN SESSION.LIST"},
	{permission{users.Read, oneKey | filtered}, "SESSION.DESCRIBE EXPIRED.READ"},
	{permission{users.Read, filtered}, "SESSION.FIND SESSION.COUNT"},
	{permission{users.Read, oneKey | filtered}, "LOOKUP.KEYS"},
	{permission{users.Read, wholeGroup}, "DBSIZE"},

	{permission{users.Write, oneKey}, "SESSION.CREATE SESSION.UPDATE SESSION.HANDOVER SESSION.TOUCH SESSION.DELETE"},
	{permission{users.Write, oneKey}, "SET SETNX SETEX PSETEX GETDEL GETEX INCR DECR INCRBY DECRBY EXPIRE PEXPIRE PERSIST"},
	{permission{users.Write, oneKey}, "EXPIRED.SUBSCRIBE EXPIRED.NOTIFY EXPIRED.ACK EXPIRED.UNSUBSCRIBE"},
	{permission{users.Write, oneKey}, "HSET HMSET HSETNX HDEL HINCRBY"},
	{permission{users.Write, oneKey}, "LPUSH RPUSH LPUSHX RPUSHX LPOP RPOP LSET LTRIM LREM LINSERT"},
	{permission{users.Write, oneKey}, "SESSION.PUT SESSION.PATCH SESSION.REMOVE"},
	{permission{users.Write, manyKeys}, "MSET DEL UNLINK"},
	{permission{users.Write, oneKey | keyAsValue}, "ALIAS.RESERVE LOOKUP.RESERVE"},
	{permission{users.Write, oneKey | eachPart}, "SESSION.ATOMIC"}, // its anchor is the key of its ID

	{permission{users.Read, oneKey}, "SESSION.STAMP SESSION.TIMERS EVENTS.VERSION"},
	{permission{users.Read, oneKey | filtered}, "EVENTS.READ"},
	{permission{users.Read, filtered}, "OWNER.FENCES"},
	{permission{users.Write, oneKey}, "SESSION.SCHEDULE EVENTS.NOTIFY EVENTS.ACK EVENTS.UNSUBSCRIBE"},
	{permission{users.Write, oneKey | byPrefix}, "EVENTS.SUBSCRIBE"},
	{permission{users.Write, byPrefix}, "OWNER.FENCE OWNER.UNFENCE"},

	{permission{users.Read, oneKey}, "POOL.INFO"},
	{permission{users.Write, oneKey}, "POOL.CREATE"},
	{permission{users.Write, oneKey | keyAsValue}, "POOL.TAKE"}, // its aliases begin with its name

	// The voters' sweepers send these too.
	{permission{users.Read | users.SweepAliases, oneKey | filtered}, "ALIAS.GET"},
	{permission{users.Read | users.SweepAliases, filtered}, "ALIAS.SCAN"},
	{permission{users.Read | users.CheckAliases, oneKey}, "SESSION.CARRIES"},
	{permission{users.Read | users.CheckAliases, oneKey}, "POOL.STRAYS"}, // it counts every user's
	{permission{users.CheckAliases, noKeys}, "ALIAS.CARRIED ALIAS.CHECK POOL.CARRIED"},
	{permission{users.Write | users.CheckAliases, oneKey}, "SESSION.REVOKE"},
	{permission{users.Write | users.SweepAliases, oneKey}, "ALIAS.RELEASE"},
}

// undecided is the permission of a command that is missing from permissions.
var undecided = permission{needs: users.Unlisted}

func (c *Conn) lacksRole(cmd *command) resp.Failure {
	return resp.Failure("NOPERM the user " + c.user.Name + " has a role that may not send " + cmd.Name)
}

// confine applies the user's prefixes to a command that has been parsed. It either fails
// the call, and returns false, or leaves an op that touches and shows nothing beyond them.
func (c *Conn) confine(cmd *command, call *resp.Call) bool {
	if call.Failure != "" {
		return true
	}
	c.confineSweeper(call)
	c.refuseOldGateway(call)
	if !c.user.Limited() {
		return call.Failure == ""
	}
	op := &call.Op
	if call.After != nil {
		c.require(call, call.After[0])
	}
	if cmd.scope&oneKey != 0 {
		c.requireKeyAndAliases(call, op)
	}
	if cmd.scope&manyKeys != 0 {
		for i := 0; i < len(op.Keys); i += cmd.KeyStep() {
			c.require(call, op.Keys[i])
		}
	}
	if cmd.scope&keyAsValue != 0 {
		c.require(call, op.Value)
	}
	if cmd.scope&eachPart != 0 {
		for _, part := range op.Parts() {
			c.requireKeyAndAliases(call, part)
		}
	}
	// The Keys of a Get are prefixes only if it asks for an alias, which is how it can find another key.
	if cmd.scope&filtered != 0 && (op.Kind != session.Get || len(op.Labels) > 0) {
		op.Keys = append(op.Keys, c.prefixes...)
	}
	if cmd.scope&byPrefix != 0 && !c.user.Reaches(op.Value) {
		for _, prefix := range c.prefixes {
			if bytes.HasPrefix(prefix, op.Value) {
				op.Keys = append(op.Keys, prefix)
			}
		}
		if len(op.Keys) == 0 {
			c.require(call, op.Value)
		}
	}
	if cmd.scope&wholeGroup != 0 {
		call.Fail(resp.Failure("NOPERM the user " + c.user.Name + " has key prefixes, and " + cmd.Name + " is about every key"))
	}
	return call.Failure == ""
}

func (c *Conn) requireKeyAndAliases(call *resp.Call, op *session.Op) {
	c.require(call, op.Key)
	for l := range op.Labels.All() {
		if l.Kind == session.Alias || l.Kind == session.Unalias {
			c.require(call, l.Name)
		}
	}
}

func (c *Conn) require(call *resp.Call, name []byte) {
	if !c.user.Reaches(name) && call.Failure == "" {
		call.Fail(resp.Failure("NOPERM the user "+c.user.Name+" has no prefix that covers the key, alias or consumer ") + resp.Quote(name))
	}
}

// withoutForeignAliases returns a result in which no session shows an alias beyond the user's prefixes.
// Another user may have added one. The result is the store's, so it is copied if it must change.
func (c *Conn) withoutForeignAliases(res *session.Result) *session.Result {
	foreign := func(l session.Label) bool { return l.Kind == session.Alias && !c.user.Reaches(l.Name) }
	shows := func(s session.Session) bool {
		for l := range s.Labels.All() {
			if foreign(l) {
				return true
			}
		}
		return false
	}
	if !shows(res.Session) && !slices.ContainsFunc(res.Page, shows) {
		return res
	}
	confined := *res
	confined.Labels, confined.Page = res.Labels.Without(foreign), slices.Clone(res.Page)
	for i, s := range res.Page {
		confined.Page[i].Labels = s.Labels.Without(foreign)
	}
	return &confined
}
