package main

import (
	"fmt"
	"strings"
)

// reserveLoad has aliases that are added in one round fight with those that are added by a token.
func reserveLoad() {
	lightLoad(0.2)
	for g := range w.groups {
		for range 2 {
			c := newCaller("app")
			every(0.03, func() { reserveInline(g, c) })
			every(0.06, func() { carryAlias(g, keyBeside) })
			every(0.06, func() { useAlias(g) })
		}
	}
}

// keyBeside returns a new key with the alias's hash tag.
func keyBeside(alias string) string {
	tag, _, _ := strings.Cut(strings.TrimPrefix(alias, "ip:"), "}")
	return fmt.Sprint("a:", tag, "}carrier", serials.Add(1))
}

// reserveInline takes an alias with RESERVE, and gives it up. As in carryAlias, it is a register that holds its carrier's key.
func reserveInline(group int, c *caller) {
	l := laneOf(group, "alias")
	alias, _, _ := l.take()
	key := keyBeside(alias)
	swap := func(expected, value string, words ...string) (r any) {
		o := Op{Model: "register", Key: alias, Verb: "swap", Via: "reserve", Expect: expected, Value: value, From: now(), Sent: now()}
		r = c.pursue(&o, key, words...)
		expect(p(153), word(r) != "ERR" || !decided(r), "%v got %v", words, r)
		l.done(o)
		return r
	}
	if stamp := swap("", key, "SESSION.CREATE", key, "owner", "", "ALIAS", alias, "RESERVE"); word(stamp) == "" {
		swap(key, "", "SESSION.DELETE", key, fmt.Sprint(item(stamp, 1)))
	}
}
