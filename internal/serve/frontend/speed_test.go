package frontend

import (
	"bytes"
	"testing"
	"time"
)

func TestOnlyAVoterThatHasBeenFastLetsMoreIn(t *testing.T) {
	write, page := frame("SET", "k", megabyte[:1000]), frame("SCAN", "0")
	larger := frame("SET", "k", megabyte[:2000])
	for name, c := range map[string]struct {
		config  Config
		command []byte
		count   int
		idle    time.Duration
		want    int // times the usual room
	}{
		"fast":             {command: write, count: 60_000, want: 2},
		"slow":             {command: write, count: 10_000, want: 1},
		"no longer":        {command: write, count: 60_000, idle: speedWindow, want: 1},
		"with empty pages": {command: page, count: 1000, want: 1},
		"with little room": {config: Config{MaxBuffered: 64 << 20}, command: write, count: 60_000, want: 1},
	} {
		s, b := newService(1, c.config)
		w := dial(s)
		room := func() int {
			defer w.read()
			defer w.serve(b)
			w.send(bytes.Repeat(larger, 2000))
			return b.ops()
		}
		usual := room()
		s.speed.answered = 0
		w.send(bytes.Repeat(c.command, 10))
		w.serve(b)
		w.read()
		s.speed.answered *= c.count / 10
		s.endTurns(speedWindow, 0)
		s.endTurns(speedWindow+c.idle, 0)
		if got := room(); got < c.want*usual-1 || got > c.want*usual+1 {
			t.Errorf("%s: it lets in %d commands, where at first it let in %d", name, got, usual)
		}
	}
}
