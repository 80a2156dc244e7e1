package client

import (
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"example.com/muster/internal/serve/replies"
)

const described = "*8\r\n$1\r\nk\r\n$4\r\na\r\nb\r\n:9223372036854775807\r\n$3\r\nsmf\r\n:6\r\n:20\r\n" +
	"*2\r\n$1\r\nx\r\n$0\r\n\r\n*1\r\n$2\r\nip\r\n"

var wholeReplies = []string{
	described, "*2\r\n:7\r\n:6\r\n", "$-1\r\n", "*0\r\n", "+OK\r\n", "-MOVED 1 h:2\r\n", ":-9223372036854775808\r\n",
}

func TestAReplyIsTakenOnlyWhenWhole(t *testing.T) {
	for _, reply := range wholeReplies {
		for cut := range len(reply) {
			if n, err := replies.Length([]byte(reply[:cut])); n != 0 || err != nil {
				t.Errorf("%q gave %d, %v", reply[:cut], n, err)
			}
		}
		if n, err := replies.Length([]byte(reply + "*2")); n != len(reply) || err != nil {
			t.Errorf("%q gave %d, %v", reply, n, err)
		}
	}
	for _, reply := range []string{"\n", "-\n", "HTTP/1.1 400\r\n", "*2\r\n:x\r\n", "*5\r\n$-5\r\n", "*5\r\n$99999999999\r\n", ":99999999999999999999\r\n"} {
		if _, err := replies.Length([]byte(reply)); !errors.Is(err, errBadReply) {
			t.Errorf("%q gave %v", reply, err)
		}
	}
}

func TestADescriptionIsRead(t *testing.T) {
	var err error
	info, value := fieldsOf([]byte(described), &err).description()
	want := Info{"k", "smf", Stamp{math.MaxInt64, 6}, 20 * time.Millisecond, map[string]string{"x": ""}, nil, []string{"ip"}}
	if err != nil || string(value) != "a\r\nb" || !reflect.DeepEqual(info, want) {
		t.Errorf("got %+v, %q, %v", info, value, err)
	}
}

func TestTheWireAllocatesNothing(t *testing.T) {
	c, buf := command{body: make([]byte, 0, 2048)}, make([]byte, 0, 2048)
	key, value, fence, reply := "imsi-001010000000001", make([]byte, 1024), int64(1<<50), []byte(described)
	if n := testing.AllocsPerRun(100, func() {
		c.words, c.body = 0, c.body[:0]
		c.add("SESSION.UPDATE", key, fence, value)
		c.appendTo(buf)

		_, err := replies.Length(reply)
		f := fieldsOf(reply, &err)
		if _, _, version := f.bytes(), f.bytes(), f.number(); version != math.MaxInt64 || err != nil {
			t.Fatal("the reply was misread")
		}
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

// Whatever a server sends, the client neither panics nor loops.
func FuzzReply(f *testing.F) {
	for _, reply := range wholeReplies {
		f.Add([]byte(reply))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		if n, _ := replies.Length(input); n > 0 {
			err := errorIn(input[:n])
			fieldsOf(input[:n], &err).description()
			(&layout{anchors: []anchor{{key: "a"}}, voters: map[int][]string{}, owners: make([]int, 1<<14)}).readRanges(input[:n])
		}
	})
}

func BenchmarkReadingReplies(b *testing.B) {
	stamp, description := []byte("*2\r\n:1799395896258\r\n:1799395896257\r\n"), []byte(described)
	var err error
	for b.Loop() {
		n, _ := replies.Length(stamp)
		fieldsOf(stamp[:n], &err).stamp()
		n, _ = replies.Length(description)
		fieldsOf(description[:n], &err).bytes()
	}
}
