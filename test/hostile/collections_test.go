//go:build full

package hostile

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

// A command on a hash or a list would only get WRONGTYPE from the other targets, so it has its own.
// They leave a little room, so that a small write is made and not refused.
var (
	hashTargets = []target{
		{"a hash of 90,000 fields", func(c *client) (string, string) {
			return c.fill("HSET", 180, func(n int) (pairs []string) {
				for i := range 500 {
					pairs = append(pairs, string([]byte{byte(n), byte(i), byte(i >> 8)}), "")
				}
				return pairs
			})
		}},
		{"a hash of long fields", func(c *client) (string, string) {
			return c.fill("HSET", 1000, func(n int) []string { return []string{numbered(n, session.MaxKey), ""} })
		}},
		{"a hash with one large value", func(c *client) (string, string) {
			return c.fill("HSET", 1, func(int) []string { return []string{"1", megabyte[40<<10:]} })
		}},
	}
	listTargets = []target{
		{"a list of 250,000 elements", func(c *client) (string, string) {
			return c.fill("RPUSH", 250, func(int) []string { return make([]string, 1000) })
		}},
		{"a list that grows from nothing", func(c *client) (string, string) { return c.fill("RPUSH", 0, nil) }},
	}
)

// targetsOf returns the targets at which a command is aimed.
func targetsOf(command string) []target {
	switch usage := usages[command]; {
	case !strings.HasPrefix(usage, "key"):
	case command[0] == 'H':
		return hashTargets
	case command[0] == 'L' || command[0] == 'R':
		return listTargets
	}
	return targets
}

// fill makes a hash or a list afresh, by a pipeline of so many commands.
func (c *client) fill(command string, times int, words func(n int) []string) (key, fence string) {
	c.must("DEL", command)
	var pipeline []byte
	for n := range times {
		pipeline = frame(pipeline, append([]string{command, command}, words(n)...)...)
	}
	c.mustAll(pipeline, times)
	return command, "1"
}

// once returns ONCE before any other command.
func (a *arguments) once() []string {
	return append([]string{"ONCE", datedSerial}, a.command(pick(a.random, commands...))...)
}

func TestTheCostliestCommandsOnHashesAndListsAreHarmless(t *testing.T) {
	g := newGroup(t)
	trims := slices.Repeat([][]string{{"LTRIM", "RPUSH", "0", "-1"}}, 5)
	for _, a := range []*attack{
		{target: listTargets[0], commands: [][]string{{"LRANGE", "RPUSH", "0", "-1"}}},
		{target: listTargets[0], commands: [][]string{{"LPUSH", "RPUSH", ""}, {"RPOP", "RPUSH"}}},
		{target: listTargets[0], commands: slices.Concat([][]string{{"MULTI"}}, trims, [][]string{{"EXEC"}})},
		{target: hashTargets[0], commands: [][]string{{"HINCRBY", "HSET", "count", "1"}}},
		{target: hashTargets[1], commands: [][]string{{"HSCAN", "HSET", "0", "MATCH", "*" + megabyte[:126] + "x"}}},
		{target: hashTargets[2], commands: [][]string{strings.Fields("HMGET HSET" + strings.Repeat(" 1", 16))}},
	} {
		g.expectHarmless(func(c *client) *attack {
			a.target.prepare(c)
			return a
		})
	}
}
