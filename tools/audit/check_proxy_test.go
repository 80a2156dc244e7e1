package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// honestCell has a pipeline that was answered, one that was cut short, and the reading back.
func honestCell() *cell {
	at := func(from, to time.Duration, pipeline uint32, command string, reply any) step {
		commands := [][]string{strings.Fields(command)}
		return step{
			span: during(from, to), pipeline: pipeline,
			commands: commands, replies: []any{reply}, unanswered: reply == lost,
		}
	}
	return &cell{steps: []step{
		0: at(0, 10, 1, "SET s 1", "OK"),
		1: at(0, 10, 1, "SET s 2", "OK"),
		2: at(20, 30, 2, "INCRBY n 3", int64(3)),
		3: at(20, 30, 2, "RPUSH l 4", lost),
		4: at(20, 30, 2, "RPUSH l 5", lost),
		5: at(20, 30, 2, "INCRBY n 6", lost),
		6: at(40, 50, 3, "GET n", "3"),
		7: {span: during(60, 70), commands: reads(""), last: true,
			replies: []any{"2", "3", []any{nil, nil, nil}, []any{"4", "5"}}},
	}}
}

func TestTheProxysCheckerCatchesEachKindOfLie(t *testing.T) {
	if verdict := honestCell().check(); verdict != porcupine.Ok {
		t.Fatalf("the honest record is %s", verdict)
	}
	for name, falsify := range map[string]func(*cell){
		"answered writes out of order":   func(c *cell) { c.steps[7].replies[0] = "1" },
		"unanswered writes out of order": func(c *cell) { c.steps[7].replies[3] = []any{"5", "4"} },
		"an answered write doubled":      func(c *cell) { c.steps[2].replies[0] = int64(6) },
		"an unanswered write doubled":    func(c *cell) { c.steps[7].replies[1] = "15" },
		"a lost write":                   func(c *cell) { c.steps[7].replies[1] = nil },
		"a stale read":                   func(c *cell) { c.steps[6].replies[0] = nil },
		"an untrue error":                func(c *cell) { c.steps = slices.Delete(c.steps, 3, 4) },
		"half a transaction": func(c *cell) {
			c.steps[3].commands = append(c.steps[3].commands, []string{"HSET", "h", "f0", "7"})
		},
	} {
		c := honestCell()
		falsify(c)
		if verdict := c.check(); verdict != porcupine.Illegal {
			t.Errorf("a record with %s is %s", name, verdict)
		}
	}
}
