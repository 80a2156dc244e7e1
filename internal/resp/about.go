package resp

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/muster/internal/session"
)

// The commands by which clients and tools learn what they are talking to.

// role returns "master" or, in the word that the reply at hand uses, the
// opposite. Like all of the routing map, it is a hint.
func (s *Service) role(otherwise string) string {
	if s.cfg.Routes().Routes[s.cfg.Group].Leader == s.cfg.Slot {
		return "master"
	}
	return otherwise
}

// info replies with the sections that are named, or with all of them. As in
// Redis, a name that is no section adds nothing.
func (c *Conn) info(call *call) {
	s := c.service
	wanted := func(section string) bool {
		return !call.more() || slices.ContainsFunc(call.rest, func(word []byte) bool {
			name := string(call.upper(word))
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
	section("Clients", fmt.Sprint("connected_clients:", len(s.conns)))
	section("Memory", fmt.Sprint("used_memory:", s.cfg.Backend.StoreBytes()), fmt.Sprint("maxmemory:", s.cfg.MaxBytes))
	section("Persistence", "loading:0")
	section("Replication", "role:"+s.role("slave"))
	section("Cluster", "cluster_enabled:1")
	c.reply().verbatim(strings.Join(sections, "\r\n"))
}

func lines(each ...string) string { return strings.Join(each, "\r\n") + "\r\n" }

// settings returns those that tools ask for, with the values nearest the truth.
func (s *Service) settings() [][2]string {
	return [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"databases", "1"},
		{"maxmemory", fmt.Sprint(s.cfg.MaxBytes)}, {"maxmemory-policy", "noeviction"}, {"save", ""},
	}
}

func (c *Conn) config(call *call) {
	if !call.option("GET") {
		call.misuse("settings are changed in fleet.toml")
		return
	}
	if len(call.rest) > maxPatterns {
		call.misuse("too many patterns")
	}
	var patterns [][]byte
	for call.more() {
		patterns = append(patterns, bytes.ToLower(call.bytes("a pattern", 0, maxPattern)))
	}
	if call.failure != "" {
		return
	}
	var known []string
	for _, setting := range c.service.settings() {
		if slices.ContainsFunc(patterns, func(pattern []byte) bool { return session.Glob(pattern, []byte(setting[0])) }) {
			known = append(known, setting[:]...)
		}
	}
	e := c.reply()
	e.pairs(len(known) / 2)
	e.text(known...)
}

// command tells clients where each command's keys are. redis-py sends no
// command that is missing here.
func (c *Conn) command(call *call) {
	commands := c.service.commands
	switch {
	case call.option("COUNT"):
		if call.ended() {
			c.reply().integer(int64(len(commands)))
		}
	case call.more() && !call.option("INFO"):
		call.misuse("unknown subcommand " + quote(call.word()))
	case call.more():
		e := c.reply()
		e.array(len(call.rest))
		for _, name := range call.rest {
			e.command(commands[string(call.upper(name))])
		}
	default:
		e := c.reply()
		e.array(len(commands))
		for _, name := range slices.Sorted(maps.Keys(commands)) {
			e.command(commands[name])
		}
	}
}

func (e encoder) command(cmd *command) {
	if cmd == nil {
		e.null()
		return
	}
	flag := "readonly"
	if cmd.local != nil {
		flag = "fast"
	} else if cmd.kind.Writes() {
		flag = "write"
	}
	firstKey, lastKey, step := 1, 1, 1
	if cmd.traits&keyless != 0 {
		firstKey, lastKey, step = 0, 0, 0
	} else if cmd.traits&(allKeys|keysAndValues) != 0 {
		lastKey, step = -1, cmd.keyStep()
	}

	e.array(10)
	e.text(strings.ToLower(cmd.name))
	e.integer(int64(cmd.arity))
	e.set(1)
	e.simple(flag)
	for _, position := range [...]int{firstKey, lastKey, step} {
		e.integer(int64(position))
	}
	for range 4 { // categories, tips, key specifications and subcommands
		e.set(0)
	}
}
