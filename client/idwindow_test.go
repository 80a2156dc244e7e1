package client

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestACallIsNotSentOnceAVoterCouldHaveForgottenItsID(t *testing.T) {
	for window, wantSent := range map[int]bool{30: false, 120: true} {
		g := &group{client: new(Client)}
		g.conn = &conn{group: g}
		if err := g.conn.learnIDWindow(fmt.Appendf(nil, ":%d\r\n", window), nil); err != nil {
			t.Fatal(err)
		}
		call := newCall([]any{"SESSION.DEL", "key"})
		call.began = clock() - 16*time.Second
		call.expires = call.began + patience
		g.queue.push(call)
		if batch, _ := g.conn.nextBatch(nil, 0); (len(batch) > 0) != wantSent {
			t.Errorf("with a window of %d s, a call that is 16 s old gave %q", window, batch)
		}
	}
}

func TestOneDeadlineServesAllCallsThatMayOutlastIt(t *testing.T) {
	const s = time.Second
	d := deadline{known: true, voterTime: 1000 * s}
	for _, step := range []struct {
		began, now time.Duration
		want       string // the voter's time in a new deadline
	}{
		{0, 0, "1098901"}, {50 * s, 50 * s, ""}, {-s / 2, 60 * s, ""},
		{-20 * s, 60 * s, "1078921"}, // an old call lowers it
		{70 * s, 70 * s, ""}, {75 * s, 75 * s, "1173826"},
	} {
		got := string(d.precede(nil, &call{expires: step.began + patience}, step.now))
		if (got == "") != (step.want == "") || !strings.Contains(got, step.want) {
			t.Errorf("%+v: got %q", step, got)
		}
	}
}
