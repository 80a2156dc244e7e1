package client

import (
	"fmt"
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
		if batch, _, _ := g.conn.nextBatch(nil); (len(batch) > 0) != wantSent {
			t.Errorf("with a window of %d s, a call that is 16 s old gave %q", window, batch)
		}
	}
}
