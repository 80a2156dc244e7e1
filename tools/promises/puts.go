package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// The model "document" is a session with no owner. Each put and patch also sets its tag "shade" to one of these letters.
const shades = "abcd"

func anyShade() string { return string(shades[rand.N(len(shades))]) }

// documents has the keys that clients have fought for, oldest first. A key is listed before it is written.
var documents struct {
	sync.Mutex
	keys []string
}

func useDocument(group int, by way) {
	l := laneOf(group, "document")
	key, _, version := l.take()
	documents.Lock()
	if !slices.Contains(documents.keys, key) {
		documents.keys = append(documents.keys, key)
	}
	documents.Unlock()
	o := Op{Model: "document", Key: key, Verb: "put", Value: fresh(), Shade: anyShade()}
	switch n := rand.N(100); {
	case n < 25:
		o = Op{Model: "document", Key: key, Verb: "get"}
	case n < 35:
		o = Op{Model: "document", Key: key, Verb: "delete"}
	case n < 65:
		o.Verb = "patch"
	case n < 80:
		o.Expect = []string{"IFABSENT", "IFPRESENT"}[n%2]
	}
	if o.Verb != "get" && o.Expect == "" && rand.N(4) == 0 {
		o.IfVersion = version
	}
	perform(l, by, o)
}

// documentWords returns the command, without IFVERSION or ID. A patch replaces the value's start, and adds a dot at its end.
func (o *Op) documentWords(key string) []string {
	return map[string][]string{
		"get": {"SESSION.GET", key}, "delete": {"SESSION.REMOVE", key},
		"put":   append([]string{"SESSION.PUT", key, o.Value, "TAG", "shade", o.Shade}, strings.Fields(o.Expect)...),
		"patch": {"SESSION.PATCH", key, "0", "SPLICE", "0", fmt.Sprint(len(secretValue)), o.Value, "SPLICE", "END", "0", ".", "TAG", "shade", o.Shade},
	}[o.Verb]
}

// stepDocument takes a search as a read of each key: at some instant of it, the key was as found, or did not match.
func (s state) stepDocument(o *Op) (state, bool) {
	want := "ok"
	switch {
	case s.present && o.Expect == "IFABSENT":
		want = "EXISTS"
	case !s.present && (o.Verb != "put" || o.Expect == "IFPRESENT" || o.IfVersion != 0), o.Verb == "find" && !strings.Contains(o.Shade, s.shade):
		want = "NOTFOUND"
	case o.IfVersion != 0 && o.IfVersion != s.version:
		want = "CONFLICT"
	}
	unknown := o.Outcome == "unknown"
	if want != "ok" || !unknown && o.Outcome != "ok" {
		return s, want == o.Outcome
	}
	if o.isRead() {
		if s.version == -1 && o.GotVersion > s.maxVersion {
			s.version, s.maxVersion = o.GotVersion, o.GotVersion
		}
		return s, s.value == o.GotValue && s.version == o.GotVersion
	}
	created := o.GotFence == 1 // the second number in a put's reply
	if !unknown && (o.GotVersion <= s.maxVersion || o.Verb == "put" && created == s.present) {
		return s, false
	}
	if s.version = -1; !unknown {
		s.version, s.maxVersion = o.GotVersion, o.GotVersion
	}
	switch o.Verb {
	case "delete":
		return s.gone(), true
	case "patch":
		s.value = o.Value + s.value[len(secretValue):] + "."
	default:
		s.value = o.Value
	}
	s.present, s.shade = true, o.Shade
	return s, true
}
