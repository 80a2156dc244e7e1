package frontend

import (
	"slices"
	"strings"
	"testing"
)

// A connection's share is only fair if what it is sent is no more than it was charged for.
func TestAReplyFromAHashOrAListIsNoLongerThanItsWeight(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	for range 250 {
		w.send(frame(append([]string{"RPUSH", "list"}, make([]string, 1000)...)...))
		w.serve(b)
	}
	w.send(frame("HSET", "large", "f", megabyte[100:]))
	w.send(frame("HSET", "small", "f", megabyte[:1900]))
	w.serve(b)
	w.read()
	repeated := func(key string, times int) []string {
		return append([]string{"HMGET", key}, slices.Repeat([]string{"f"}, times)...)
	}
	for _, words := range [][]string{
		{"LRANGE", "list", "0", "-1"}, {"HGETALL", "large"}, {"HSCAN", "large", "0"},
		repeated("small", 1000), repeated("large", 16), repeated("large", 1000), {"LPOP", "list", "250000"},
	} {
		for w.send(frame(words...)); len(b.waiting) == 0; {
			w.send(nil) // it waits for its turn at the exception
		}
		weight := w.conn.bursts[0].weight
		w.serve(b)
		reply := w.read()
		if tooBig := len(words) > 1000 && words[1] == "large"; len(reply) > weight || (reply[0] == '-') != tooBig {
			t.Errorf("%.4q weighs %d, and its reply has %d bytes: %.40q", words[:2], weight, len(reply), reply)
		}
	}
}

// Each push is small, but it rewrites all that the pushes ahead of it will have added.
func TestPipelinedPushesAreChargedForTheListThatTheyWillFind(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(slices.Concat(slices.Repeat([][]byte{frame("RPUSH", "k", strings.Repeat("x", 500))}, 1000)...))
	if n := b.ops(); n == 0 || n > 200 {
		t.Errorf("%d pushes are in flight", n)
	}
}
