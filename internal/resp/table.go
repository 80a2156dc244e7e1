package resp

import (
	"time"

	"example.com/muster/internal/session"
)

// A command is either local, or an op for the voter with a way to parse it
// and a way to reply.
type command struct {
	name string
	// arity counts the name too. As in Redis, a negative one is a minimum.
	arity  int
	usage  string
	traits traits

	local func(*Conn, *call)
	// mayAsk is for a command that needs both the connection's state and the voter.
	mayAsk func(*Conn, *command, *call) outcome

	kind  session.Kind
	parse func(*call, *session.Op)
	reply func(encoder, *session.Result, *progress)
}

// traits mark the commands that are not simply routed by their first argument.
type traits uint8

const (
	keyless       traits = 1 << iota // about the group of the voter that gets it
	allKeys                          // every argument is a key
	keysAndValues                    // or every other one
	opPerKey                         // each key becomes an op
	beforeAuth                       // allowed without a password
	neverQueued                      // runs at once, even in a transaction
	stateless                        // local, and its reply depends only on its arguments
)

// keyStep is the distance from one key to the next, in a command with several.
func (cmd *command) keyStep() int {
	if cmd.traits&keysAndValues != 0 {
		return 2
	}
	return 1
}

func commandsByName() map[string]*command {
	const labelEdits = "[TAG name value]... [UNTAG name]... [ALIAS alias token]... [UNALIAS alias]..."
	const expiries = "EX seconds | PX ms | EXAT unix-seconds | PXAT unix-ms"
	byName := map[string]*command{}
	type (
		parser  = func(*call, *session.Op)
		replier = func(encoder, *session.Result, *progress)
	)
	op := func(name string, arity int, usage string, kind session.Kind, parse parser, reply replier) *command {
		byName[name] = &command{name: name, arity: arity, usage: usage, kind: kind, parse: parse, reply: reply}
		return byName[name]
	}
	local := func(name string, arity int, usage string, run func(*Conn, *call)) *command {
		byName[name] = &command{name: name, arity: arity, usage: usage, traits: keyless, local: run}
		return byName[name]
	}

	// sessions.go
	op("SESSION.CREATE", -4, "key owner value [TTL ms] [TAG name value]... [ALIAS alias token]... [ID id]",
		session.Create, parseCreate, replyWritten)
	op("SESSION.GET", 2, "key", session.Get, parseKey, replySession)
	op("SESSION.UPDATE", -4, "key fence value [IFVERSION v] [TTL ms] "+labelEdits+" [ID id]",
		session.Update, parseUpdate, replyWritten)
	op("SESSION.HANDOVER", -4, "key fence new-owner [IFVERSION v] [VALUE value] [TTL ms] "+labelEdits+" [ID id]",
		session.Handover, parseHandover, replyWritten)
	op("SESSION.TOUCH", -4, "key fence ttl_ms [ID id]", session.Touch, parseTouch, replyWritten)
	op("SESSION.DELETE", -3, "key fence [IFVERSION v] [ID id]", session.Delete, parseDelete, replyWritten)
	op("SESSION.DESCRIBE", -2, "key [ALIAS alias]", session.Get, parseDescribe, replyDescription)
	op("SESSION.LIST", -3, "anchor cursor [OWNER owner] [TAG name value]... [COUNT n]", session.Scan, parseList, replyList)
	local("SESSION.GROUPS", 1, "", (*Conn).groups)
	local("SESSION.LEADER", -2, "anchor [UNLESS address WAIT ms]", (*Conn).leader) // leader.go

	// aliases.go
	op("ALIAS.RESERVE", 3, "alias key", session.Reserve, parseReserve, replyReserved)
	op("ALIAS.GET", 2, "alias", session.Resolve, parseKey, replyReservation)
	op("ALIAS.RELEASE", 3, "alias receipt", session.Release, parseRelease, replyInteger)
	op("ALIAS.SCAN", -3, "anchor cursor [COUNT n]", session.ScanReservations, parseAliasScan, replyReservations)
	op("SESSION.CARRIES", 3, "key alias", session.Get, parseCarries, replySucceeded)
	op("SESSION.REVOKE", 4, "key alias token", session.Revoke, parseRevoke, replyRevoked)

	// expired.go
	op("EXPIRED.SUBSCRIBE", -3, "anchor consumer [ID id]", session.Subscribe, parseSubscribe, replyFeedOK)
	op("EXPIRED.READ", -3, "anchor consumer [COUNT n]", session.Expired, parseFeedRead, replyFeed)
	op("EXPIRED.ACK", 4, "anchor consumer cursor", session.Acknowledge, parseAcknowledge, replyFeedOK)
	op("EXPIRED.VERSION", 3, "anchor consumer", session.Subscription, parseConsumer, replyConsumerVersion)
	op("EXPIRED.UNSUBSCRIBE", -3, "anchor consumer [IFVERSION v]", session.Unsubscribe, parseUnsubscribe, replyUnsubscribed)

	// plain.go
	op("GET", 2, "key", session.Get, parseKey, replyValue)
	op("MGET", -2, "key...", session.Get, parseKeys, replyValues).traits = allKeys | opPerKey
	op("EXISTS", -2, "key...", session.Get, parseKeys, replyFound).traits = allKeys | opPerKey
	op("STRLEN", 2, "key", session.Get, parseKey, replyLength)
	op("TYPE", 2, "key", session.Get, parseKey, replyType)
	op("TTL", 2, "key", session.Get, parseKey, replyTTL(time.Second))
	op("PTTL", 2, "key", session.Get, parseKey, replyTTL(time.Millisecond))
	op("SET", -3, "key value [NX | XX] [GET] ["+expiries+" | KEEPTTL]", session.Set, parseSet, replySet)
	op("MSET", -3, "key value [key value]...", session.SetMany, parseMSet, replySet).traits = keysAndValues
	op("GETDEL", 2, "key", session.Remove, parseGetDel, replyValue)
	op("GETEX", -2, "key ["+expiries+" | PERSIST]", session.Expire, parseGetEx, replyValue)
	op("SETNX", 3, "key value", session.Set, parseSetNX, replySucceeded)
	op("SETEX", 4, "key seconds value", session.Set, parseSetEX(time.Second), replySet)
	op("PSETEX", 4, "key ms value", session.Set, parseSetEX(time.Millisecond), replySet)
	op("DEL", -2, "key...", session.Remove, parseKeys, replyInteger).traits = allKeys
	op("UNLINK", -2, "key...", session.Remove, parseKeys, replyInteger).traits = allKeys
	op("INCR", 2, "key", session.Increment, parseIncrement(+1), replyInteger)
	op("DECR", 2, "key", session.Increment, parseIncrement(-1), replyInteger)
	op("INCRBY", 3, "key n", session.Increment, parseIncrement(+1), replyInteger)
	op("DECRBY", 3, "key n", session.Increment, parseIncrement(-1), replyInteger)
	op("EXPIRE", -3, "key seconds [NX | XX] [GT | LT]", session.Expire, parseExpire(time.Second), replyInteger)
	op("PEXPIRE", -3, "key ms [NX | XX] [GT | LT]", session.Expire, parseExpire(time.Millisecond), replyInteger)
	op("PERSIST", 2, "key", session.Expire, parsePersist, replyInteger)
	op("SCAN", -2, "cursor [MATCH pattern] [COUNT n] [TYPE type]", session.Scan, parseScan, replyKeys).traits = keyless
	op("DBSIZE", 1, "", session.Count, func(*call, *session.Op) {}, replyInteger).traits = keyless

	// greeting.go
	local("HELLO", -1, "[2 | 3 [AUTH user password] [SETNAME name]]", (*Conn).hello).traits |= beforeAuth
	local("AUTH", -2, "[user] password", (*Conn).auth).traits |= beforeAuth
	local("QUIT", -1, "", (*Conn).quit).traits |= beforeAuth | neverQueued
	local("PING", -1, "[message]", (*Conn).ping).traits |= stateless
	local("ECHO", 2, "message", (*Conn).ping).traits |= stateless
	local("SELECT", 2, "0", (*Conn).selectDatabase).traits |= stateless
	local("CLIENT", -2, "ID | GETNAME | SETNAME name | SETINFO name value | UNORDERED", (*Conn).client)
	local("READONLY", 1, "", (*Conn).agree)
	local("READWRITE", 1, "", (*Conn).agree)

	// transaction.go, watch.go and atomic.go
	local("MULTI", 1, "", (*Conn).multi).traits |= neverQueued
	local("DISCARD", 1, "", (*Conn).discard).traits |= neverQueued
	local("UNWATCH", 1, "", (*Conn).unwatch)
	byName["EXEC"] = &command{name: "EXEC", arity: -1, traits: keyless | neverQueued, mayAsk: (*Conn).exec}
	watch := op("WATCH", -2, "key...", session.Watch, parseKeys, replyWatched)
	watch.traits, watch.mayAsk = allKeys|opPerKey|neverQueued, (*Conn).watch
	op("SESSION.ATOMIC", -4, "anchor count word... [count word...]... [ID id]", session.Atomic, parseAtomic(byName), replyAtomic)

	// about.go and topology.go
	local("INFO", -1, "[section]...", (*Conn).info)
	local("CONFIG", -3, "GET pattern...", (*Conn).config)
	local("COMMAND", -1, "[COUNT | INFO [name]...]", (*Conn).command)
	local("CLUSTER", -2, "SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key", (*Conn).cluster)

	return byName
}

// Usages returns, by name, the arguments that each command takes, as docs/commands.md writes them.
func Usages() map[string]string {
	usages := map[string]string{}
	for name, cmd := range commandsByName() {
		usages[name] = cmd.usage
	}
	return usages
}
