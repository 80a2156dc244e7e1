package resp

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The commands by which clients and tools learn what they are talking to.

// role returns "master" or, in the word that the reply at hand uses, the
// opposite. Like all of the routing map, it is a hint.
func (s *Service) role(otherwise string) string {
	if s.cfg.Routes().Routes[s.cfg.Group].LeaderAddr() == s.cfg.Addr {
		return "master"
	}
	return otherwise
}

func (c *Conn) info(*call) {
	s := c.service
	c.reply().text(lines(
		"# Server", "redis_version:"+redisVersion, "server_name:muster", "redis_mode:cluster",
		fmt.Sprint("muster_group:", s.cfg.Group), "",
		"# Clients", fmt.Sprint("connected_clients:", len(s.conns)), "",
		"# Memory", fmt.Sprint("used_memory:", s.cfg.Backend.StoreBytes()), fmt.Sprint("maxmemory:", s.cfg.MaxBytes), "",
		"# Persistence", "loading:0", "",
		"# Replication", "role:"+s.role("slave"), "",
		"# Cluster", "cluster_enabled:1",
	))
}

func lines(each ...string) string { return strings.Join(each, "\r\n") + "\r\n" }

// settings are those that tools ask for, with the values nearest the truth.
var settings = map[string]string{"save": "", "appendonly": "yes", "appendfsync": "always", "databases": "1"}

func (c *Conn) config(call *call) {
	if !call.option("GET") {
		call.misuse("settings are changed in fleet.toml")
		return
	}
	var known []string
	for _, word := range call.rest {
		name := string(bytes.ToLower(word))
		if value, ok := settings[name]; ok {
			known = append(known, name, value)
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
		c.reply().integer(int64(len(commands)))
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
	} else if cmd.traits&allKeys != 0 {
		lastKey = -1
	}

	e.array(10)
	e.text(strings.ToLower(cmd.name))
	e.integer(int64(cmd.arity))
	e.array(1)
	e.simple(flag)
	for _, position := range [...]int{firstKey, lastKey, step} {
		e.integer(int64(position))
	}
	for range 4 { // categories, tips, key specifications and subcommands
		e.array(0)
	}
}
