package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

// atFixedDate returns a function that sends commands to a service whose clocks show 1,000 s, and returns the last reply.
func atFixedDate(level int) (say func(...string) string, _ *backend) {
	s, b := newService(1, Config{Wall: func() time.Time { return time.Unix(1000, 0) }})
	b.store.RaiseLevel(level)
	w := dial(s)
	return func(commands ...string) (last string) {
		for _, command := range commands {
			last = converse(w, b, strings.Fields(command))
		}
		return last
	}, b
}

func TestReadsShowTheSoonerOfATTLAndAnExpiringTimer(t *testing.T) {
	say, _ := atFixedDate(session.FloorLevel)
	for _, step := range [][2]string{
		{"SESSION.CREATE k smf v TIMER other AT 1001000 TIMER end AT 1003000 EXPIRE", "3000"},
		{"SESSION.TOUCH k 1 3600000", "3000"},
		{"SESSION.TOUCH k 1 2000", "2000"},
		{"SESSION.UPDATE k 1 v TTL 3600000 UNTIMER end", "3600000"},
	} {
		for _, got := range []string{say(step[0], "PTTL k"), strings.Fields(say("SESSION.DESCRIBE k"))[5], strings.TrimSuffix(strings.Fields(say("SESSION.GET k"))[4], "]")} {
			if got != step[1] {
				t.Errorf("after %s, a read shows %s", step[0], got)
			}
		}
	}
}

// Log time stands still here, as it does in an outage.
func TestAKeyEndsAtItsDateWhateverItsTTLHasLeft(t *testing.T) {
	for then, want := range map[string]string{
		"PING": "0", "INCR k": "0", "SET k 2 KEEPTTL": "0", "GETEX k EXAT 1005": "0", "EXPIRE k 1 GT": "0", "SESSION.PATCH k 0 TAG a b": "0",
		"SET k 2": "1", "SET k 2 PXAT 1010001": "1", "PERSIST k": "1", "EXPIRE k 60": "1", "EXPIRE k 60 GT": "1", "SESSION.PATCH k 0 TTL 60000": "1", "MSET k 2": "1",
	} {
		for _, level := range []int{session.DatedTTLsLevel - 1, session.DatedTTLsLevel} {
			say, b := atFixedDate(level)
			if timers := say("SET k 1 PXAT 1010000", then, "SESSION.TIMERS k"); timers != "[]" {
				t.Errorf("after %s the timers are %s", then, timers)
			}
			var date session.Batch
			date.Add(session.DateOp(1010 * time.Second))
			b.store.Advance(time.Millisecond)
			b.store.Apply(date.Writes())
			if got := say("EXISTS k"); level == session.DatedTTLsLevel && got != want || level < session.DatedTTLsLevel && got != "1" {
				t.Errorf("at level %d, after %s, EXISTS gives %s", level, then, got)
			}
		}
	}
}

func TestGTAndLTJudgeByWhatPTTLShows(t *testing.T) {
	for _, c := range []struct{ commands, reply, left string }{
		{"PEXPIRE k 15000 GT", "1", "15000"}, {"PEXPIRE k 15000 LT", "0", "10000"},
		{"PEXPIRE k 5000 GT", "0", "10000"}, {"PEXPIRE k 5000 LT", "1", "5000"},
		{"MULTI; PEXPIRE k 15000 GT; EXEC", "[1]", "15000"},
		{"SET k 1; SESSION.PATCH k 0 TIMER end AT 1020000 EXPIRE; PEXPIRE k 15000 LT", "0", "8000"},
	} {
		now := time.Unix(1000, 0)
		s, b := newService(1, Config{Wall: func() time.Time { return now }})
		b.store.RaiseLevel(session.DatedTTLsLevel)
		w, reply := dial(s), ""
		converse(w, b, strings.Fields("SET k 1 PXAT 1022000"))
		now = now.Add(12 * time.Second) // an outage, in which log time stands still
		for command := range strings.SplitSeq(c.commands, "; ") {
			reply = converse(w, b, strings.Fields(command))
		}
		if left := converse(w, b, []string{"PTTL", "k"}); reply != c.reply || left != c.left {
			t.Errorf("%s gives %s, and leaves %s ms", c.commands, reply, left)
		}
	}
}

func TestARepeatOfGTAtALaterDateIsTheSameWrite(t *testing.T) {
	now := time.Unix(1000, 0)
	s, b := newService(1, Config{Wall: func() time.Time { now = now.Add(time.Millisecond); return now }})
	b.store.RaiseLevel(session.DatedTTLsLevel)
	w := dial(s)
	converse(w, b, strings.Fields("SET k 1 EX 5"))
	for range 2 {
		if reply := converse(w, b, strings.Fields("ONCE some-id EXPIRE k 60 GT")); reply != "1" {
			t.Errorf("it gives %s", reply)
		}
	}
}
