package client

import (
	"bytes"
	"context"
	"testing"

	"example.com/muster/client/internal/coalesce"
)

// A call is withheld on one connection. By the time that its question is sent, that
// has been replaced by one to a voter which is too old to give a position with a verdict.
func TestAQuestionThatMeetsAnOldVoterOnANewConnectionIsAskedAgain(t *testing.T) {
	poller, err := coalesce.New()
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	client := newClient(Options{})
	defer client.cancel()
	g := newGroup(client, 0, []string{"127.0.0.1:1"})
	r := course{call: newCall([]any{"SESSION.DELETE", "key"})}
	client.poller = poller
	client.fleet.owners[r.call.hashSlot].Store(g)
	client.begin(context.Background(), &r, lasting)
	r.call.via, g.conn = &conn{group: g}, &conn{group: g, patience: patience}

	ask := func() error {
		failure := make(chan error)
		go func() {
			_, _, err := g.askVerdict(t.Context(), r.call.hashSlot, r.call, "position")
			failure <- err
		}()
		for {
			select {
			case err := <-failure:
				return err
			case <-g.wake:
			}
			answer := arrival{reply: []byte("$4\r\nheld\r\n")}
			if batch, _, _ := g.conn.nextBatch(nil); bytes.Contains(batch, []byte("WITHPOSITION")) {
				answer = arrival{err: errorReply("ERR wrong number of arguments; usage: SESSION.POSITION position hash-slot")}
			}
			arrivals := []arrival{answer}
			g.conn.match(arrivals)
			arrivals[0].call.finish(answer.reply, answer.err)
		}
	}
	if client.settle(t.Context(), &r, nil, false, ask(), false) {
		t.Fatalf("the call ended in: %v", r.err)
	}
	r.call.via = g.conn
	if err := ask(); err != nil {
		t.Errorf("the next attempt's question failed: %v", err)
	}
}
