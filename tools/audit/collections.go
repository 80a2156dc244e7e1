package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"
)

// An editor is the only writer of one hash and one list, so it knows every reply beforehand.
// Each of its writes would show if it were applied twice, and is sent with ONCE.
type editor struct {
	*link
	hash, list string
	edited
	// doubted is what the last write would leave, if the fleet was abandoned before that was answered.
	doubted *edited
	// earlier is a finished write, which goes again some seconds later.
	earlier     []string
	earlierGot  reply
	earlierSent time.Duration
}

type edited struct {
	count    int64
	elements []string
}

func (c *edited) shownBy(count, list reply) bool {
	return c != nil && count.text() == fmt.Sprint(c.count) &&
		slices.EqualFunc(list.items(), c.elements, func(r reply, s string) bool { return r.text() == s })
}

func (g *group) editCollections(ctx context.Context) {
	name := fmt.Sprint(g.hashTag(), serials.Add(1))
	e := &editor{link: g.newLink(), hash: name + "hash", list: name + "list"}
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		e.write()
		e.repeatEarlier()
		e.read()
	}
}

func (e *editor) write() {
	serial := fmt.Sprint(serials.Add(1))
	count, elements := e.count, e.elements
	var words []string
	var want any
	switch n := rand.N(3); {
	case n == 0:
		count++
		words, want = []string{"HINCRBY", e.hash, "count", "1"}, count
	case len(elements) < rand.N(100)+1:
		elements = append(slices.Clone(elements), serial)
		words, want = []string{"RPUSH", e.list, serial}, int64(len(elements))
	default:
		words, want, elements = []string{"LPOP", e.list}, elements[0], elements[1:]
	}
	words = append([]string{"ONCE", ""}, words...)
	sent, traced := now(), false
	got := e.perform(func(id string) []string { words[1] = id; return words }, func() reply {
		n, length := e.call("HGET", e.hash, "count"), e.call("LLEN", e.list)
		if !n.final() || !length.final() {
			return reply{lost}
		}
		traced = cmp.Or(n.text(), "0") == fmt.Sprint(count) && length.number() == int64(len(elements))
		return map[bool]reply{true: {want}}[traced]
	})
	if !got.final() {
		e.doubted = &edited{count, elements}
		return
	}
	e.judge(wrapped, got.value == want || words[2] == "LPOP" && got.word() == "APPLIED",
		"%v: %v got %v, not %v", span{sent, now()}, words, got.value, want)
	e.count, e.elements = count, elements
	if e.earlier == nil && !traced {
		e.earlier, e.earlierGot, e.earlierSent = words, got, sent
	}
}

func (e *editor) repeatEarlier() {
	if age := now() - e.earlierSent; e.earlier == nil || age > shortWindow/2 {
		e.earlier = nil
	} else if rand.N(200) == 0 {
		got := e.exchange(e.earlier)[0]
		same := reflect.DeepEqual(got.reply, e.earlierGot)
		if e.earlier[2] == "LPOP" {
			same = got.word() == "APPLIED"
		}
		if got.final() || got.tooLate() {
			e.judge(wrapped, same, "%v: %v got %v, and %v before", got.span, e.earlier, got.value, e.earlierGot.value)
			e.earlier = nil
		}
	}
}

func (e *editor) read() {
	if e.count == 0 {
		return
	}
	got := e.exchange([]string{"HGET", e.hash, "count"}, []string{"LRANGE", e.list, "0", "-1"})
	if got[0].final() && got[1].final() {
		e.judge(wrapped, e.edited.shownBy(got[0].reply, got[1].reply) || e.doubted.shownBy(got[0].reply, got[1].reply),
			"%v: read %v and %v, not %d and %v", got[0].span, got[0].value, got[1].value, e.count, e.elements)
	}
}
