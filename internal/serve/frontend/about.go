package frontend

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// The commands by which clients and tools learn what they are talking to.

// role returns "master" or, in the word that the reply at hand uses, the
// opposite. Like all of the routing map, it is a hint.
func (s *Service) role(otherwise string) string {
	if s.cfg.Routes().Route(s.cfg.Group).Leader == s.cfg.Slot {
		return "master"
	}
	return otherwise
}

// info replies with the sections that are named, or with all of them. As in
// Redis, a name that is no section adds nothing.
func (c *Conn) info(call *resp.Call) {
	s := c.service
	wanted := func(section string) bool {
		return !call.More() || slices.ContainsFunc(call.Args, func(word []byte) bool {
			name := string(call.Upper(word))
			return strings.EqualFold(name, section) || name == "ALL" || name == "DEFAULT" || name == "EVERYTHING"
		})
	}
	var sections []string
	section := func(name string, fields ...string) {
		if wanted(name) {
			sections = append(sections, lines("# "+name)+lines(fields...))
		}
	}
	section("Server", "redis_version:"+redisVersion, "server_name:muster", "redis_mode:cluster",
		fmt.Sprint("muster_group:", s.cfg.Group))
	if s.cfg.Fleet != "" {
		section("Fleet", "muster_fleet:"+s.cfg.Fleet)
	}
	if c.user.May(users.Observe) || c.user.May(users.Read) && !c.user.Limited() { // these count what others do
		section("Clients", fmt.Sprint("connected_clients:", s.Len()))
		section("Memory", fmt.Sprint("used_memory:", s.cfg.Backend.StoreBytes()), fmt.Sprint("maxmemory:", s.maxBytes()))
	}
	section("Persistence", "loading:0")
	section("Replication", "role:"+s.role("slave"))
	section("Cluster", "cluster_enabled:1")
	c.reply().Verbatim(strings.Join(sections, "\r\n"))
}

func lines(each ...string) string { return strings.Join(each, "\r\n") + "\r\n" }

// settings returns those that tools ask for, with the values nearest the truth.
func (s *Service) settings() [][2]string {
	return [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", "1"},
		{"maxmemory", fmt.Sprint(s.maxBytes())}, {"maxmemory-policy", "noeviction"}, {"save", ""},
	}
}

func (c *Conn) config(call *resp.Call) {
	if !call.Option("GET") {
		call.Misuse("settings are changed in fleet.toml")
		return
	}
	if len(call.Args) > maxPatterns {
		call.Misuse("too many patterns")
	}
	var patterns [][]byte
	for call.More() {
		patterns = append(patterns, bytes.ToLower(call.Bytes("a pattern", 0, resp.MaxPattern)))
	}
	if call.Failure != "" {
		return
	}
	var known []string
	for _, setting := range c.service.settings() {
		if slices.ContainsFunc(patterns, func(pattern []byte) bool { return session.Glob(pattern, []byte(setting[0])) }) {
			known = append(known, setting[:]...)
		}
	}
	e := c.reply()
	e.Pairs(len(known) / 2)
	e.Text(known...)
}

// command tells clients where each command's keys are. redis-py sends no
// command that is missing here.
func (c *Conn) command(call *resp.Call) {
	commands := c.service.commands
	switch {
	case call.Option("COUNT"):
		if call.Ended() {
			c.reply().Integer(int64(len(commands)))
		}
	case call.More() && !call.Option("INFO"):
		call.Misuse("unknown subcommand " + resp.Quote(call.Word()))
	case call.More():
		e := c.reply()
		e.Array(len(call.Args))
		for _, name := range call.Args {
			appendCommand(e, commands[string(call.Upper(name))])
		}
	default:
		e := c.reply()
		e.Array(len(commands))
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			appendCommand(e, commands[name])
		}
	}
}

func appendCommand(e resp.Encoder, cmd *command) {
	if cmd == nil {
		e.Null()
		return
	}
	flag := "readonly"
	if cmd.local != nil && cmd.rules&wraps == 0 {
		flag = "fast"
	} else if cmd.Kind.Writes() || cmd.rules&wraps != 0 {
		flag = "write"
	}
	firstKey, lastKey, step := 1, 1, 1
	if cmd.rules&wraps != 0 {
		firstKey, lastKey = 3, 3 // any other keys are in the same hash slot
	} else if cmd.Traits&resp.Keyless != 0 {
		firstKey, lastKey, step = 0, 0, 0
	} else if cmd.Traits&(resp.AllKeys|resp.KeysAndValues) != 0 {
		lastKey, step = -1, cmd.KeyStep()
	}

	e.Array(10)
	e.Text(strings.ToLower(cmd.Name))
	e.Integer(int64(cmd.Arity))
	e.Set(1)
	e.Simple(flag)
	for _, position := range [...]int{firstKey, lastKey, step} {
		e.Integer(int64(position))
	}
	for range 4 { // categories, tips, key specifications and subcommands
		e.Set(0)
	}
}

// carriedAliases answers ALIAS.CARRIED from what this voter has applied. It is a hint, so it takes no round.
func (c *Conn) carriedAliases(call *resp.Call) {
	cfg, n := &c.service.cfg, 0
	for _, r := range cfg.Routes().Keyspace.RangesOf(int(call.Integer("a group", 0, math.MaxUint16))) {
		n += cfg.Backend.Sessions().CarriedAliases(r)
	}
	if call.Ended() {
		c.reply().Integer(int64(n))
	}
}
