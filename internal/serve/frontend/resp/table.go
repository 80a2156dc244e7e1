package resp

import (
	"time"

	"example.com/muster/internal/store/session"
)

// A Command describes one command's arguments. If it has a Kind, it also knows
// how to turn them into an op, and the op's results into a reply.
type Command struct {
	Name string
	// Arity counts the name too. As in Redis, a negative one is a minimum.
	Arity  int
	Usage  string
	Traits Traits

	Kind  session.Kind
	parse func(*Call, *session.Op)
	Reply func(Encoder, *session.Result, *Progress)
}

type (
	parser  = func(*Call, *session.Op)
	replier = func(Encoder, *session.Result, *Progress)
)

// Traits mark the commands that do more than make one op of their first argument.
type Traits uint8

// The traits.
const (
	Keyless       Traits = 1 << iota // about the group of the voter that gets it
	AllKeys                          // every argument is a key
	KeysAndValues                    // or every other one
	OpPerKey                         // each key becomes an op
	Notifies                         // it asks for a notice, and its reply is in Result.N
	Selective                        // it is about a consumer that has a selection
)

// KeyStep is the distance from one key to the next, in a command with several.
func (cmd *Command) KeyStep() int {
	if cmd.Traits&KeysAndValues != 0 {
		return 2
	}
	return 1
}

// Commands returns, by name, every command that becomes ops on the session store.
func Commands() map[string]*Command {
	const expiries = "EX seconds | PX ms | EXAT unix-seconds | PXAT unix-ms"
	byName := map[string]*Command{}
	op := func(name string, arity int, usage string, kind session.Kind, parse parser, reply replier) *Command {
		byName[name] = &Command{Name: name, Arity: arity, Usage: usage, Kind: kind, parse: parse, Reply: reply}
		return byName[name]
	}

	// sessions.go
	op("SESSION.CREATE", -4, "key owner value [TTL ms] [label]... [ID id]",
		session.Create, parseCreate, replyWritten)
	op("SESSION.GET", 2, "key", session.Get, parseKey, replySession)
	op("SESSION.STAMP", 2, "key", session.ReadStamp, parseKey, replyInteger)
	op("SESSION.UPDATE", -4, "key fence value [IFOWNER owner] [IFVERSION v] [TTL ms] [label]... [ID id]",
		session.Update, parseUpdate, replyWritten)
	op("SESSION.HANDOVER", -4, "key fence new-owner [IFOWNER owner] [IFVERSION v] [VALUE value] [TTL ms] [label]... [ID id]",
		session.Handover, parseHandover, replyWritten)
	op("SESSION.TOUCH", -4, "key fence ttl_ms [IFOWNER owner] [ID id]", session.Touch, parseTouch, replyWritten)
	op("SESSION.DELETE", -3, "key fence [IFOWNER owner] [IFVERSION v] [ID id]", session.Delete, parseDelete, replyWritten)
	op("SESSION.DESCRIBE", -2, "key [ALIAS alias]", session.Get, parseDescribe, replyDescription)
	op("SESSION.LIST", -3, "anchor cursor [OWNER owner] [TAG name value]... [COUNT n]", session.Scan, parseList, replyList)

	// put.go and find.go
	const digestedID = "[ID id] [DIGEST digest]"
	op("SESSION.PUT", -3, "key value [IFVERSION v | IFABSENT | IFPRESENT] [TTL ms] [label]... "+digestedID, session.Put, parsePut, replyPut)
	op("SESSION.REMOVE", -2, "key [IFVERSION v] "+digestedID, session.Erase, parseErase, replyVersion)
	op("SESSION.PATCH", -3, "key fence [SPLICE offset length bytes]... [IFOWNER owner] [IFVERSION v] [TTL ms] [label]... "+digestedID,
		session.Patch, parsePatch, replyWritten)
	const search = "anchor cursor [PREFIX prefix] [OWNER owner] [WHERE filter]"
	op("SESSION.FIND", -3, search+" [COUNT n] [WITHVALUES]", session.Find, parseFind(defaultPage), replyFind)
	op("SESSION.COUNT", -3, search, session.Find, parseFind(0), replyCount)
	op("LOOKUP.RESERVE", 4, "value name key", session.Reserve, parseReserveLookup, replyReserved)
	op("LOOKUP.KEYS", -3, "value name [PREFIX prefix] [ONLY]", session.Lookup, parseLookup, replyLookup)

	// aliases.go
	op("ALIAS.RESERVE", 3, "alias key", session.Reserve, parseReserve, replyReserved)
	op("ALIAS.GET", 2, "alias", session.Resolve, parseKey, replyReservation)
	op("ALIAS.RELEASE", 3, "alias receipt", session.Release, parseRelease, replyInteger)
	op("ALIAS.SCAN", -3, "anchor cursor [COUNT n]", session.ScanReservations, parseAliasScan, replyReservations)
	op("SESSION.CARRIES", 3, "key alias", session.Get, parseCarries, replySucceeded)
	op("SESSION.REVOKE", 4, "key alias token", session.Revoke, parseRevoke, replyRevoked)

	// pools.go
	op("POOL.CREATE", -4, "pool first last [QUARANTINE ms] [ID id]", session.CreatePool, parseCreatePool, replyPoolCreated)
	op("POOL.TAKE", -3, "pool key [ID id]", session.TakeFromPool, parseTake, replyTaken)
	op("POOL.STRAYS", 5, "anchor pool first last", session.CountStrays, parseStrays, replyInteger)
	op("POOL.INFO", 2, "pool", session.ReadPool, parsePool, replyPoolInfo)

	// expired.go
	op("EXPIRED.SUBSCRIBE", -3, "anchor consumer [ID id]", session.Subscribe, parseSubscribe, replyFeedOK)
	op("EXPIRED.READ", -3, "anchor consumer [COUNT n]", session.Expired, parseFeedRead, replyFeed)
	op("EXPIRED.NOTIFY", 3, "anchor consumer", session.Subscription, parseConsumer, replyNotify).Traits = Notifies
	op("EXPIRED.ACK", 4, "anchor consumer cursor", session.Acknowledge, parseAcknowledge, replyFeedOK)
	op("EXPIRED.VERSION", 3, "anchor consumer", session.Subscription, parseConsumer, replyConsumerVersion)
	op("EXPIRED.UNSUBSCRIBE", -3, "anchor consumer [IFVERSION v]", session.Unsubscribe, parseUnsubscribe, replyUnsubscribed)

	// events.go, timers.go and owners.go
	addEventCommands(byName)
	op("SESSION.SCHEDULE", -3, "key fence [IFOWNER owner] [IFVERSION v] "+timerEdits+" [ID id]", session.Touch, parseSchedule, replyWritten)
	op("SESSION.TIMERS", 2, "key", session.ReadTimers, parseKey, replyTimers)
	op("OWNER.FENCE", -3, "anchor owner [PREFIX prefix] [TTL ms] [HEIR new-owner]... [BY sender] [CURSOR cursor] [ID id]", session.FenceOwner, parseFenceOwner, replyFenced)
	op("OWNER.UNFENCE", -3, "anchor owner [PREFIX prefix] [ID id]", session.UnfenceOwner, parseUnfenceOwner, replyInteger)
	op("OWNER.FENCES", -2, "anchor [AFTER owner]", session.ListFences, parseListFences, replyFences)

	// plain.go
	op("GET", 2, "key", session.Get, parseKey, replyValue)
	op("MGET", -2, "key...", session.Get, parseKeys, replyValues).Traits = AllKeys | OpPerKey
	op("EXISTS", -2, "key...", session.Get, parseKeys, replyFound).Traits = AllKeys | OpPerKey
	op("STRLEN", 2, "key", session.Get, parseKey, replyLength)
	op("TYPE", 2, "key", session.Get, parseKey, replyType)
	op("TTL", 2, "key", session.Get, parseKey, replyTTL(time.Second))
	op("PTTL", 2, "key", session.Get, parseKey, replyTTL(time.Millisecond))
	op("SET", -3, "key value [NX | XX] [GET] ["+expiries+" | KEEPTTL]", session.Set, parseSet, replySet)
	op("MSET", -3, "key value [key value]...", session.SetMany, parseMSet, replySet).Traits = KeysAndValues
	op("GETDEL", 2, "key", session.Remove, parseGetDel, replyValue)
	op("GETEX", -2, "key ["+expiries+" | PERSIST]", session.Expire, parseGetEx, replyValue)
	op("SETNX", 3, "key value", session.Set, parseSetNX, replySucceeded)
	op("SETEX", 4, "key seconds value", session.Set, parseSetEX(time.Second), replySet)
	op("PSETEX", 4, "key ms value", session.Set, parseSetEX(time.Millisecond), replySet)
	op("DEL", -2, "key...", session.Remove, parseKeys, replyInteger).Traits = AllKeys
	op("UNLINK", -2, "key...", session.Remove, parseKeys, replyInteger).Traits = AllKeys
	op("INCR", 2, "key", session.Increment, parseIncrement(+1), replyInteger)
	op("DECR", 2, "key", session.Increment, parseIncrement(-1), replyInteger)
	op("INCRBY", 3, "key n", session.Increment, parseIncrement(+1), replyInteger)
	op("DECRBY", 3, "key n", session.Increment, parseIncrement(-1), replyInteger)
	op("EXPIRE", -3, "key seconds [NX | XX] [GT | LT]", session.Expire, parseExpire(time.Second), replyInteger)
	op("PEXPIRE", -3, "key ms [NX | XX] [GT | LT]", session.Expire, parseExpire(time.Millisecond), replyInteger)
	op("PERSIST", 2, "key", session.Expire, parsePersist, replyInteger)
	op("SCAN", -2, "cursor [MATCH pattern] [COUNT n] [TYPE type]", session.Scan, parseScan, replyKeys).Traits = Keyless
	op("DBSIZE", 1, "", session.Count, func(*Call, *session.Op) {}, replyInteger).Traits = Keyless
	op("SESSION.SCAN", -3, "anchor cursor [MATCH pattern] [COUNT n] [TYPE type]", session.Scan, parseGroupScan, replyKeys)

	// collections.go
	addCollectionCommands(byName)

	// atomic.go
	op("SESSION.ATOMIC", -4, "anchor count word... [count word...]... [ID id]", session.Atomic, parseAtomic(byName), replyAtomic)

	// plain.go. Package frontend keeps the versions that it returns.
	op("WATCH", -2, "key...", session.Watch, parseKeys, replyWatched).Traits = AllKeys | OpPerKey

	return byName
}

// Takes reports whether so many words, with the name, suit the command's arity.
func (c *Command) Takes(words int) bool { return words == c.Arity || c.Arity <= 0 && words >= -c.Arity }
