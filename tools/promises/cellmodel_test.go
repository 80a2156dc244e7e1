package main

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// honestCell has a pipeline that was answered, one that was cut short, and the reading back.
func honestCell() []Op {
	const key = "a:{t-1}cell1"
	step := func(from float64, pipe, place int, command string, reply any) Op {
		var commands [][]string
		for words := range strings.SplitSeq(strings.ReplaceAll(command, "$", key), ";") {
			commands = append(commands, strings.Fields(words))
		}
		o := cellOp(key, commands...)
		o.absorb(reply)
		o.Via, o.Pipe, o.Place, o.Attempts = "proxy", pipe, place, 1
		return at(from, from+10, o)
	}
	return []Op{
		0: step(0, 1, 1, "SET $a 1", "OK"),
		1: step(0, 1, 2, "SET $a 2", "OK"),
		2: step(20, 2, 1, "INCRBY $a 3", int64(5)),
		3: step(20, 2, 2, "RPUSH $b 4", unheard),
		4: step(20, 2, 3, "RPUSH $b 5", unheard),
		5: step(20, 2, 4, "INCRBY $a 6", unheard),
		6: step(40, 3, 1, "GET $a", "5"),
		7: step(60, 4, 1, "GET $a;LRANGE $b 0 -1", []any{"5", []any{"4", "5"}}),
	}
}

func TestTheJudgeCatchesEachLieOfTheProxy(t *testing.T) {
	expectVerdict(t, "an honest record", &Record{Ops: honestCell()}, 0)
	for name, lie := range map[string]func(ops []Op, last []any){
		"answered writes out of order":   func(ops []Op, last []any) { ops[2].Reply.any, ops[6].Reply.any, last[0] = int64(4), "4", "4" },
		"unanswered writes out of order": func(_ []Op, last []any) { last[1] = []any{"5", "4"} },
		"an answered write doubled":      func(ops []Op, _ []any) { ops[2].Reply.any = int64(8) },
		"an unanswered write doubled":    func(_ []Op, last []any) { last[0] = "17" },
		"a lost write":                   func(_ []Op, last []any) { last[0] = nil },
		"a stale read":                   func(ops []Op, _ []any) { ops[6].Reply.any = "2" },
		"an untrue error":                func(ops []Op, _ []any) { ops[3].Outcome = "refused" },
		"half a transaction": func(ops []Op, _ []any) {
			ops[3].Commands = append(ops[3].Commands, []string{"DEL", ops[3].Key + "a"})
		},
	} {
		ops := honestCell()
		lie(ops, items(ops[7].Reply.any))
		expectVerdict(t, name, &Record{Ops: ops}, 83)
	}
}

func TestAReplyKeepsItsShapeInTheFile(t *testing.T) {
	want := Op{Reply: Reply{[]any{nil, int64(1<<62 + 1), "ERR", failure("ERR"), []any{}}}}
	content, err := json.Marshal(want)
	var got Op
	if err != nil || json.Unmarshal(content, &got) != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s was read as %#v: %v", content, got.Reply, err)
	}
}

func TestARepeatGetsItsFirstReplyOrIsTooLate(t *testing.T) {
	for _, c := range []struct {
		age   float64
		again any
		want  int
	}{{1, int64(5), 0}, {1, int64(8), 40}, {1, failure("TOOLATE"), 40}, {window, failure("TOOLATE"), 0}, {window, int64(8), 115}} {
		expectVerdict(t, fmt.Sprint(c), &Record{Repeats: []Repeat{{honestCell()[2], c.age, Reply{c.again}}}}, c.want)
	}
}

func TestAPipelineWithNoIDsLeavesNoGap(t *testing.T) {
	push := func(place int, value string) Op {
		return at(0, 10, Op{Model: "log", Verb: "push", Via: "once", Value: value, Outcome: "unknown", Pipe: 1, Place: place, Attempts: 1})
	}
	for last, want := range map[string]int{"1": 0, "2": 47} {
		expectVerdict(t, last, &Record{Ops: []Op{push(1, "1"), push(2, "2"), at(20, 30, Op{Model: "log", Verb: "list", Via: "final", GotList: []string{last}, GotN: 1})}}, want)
	}
}
