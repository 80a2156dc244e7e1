package main

import (
	"fmt"
	"log"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

// A cell is a string, a counter, a hash and a list that share a hash slot, and all that programs did to them.
// One Redis server must be able to give the same replies, with each pipeline's steps in their order.
type cell struct {
	tag   string
	steps []step
	// These count its steps.
	dealt, unanswered int
}

// A step is commands that take effect together. A pipeline's steps are recorded in the order sent.
type step struct {
	span
	pipeline uint32
	commands [][]string
	replies  []any
	// unanswered steps take effect at most once, at any later time.
	unanswered bool
	// last marks the reading back.
	last bool
}

func (s step) String() string {
	if s.unanswered {
		return fmt.Sprintf("%v pipeline %d %v: no reply", s.span, s.pipeline, s.commands)
	}
	return fmt.Sprintf("%v pipeline %d %v: %v", s.span, s.pipeline, s.commands, s.replies)
}

// anything is a cell's share of a count that does not show which keys were deleted.
const anything = refusal("anything")

// contents are what a cell holds. No value is empty, or has a space.
type contents struct {
	text, counter string
	fields        [3]string
	list          string // with a space after each element
}

func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

func oneIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

// apply is Redis, for the commands that programs send.
func (c *contents) apply(words []string) (reply any) {
	value, list := words[len(words)-1], strings.Fields(c.list)
	target := map[byte]*string{'s': &c.text, 'n': &c.counter}[words[1][len(words[1])-1]]
	if words[0][0] == 'H' {
		target = &c.fields[words[2][1]-'0']
	}
	switch words[0] {
	case "GET":
		return orNull(*target)
	case "SET":
		*target, reply = value, "OK"
	case "SETNX":
		reply = oneIf(*target == "")
		if *target == "" {
			*target = value
		}
	case "HSET":
		*target, reply = value, oneIf(*target == "")
	case "DEL", "HDEL":
		*target, reply = "", oneIf(*target != "")
	case "GETDEL":
		*target, reply = "", orNull(*target)
	case "INCRBY", "HINCRBY":
		reply = atoi(*target) + atoi(value)
		*target = fmt.Sprint(reply)
	case "HMGET":
		return []any{orNull(c.fields[0]), orNull(c.fields[1]), orNull(c.fields[2])}
	case "RPUSH":
		c.list, reply = c.list+value+" ", int64(len(list)+1)
	case "LTRIM":
		_, c.list, _ = strings.Cut(c.list, " ")
		return "OK"
	case "LPOP":
		first, rest, _ := strings.Cut(c.list, " ")
		c.list, reply = rest, orNull(first)
	case "RPOP":
		if len(list) > 0 {
			reply = list[len(list)-1]
			c.list = strings.TrimSuffix(c.list, list[len(list)-1]+" ")
		}
	case "LRANGE":
		elements := []any{}
		for _, element := range list {
			elements = append(elements, element)
		}
		return elements
	}
	return reply
}

// A cellState is the contents, and how far each pipeline that is under way has come.
type cellState struct {
	contents
	reached map[uint32]int
	ended   bool
}

// A placedStep knows its place among its pipeline's steps on the cell, which count from 1.
type placedStep struct {
	step
	place, lastAnswered, of int
}

// next reports whether a step could take effect now, and what would follow.
func (s cellState) next(p placedStep) (bool, cellState) {
	reached := s.reached[p.pipeline]
	switch {
	case s.ended: // where the unanswered steps go that never took effect
		return p.unanswered, s
	case reached < p.lastAnswered || reached >= p.place:
		return false, s
	}
	before := s.contents
	for i, words := range p.commands {
		reply := s.apply(words)
		if !p.unanswered && (i >= len(p.replies) || p.replies[i] != anything && !reflect.DeepEqual(reply, p.replies[i])) {
			return false, s
		}
	}
	if p.unanswered && s.contents == before {
		return false, s // it may as well never take effect, which spares the search
	}
	s.reached, s.ended = maps.Clone(s.reached), p.last
	s.reached[p.pipeline] = p.place
	if p.place == p.of && !p.unanswered {
		delete(s.reached, p.pipeline)
	}
	return true, s
}

var cellModel = porcupine.Model{
	Init: func() any { return cellState{reached: map[uint32]int{}} },
	Step: func(state, input, _ any) (bool, any) { return state.(cellState).next(input.(placedStep)) },
	Equal: func(x, y any) bool {
		a, b := x.(cellState), y.(cellState)
		return a.contents == b.contents && a.ended == b.ended && maps.Equal(a.reached, b.reached)
	},
}

func (c *cell) check() porcupine.CheckResult {
	total, places, lastAnswered := map[uint32]int{}, map[uint32]int{}, map[uint32]int{}
	for _, s := range c.steps {
		total[s.pipeline]++
	}
	var operations []porcupine.Operation
	for _, s := range c.steps {
		places[s.pipeline]++
		input := placedStep{s, places[s.pipeline], lastAnswered[s.pipeline], total[s.pipeline]}
		if s.unanswered {
			s.to = forever
		} else {
			lastAnswered[s.pipeline] = input.place
		}
		operations = append(operations, porcupine.Operation{Input: input, Call: int64(s.from), Return: int64(s.to)})
	}
	return porcupine.CheckOperationsTimeout(cellModel, operations, time.Minute)
}

func (p *proxy) checkCells() {
	log.Printf("checking %d cells", len(p.cells))
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range p.cells {
		all.Go(func() error {
			verdict, record := c.check(), ""
			if verdict != porcupine.Ok {
				for _, s := range slices.SortedStableFunc(slices.Values(c.steps), byStart) {
					record += "\n  " + s.String()
				}
			}
			p.judge(proxyOnce, verdict == porcupine.Ok, "the search for an order says %s:%s", verdict, record)
			return nil
		})
	}
	_ = all.Wait()
}

func byStart(a, b step) int { return int(a.from - b.from) }
