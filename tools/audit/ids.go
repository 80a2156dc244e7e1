package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// idsAhead is by how much an ID's date may be ahead of a leader's clock. A recover or a restore must refuse those too.
const idsAhead = 5 * time.Second

// idAt returns a dated ID that was born at a time of the record.
func idAt(born time.Duration, serial int32) string {
	return strconv.FormatInt(began.Add(born).UnixMilli(), 10) + "-" + strconv.Itoa(int(serial))
}

func newID() string { return idAt(now(), serials.Add(1)) }

// birthIn returns when a command's ID was born, or forever if it has none.
func birthIn(words []string) time.Duration {
	var id string
	if n := len(words); n > 2 && words[0] == "ONCE" {
		id = words[1]
	} else if n > 2 && words[n-2] == "ID" {
		id = words[n-1]
	}
	date, _, _ := strings.Cut(id, "-")
	ms, err := strconv.ParseInt(date, 10, 64)
	if err != nil {
		return forever
	}
	return time.UnixMilli(ms).Sub(began)
}

// tooLate reports whether the group has said that it will never again apply this ID. An earlier attempt may have been applied.
func (r reply) tooLate() bool { return r.word() == "TOOLATE" || r.value == lateInDoubt }

// judgeLateID allows TOOLATE only for an ID whose window has ended, or whose reply a recover or a restore may have lost.
func (f *fleet) judgeLateID(born time.Duration, what string) {
	allowed := born != forever && (now()-born >= f.window() || f.confirmedSince(max(0, born-idsAhead)))
	f.add(f.Counts, "IDs that were too late", 1)
	f.judge(once, allowed, "at %v, %s got TOOLATE, though its ID was from %v", now(), what, born)
}

// perform makes a write exactly once, as the documents advise. After TOOLATE it reads, and if the write
// has left no trace, makes it with a new ID. trace returns the reply that the write would have had, or null.
func (l *link) perform(words func(id string) []string, trace func() reply) reply {
	for {
		if got := l.call(words(newID())...); !got.tooLate() {
			return got
		}
		if got := trace(); got.value != nil {
			return got
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func withID(words ...string) func(id string) []string {
	return func(id string) []string { return append(words[:len(words):len(words)], "ID", id) }
}

// stampOf returns a session's version and fence, or null.
func (l *link) stampOf(key string) reply {
	found := l.call("SESSION.GET", key)
	if found.items() == nil {
		return found
	}
	return reply{[]reply{found.at(1), found.at(3)}}
}

// create makes a session that no other client writes.
func (l *link) create(key string, options ...string) reply {
	words := append([]string{"SESSION.CREATE", key, "owner", "value"}, options...)
	return l.perform(withID(words...), func() reply { return l.stampOf(key) })
}

// remove deletes a session that no other client writes.
func (l *link) remove(key string, fence int64) reply {
	return l.perform(withID("SESSION.DELETE", key, fmt.Sprint(fence)), func() reply {
		switch found := l.stampOf(key); {
		case found.value == nil:
			return reply{"it is gone"}
		case found.word() != "":
			return found
		}
		return reply{}
	})
}
