package frontend

import (
	"strings"

	"example.com/muster/internal/serve/frontend/resp"
)

// A command is an entry in the table of all that a client may send. Most become
// ops, and are defined by package resp. A local one is answered without the voter.
type command struct {
	*resp.Command
	rules rules
	permission

	local func(*Conn, *resp.Call)
	// custom is for a command that needs both the connection's state and the voter.
	custom func(*Conn, *command, *resp.Call) outcome
}

// rules say when a command may run.
type rules uint8

const (
	beforeAuth  rules = 1 << iota // allowed without a password
	neverQueued                   // runs at once, even in a transaction
	stateless                     // local, and its reply depends only on its arguments
	wraps                         // its arguments are an ID and another command
)

func commandsByName() map[string]*command {
	byName := map[string]*command{}
	for name, cmd := range resp.Commands() {
		byName[name] = &command{Command: cmd}
	}
	local := func(name string, arity int, usage string, run func(*Conn, *resp.Call)) *command {
		byName[name] = &command{Command: &resp.Command{Name: name, Arity: arity, Usage: usage, Traits: resp.Keyless}, local: run}
		return byName[name]
	}

	// greeting.go and login.go
	local("HELLO", -1, "[2 | 3 [AUTH user password] [SETNAME name]]", (*Conn).hello).rules = beforeAuth
	local("AUTH", -2, "[user] password", (*Conn).auth).rules = beforeAuth
	local("ACL", -2, "WHOAMI", (*Conn).acl)
	local("QUIT", -1, "", (*Conn).quit).rules = beforeAuth | neverQueued
	local("PING", -1, "[message]", (*Conn).ping).rules = stateless
	local("ECHO", 2, "message", (*Conn).ping).rules = stateless
	local("SELECT", 2, "0", (*Conn).selectDatabase).rules = stateless
	local("CLIENT", -2, "ID | GETNAME | SETNAME name | SETINFO name value | UNORDERED | PRIORITY [class] | TERMS class ms | POSITIONS | IDWINDOW | DEADLINE [ms] | LOGTIME | LEVEL | SPLICE | SPLICED | GUESSES", (*Conn).client)

	// relay.go
	local("READONLY", 1, "", (*Conn).readOnly)
	local("READWRITE", 1, "", (*Conn).readWrite)

	// once.go
	local("ONCE", -3, "id [AFTER key earlier-id] command [argument]...", (*Conn).misuseOnce).rules = wraps

	// transaction.go and watch.go
	local("MULTI", 1, "", (*Conn).multi).rules = neverQueued
	local("DISCARD", 1, "", (*Conn).discard).rules = neverQueued
	local("UNWATCH", 1, "", (*Conn).unwatch)
	local("EXEC", -1, "", nil).rules = neverQueued
	byName["EXEC"].custom = (*Conn).exec
	byName["WATCH"].rules, byName["WATCH"].custom = neverQueued, (*Conn).watch

	// about.go, topology.go and leader.go
	local("INFO", -1, "[section]...", (*Conn).info)
	local("CONFIG", -3, "GET pattern...", (*Conn).config)
	local("COMMAND", -1, "[COUNT | INFO [name]...]", (*Conn).command)
	local("CLUSTER", -2, "SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key", (*Conn).cluster)
	local("SESSION.GROUPS", 1, "", (*Conn).groups)
	local("SESSION.LEADER", -2, "anchor [UNLESS address WAIT ms]", (*Conn).leader)
	local("ALIAS.CARRIED", 2, "group", (*Conn).carriedAliases)
	local("ALIAS.CHECK", 2, "page", (*Conn).checkAliases)
	local("POOL.CARRIED", 3, "group cursor", (*Conn).carriedPoolValues)

	// position.go and recoveries.go
	local("ALIAS.RECOVERED", 4, "alias group position", (*Conn).tellRecovered)
	local("SESSION.POSITION", -3, "position hash-slot [WITHPOSITION]", (*Conn).judgePosition)

	for _, cmd := range byName {
		cmd.permission = undecided
	}
	for _, row := range permissions {
		for name := range strings.FieldsSeq(row.commands) {
			byName[name].permission = row.permission
		}
	}
	return byName
}

// usualSpellings has each command under its name in capitals and in small letters.
// Clients send one or the other, so their words need not be converted.
func usualSpellings(byName map[string]*command) map[string]*command {
	spellings := map[string]*command{}
	for name, cmd := range byName {
		spellings[name], spellings[strings.ToLower(name)] = cmd, cmd
	}
	return spellings
}

// Usages returns, by name, the arguments that each command takes, as docs/reference/commands.md writes them.
func Usages() map[string]string {
	usages := map[string]string{}
	for name, cmd := range commandsByName() {
		usages[name] = cmd.Usage
	}
	return usages
}
