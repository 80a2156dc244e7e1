package frontend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

func TestNoDateBecomesATTLWhileTheClocksAreInDoubt(t *testing.T) {
	g, doubts := newDatingGroup(t), false
	g.cfg.DoubtsDate = func() bool { return doubts }
	w, date := dial(g.Service), fmt.Sprint(" EXAT ", time.Now().Add(time.Hour).Unix())
	first := "ONCE " + writeid.Dated(g.wall, "a") + " SET k old" + date
	g.expect(w, first, "+OK")

	doubts = true
	g.expect(w, first, "+OK")
	for _, command := range []string{"SET k new", "SET k new GET", "GETEX k"} {
		g.expect(w, command+date, "-ERR the clocks")
	}
	g.expect(w, "SET other v EX 5", "+OK")
	g.expect(w, "MULTI", "+OK")
	g.expect(w, "DEL k", "+QUEUED")
	g.expect(w, "SET k new"+date, "+QUEUED")

	doubts = false
	g.expect(w, "EXEC", "[-ERR the clocks")
	g.expect(w, "GETEX k"+date, `"old"`)
}

// The median of the clocks can be ahead of the date by which keys end, as on a leader whose own clock is fast.
func TestTimeLeftGoesByTheDateOfExpiries(t *testing.T) {
	const ahead = 25 * time.Millisecond
	now := time.Unix(1000, 0)
	s, b := newService(1, Config{Wall: func() time.Time { return now.Add(ahead) }, ExpiryWall: func() time.Time { return now }})
	b.store.RaiseLevel(session.DatedTTLsLevel)
	w := dial(s)
	for _, step := range [][2]string{
		{"SET k 1 PXAT 1020000", "+OK"}, {"PTTL k", "20000"},
		{"PEXPIRE k 19990 GT", "0"}, {"PEXPIRE k 19990 LT", "1"},
		{"SESSION.CREATE s smf v TIMER end AT 1020000 EXPIRE", ""}, {"SESSION.GET s", " 20000"},
	} {
		if reply := converse(w, b, strings.Fields(step[0])); !strings.Contains(reply, step[1]) {
			t.Errorf("%s gives %s", step[0], reply)
		}
	}
}

func TestNothingIsComparedWithADateThatIsInDoubt(t *testing.T) {
	g, doubts := newDatingGroup(t), false
	g.cfg.DoubtsDate = func() bool { return doubts }
	g.clock.store.RaiseLevel(session.DatedTTLsLevel)
	w, first := dial(g.Service), "ONCE "+writeid.Dated(g.wall, "a")+" EXPIRE k 50 LT"
	g.expect(w, "SET k v EX 100", "+OK")
	g.expect(w, first, "1")
	g.expect(w, "MULTI", "+OK")
	g.expect(w, "DEL k", "+QUEUED")
	g.expect(w, "EXPIRE k 10 LT", "+QUEUED")

	doubts = true
	g.expect(w, "EXEC", "[-ERR the clocks")
	g.expect(w, "EXPIRE k 10 LT", "-ERR the clocks")
	g.expect(w, "EXPIRE k 90 GT", "-ERR the clocks")
	g.expect(w, first, "1")
	g.expect(w, "TTL k", "50")
	g.expect(w, "EXPIRE k 10 XX", "1")
}

func TestATransactionComparesExpiriesByTheDateOfItsExec(t *testing.T) {
	now := time.Unix(1000, 0)
	s, b := newService(1, Config{Wall: func() time.Time { return now }})
	b.store.RaiseLevel(session.DatedTTLsLevel)
	w := dial(s)
	for _, command := range []string{"SET k 1 PXAT 1020000", "MULTI", "PEXPIRE k 15000 LT", "PEXPIRE k 15000 GT"} {
		converse(w, b, strings.Fields(command))
	}
	now = now.Add(10 * time.Second) // the clock of TTLs stands still, as in an outage
	converse(dial(s), b, []string{"GET", "k"})
	if reply := converse(w, b, []string{"EXEC"}); !strings.Contains(reply, "[0 1]") {
		t.Errorf("with 10 s left, LT and GT of 15 s give %s", reply)
	}
}
