package proxy

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/muster/internal/config/redact"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A command is an entry in the table of all that a program may send.
type command struct {
	*resp.Command
	// local answers a command that names no key. The others are forwarded.
	local       func(c *conn, args [][]byte) []byte
	rules       rules
	countsTwice bool // resends.go

	received prometheus.Counter
	seconds  prometheus.Observer
}

// rules say when a local command may run.
type rules uint8

const (
	beforeAuth  rules = 1 << iota // without a password
	neverQueued                   // at once, even in a transaction
	listing                       // once all the commands before it have ended
	runsAlone                     // likewise, and it writes. It reaches the hash slot of its first argument, unless it has one of the next two
	everyHashSlot
	noHashSlot
	changesConsumer
)

// sessionCommands are those of Muster's own commands that are about one hash slot, and return no key.
const sessionCommands = "SESSION.CREATE SESSION.GET SESSION.UPDATE SESSION.HANDOVER SESSION.TOUCH SESSION.DELETE " +
	"SESSION.PUT SESSION.PATCH SESSION.REMOVE SESSION.SCHEDULE SESSION.TIMERS SESSION.ATOMIC LOOKUP.RESERVE POOL.CREATE POOL.TAKE POOL.INFO"

func commandsByName(m *metrics) map[string]*command {
	byName, voters := map[string]*command{}, resp.Commands()
	for name, cmd := range voters {
		if !strings.Contains(name, ".") && cmd.Traits&resp.Keyless == 0 {
			byName[name] = &command{Command: cmd}
		}
	}
	for name := range strings.FieldsSeq(sessionCommands) {
		byName[name] = &command{Command: voters[name]}
	}
	byName["SESSION.LOOKUP"] = &command{Command: &resp.Command{Name: "SESSION.LOOKUP", Arity: 2, Kind: session.Get}} // aliases.go
	delete(byName, "ONCE")                                                                                           // the proxy chooses the IDs
	local := func(name string, arity int, rules rules, run func(*conn, [][]byte) []byte) {
		byName[name] = &command{Command: &resp.Command{Name: name, Arity: arity}, local: run, rules: rules}
	}

	// greeting.go
	local("AUTH", -2, beforeAuth, (*conn).auth)
	local("HELLO", -1, beforeAuth, (*conn).hello)
	local("QUIT", -1, beforeAuth|neverQueued, (*conn).quit)
	local("PING", -1, 0, (*conn).ping)
	local("ECHO", 2, 0, (*conn).ping)
	local("SELECT", 2, 0, (*conn).selectDatabase)
	local("CLIENT", -2, 0, (*conn).client)
	local("INFO", -1, 0, (*conn).info)
	local("CONFIG", -3, 0, (*conn).config)
	local("CLUSTER", -1, 0, always(failure("ERR This instance has cluster support disabled"))) // Redis's words

	// listing.go
	local("KEYS", 2, listing, (*conn).keys)
	local("SCAN", -2, listing, (*conn).scan)
	local("DBSIZE", 1, listing, (*conn).dbsize)

	// find.go
	local("SESSION.FIND", -3, listing, (*conn).find)
	local("SESSION.COUNT", -3, listing, (*conn).count)
	local("SESSION.DESCRIBE", 2, listing, (*conn).describe)
	local("LOOKUP.KEYS", -3, listing, (*conn).lookupKeys)

	// owners.go
	write := func(name string, arity int, reach rules, parse fleetWrite) {
		local(name, arity, runsAlone|reach, nil)
		byName[name].local = parse.alone(byName[name])
	}
	local("SESSION.LIST", -3, listing, (*conn).listSessions)
	local("OWNER.FENCES", -2, listing, (*conn).ownerFences)
	write("OWNER.FENCE", -3, everyHashSlot, (*conn).fenceOwner)
	write("OWNER.UNFENCE", -3, everyHashSlot, (*conn).unfenceOwner)
	write("SESSION.TAKEOVER", -3, everyHashSlot, (*conn).takeOver)

	// pools.go
	write("POOL.READY", 3, 0, (*conn).takeReady)

	// consumers.go
	events, expiries := family{}, family{expiries: true}
	write("EVENTS.SUBSCRIBE", -3, everyHashSlot|changesConsumer, events.subscribe)
	write("EXPIRED.SUBSCRIBE", 3, everyHashSlot|changesConsumer, expiries.subscribe)
	for name, f := range map[string]family{"EVENTS": events, "EXPIRED": expiries} {
		local(name+".READ", -3, listing, f.read)
		write(name+".ACK", 4, noHashSlot, f.acknowledge) // if it is overtaken, its page comes again, as after any hang-up
		write(name+".UNSUBSCRIBE", 3, everyHashSlot|changesConsumer, f.unsubscribe)
	}

	// transaction.go
	local("MULTI", 1, neverQueued, (*conn).multi)
	local("EXEC", 1, neverQueued, (*conn).exec)
	local("DISCARD", 1, neverQueued, (*conn).discard)
	local("WATCH", -2, neverQueued, (*conn).watch)
	local("UNWATCH", 1, 0, (*conn).unwatch)

	for name, cmd := range byName {
		cmd.countsTwice = cmd.local == nil && cmd.Kind.Writes() && !slices.Contains(idempotent, name)
		cmd.received, cmd.seconds = m.commands.WithLabelValues(name), m.seconds.WithLabelValues(cmd.kind())
	}
	return byName
}

func always(reply []byte) func(*conn, [][]byte) []byte {
	return func(*conn, [][]byte) []byte { return reply }
}

func (cmd *command) writes() bool { return cmd.Name == "EXEC" || cmd.alwaysWrites() }

// alwaysWrites leaves out EXEC, whose commands may all be reads.
func (cmd *command) alwaysWrites() bool {
	return cmd.local == nil && cmd.Kind.Writes() || cmd.rules&runsAlone != 0
}

func (cmd *command) isSession() bool { return strings.HasPrefix(cmd.Name, "SESSION.") }

// hasID reports whether a forwarded write has an ID of its program's. The answer for one that a voter would refuse means nothing.
func (cmd *command) hasID(words [][]byte) bool {
	isID := func(word []byte) bool { return is(word, "ID") }
	if !cmd.isSession() && !strings.HasPrefix(cmd.Name, "POOL.") || !slices.ContainsFunc(words[2:], isID) {
		return false
	}
	options := words[max(cmd.Arity, -cmd.Arity):]
	if cmd.Name == "SESSION.ATOMIC" {
		_, options = partsOf(words)
	}
	for len(options) > 0 && !isID(options[0]) {
		options = options[min(1+optionWords[string(bytes.ToUpper(options[0]))], len(options)):]
	}
	return len(options) > 0
}

func (cmd *command) kind() string {
	if cmd.writes() {
		return "write"
	}
	return "read"
}

// isKey reports whether the word at a position in a forwarded command is a key. The name is at 0.
func (cmd *command) isKey(position int) bool {
	if cmd.Name == "LOOKUP.RESERVE" {
		return position == 3
	}
	if cmd.Traits&(resp.AllKeys|resp.KeysAndValues) == 0 {
		return position == 1
	}
	return position > 0 && (position-1)%cmd.KeyStep() == 0
}

// isPlain reports whether a forwarded command has one key, and takes one call.
func (cmd *command) isPlain(words [][]byte) bool {
	switch {
	case cmd.Traits&(resp.AllKeys|resp.KeysAndValues) != 0:
		return len(words) == 1+cmd.KeyStep()
	case cmd.Name == "SESSION.LOOKUP", cmd.Name == "LOOKUP.RESERVE", cmd.Name == "POOL.CREATE":
		return false
	}
	return !cmd.isSession() || !slices.ContainsFunc(words[2:], isReserve)
}

// takesPrefix reports whether the word at a position gets its database's prefix. POOL.TAKE names a key that it does not touch,
// and SESSION.LOOKUP is routed by an alias.
func (cmd *command) takesPrefix(position int) bool {
	return cmd.isKey(position) && cmd.Name != "SESSION.LOOKUP" || position == 2 && cmd.Name == "POOL.TAKE"
}

// longestName is more than any command's.
const longestName = 24

func (s *Server) lookUp(name []byte) *command {
	if cmd := s.commands[string(name)]; cmd != nil || len(name) > longestName {
		return cmd
	}
	return s.commands[string(bytes.ToUpper(name))]
}

// dispatch handles one command. It keeps none of the words.
func (c *conn) dispatch(words [][]byte) {
	cmd := c.server.lookUp(words[0])
	if cmd != nil {
		cmd.received.Inc()
		c.noteIfWrite(cmd)
	}
	c.awaitShare()
	if cmd == nil && resp.IsWatch(words) { // under ONCE
		c.wantedWatch = true
	}
	_, hasDatabase := c.server.cfg.Databases[c.database]
	switch {
	case !c.authenticated.Load() && (cmd == nil || cmd.rules&beforeAuth == 0):
		c.audit(audit.LoginFailed, "no credential")
		c.refuse(needPassword)
	case cmd == nil:
		c.server.metrics.unknown.Inc()
		c.server.warn("refused a command that the proxy does not have", "command", nameForLog(words[0]))
		c.refuse("ERR unknown command " + string(resp.Quote(words[0])) + ": see docs/start/proxy.md")
	case !cmd.Takes(len(words)):
		c.refuse("ERR wrong number of arguments for '" + strings.ToLower(cmd.Name) + "' command")
	case !hasDatabase && (cmd.local == nil || cmd.rules&(listing|runsAlone) != 0):
		c.refuse(noSuchDatabase)
	case c.transaction != nil && (cmd.Name == "LOOKUP.RESERVE" || cmd.Name == "SESSION.LOOKUP"):
		c.refuse("ERR " + cmd.Name + " goes to another group than its key: send it before MULTI")
	case c.transaction != nil && cmd.rules&neverQueued == 0:
		c.enqueue(cmd, words)
	case cmd.local == nil:
		begun := c.beginAlone(cmd, words)
		if !begun {
			c.forward(cmd, words)
		}
	case cmd.rules&runsAlone != 0:
		c.reply(cmd.local(c, words[1:]))
	case cmd.rules&listing != 0:
		c.list(cmd, words[1:])
	default:
		if reply := cmd.local(c, words[1:]); reply != nil { // or it has started a request, which will reply
			c.reply(reply)
		}
	}
}

var commandName = regexp.MustCompile(`^[A-Za-z.]{1,32}$`)

// nameForLog leaves out a first word that is no name, and so may be a key or a part of a value.
func nameForLog(word []byte) string {
	if commandName.Match(word) {
		return string(word)
	}
	return redact.Mark
}
