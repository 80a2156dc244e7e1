package frontend

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// In a fleet of two groups, group 0 begins with b and c, and group 1 with a.
const movedAway, arrived = "-MOVED 15495 10.0.0.0:7003", "-" + string(hasArrived)

func (b *backend) hearOfArrival(key string) {
	hashSlot := keyspace.HashSlot([]byte(key))
	b.routes.Keyspace = b.routes.Keyspace.With(keyspace.Range{First: hashSlot, Last: hashSlot, Group: 0, Epoch: 1})
	b.routes.Version++
}

func (b *backend) freeze(key string) {
	hashSlot := keyspace.HashSlot([]byte(key))
	m, _ := keyspace.NewMove("", keyspace.Even(2), 1, keyspace.Range{First: hashSlot, Last: hashSlot})
	var batch session.Batch
	batch.Add(session.MoveOp(session.Freeze, &m))
	b.store.Apply(batch.Writes())
}

// pipeline sends commands that are separated by commas, and returns the replies in that form.
func (w *wire) pipeline(b *backend, commands string) string {
	w.send(frames(commands))
	w.serve(b)
	return strings.Join(show(w.read()), ", ")
}

func frames(commands string) (input []byte) {
	for command := range strings.SplitSeq(commands, ",") {
		input = append(input, frame(strings.Fields(command)...)...)
	}
	return input
}

func TestAPipelineKeepsItsOrderWhenItsHashSlotArrives(t *testing.T) {
	const named, transaction = "CLIENT SETINFO LIB-NAME rueidis, ", "MULTI, SET a 2, EXEC"
	for _, c := range []struct{ before, after, want string }{
		{"SET a 1", "SET a 2", arrived},
		{"GET a", "SET a 2", arrived},
		{"SET a 1", "GET a", arrived},
		{"SET a 1", "SET b 1, SET a 2, SET b 2, PING", "+OK, " + arrived + ", " + arrived + ", +PONG"},
		{"MULTI, SET a 1, EXEC", "SET a 2", arrived},
		{named + "MULTI, SET a 1, EXEC", "SET a 2", arrived},
		{"SET a 1", transaction, "+OK, +QUEUED, " + arrived},
		{"SET a 1", "WATCH b, " + transaction, "+OK, +OK, +QUEUED, null-array"},
	} {
		s, b := newService(2, Config{})
		w := dial(s)
		if got := w.pipeline(b, c.before); !strings.Contains(got, movedAway) {
			t.Fatalf("%s gets %s", c.before, got)
		}
		b.hearOfArrival("a")
		if got := w.pipeline(b, "SET c 1"); got != "+OK" || w.closed {
			t.Errorf("after %s, another hash slot gets %s, and closed is %v", c.before, got, w.closed)
		}
		if got := w.pipeline(b, c.after); got != c.want || !w.closed {
			t.Errorf("[out-of-order] after %s, %s gets %s, and closed is %v", c.before, c.after, got, w.closed)
		}
		if got := dial(s).pipeline(b, "GET a"); got != "null" {
			t.Errorf("[out-of-order] after %s, %s leaves %s", c.before, c.after, got)
		}
	}
}

func TestAPipelineThatComesInPiecesIsRefusedAndNotCut(t *testing.T) {
	s, b := newService(2, Config{})
	w, rest := dial(s), frames("SET a 2, SET a 3")
	w.send(frames("SET a 1"))
	b.hearOfArrival("a")
	w.send(rest[:len(rest)-1])
	w.send(rest[len(rest)-1:])
	if got := show(w.read()); !slices.Equal(got, []string{movedAway, arrived, arrived}) || !w.closed {
		t.Errorf("it gets %q, and closed is %v", got, w.closed)
	}
}

func TestAnArrivalClosesOnlyTheIdleConnectionsThatWereRefusedItsHashSlot(t *testing.T) {
	for commands, closes := range map[string]bool{
		"SET a 1": true, "SET d 1": false, "SET b 1": false, "SET a 1, MULTI": false, "SET a 1, WATCH b": false,
		"SET a 1, CLIENT UNORDERED, SET a 1": false,
	} {
		s, b := newService(2, Config{})
		w := dial(s)
		w.pipeline(b, commands)
		b.store.Advance(b.Now() + pipelinePause)
		b.hearOfArrival("a")
		if s.endTurns(0, 0); w.closed != closes {
			t.Errorf("after %s, closed is %v", commands, w.closed)
		}
		if strings.Contains(commands, "UNORDERED") && w.pipeline(b, "SET a 2") != "+OK" {
			t.Error("an unordered connection is not served")
		}
	}
}

// A store that has seen no move stands for one to which the hash slot has come back.
func TestNoCommandSucceedsThatWasWithTheVoterAsItsHashSlotCameBack(t *testing.T) {
	for later, want := range map[string]string{"SET b 2": "-UNKNOWN", "GET b": "-TRYAGAIN", "MULTI, SET b 2, GET b, EXEC": "-UNKNOWN"} {
		for _, sentAfterRefusal := range []bool{false, true} {
			s, b := newService(2, Config{})
			w := dial(s)
			b.freeze("b")
			if w.send(frames("SET b 1")); sentAfterRefusal {
				b.finish(0, nil)
			}
			if w.send(frames(later)); !sentAfterRefusal {
				b.finish(0, nil)
			}
			b.store = session.New()
			w.serve(b)
			s.answerWaits(b.Now() + maxMoveWait)
			if got := show(w.read()); got[0] != "-"+string(isMoving) || !strings.HasPrefix(got[len(got)-1], want) || !w.closed {
				t.Errorf("[out-of-order] SET b 1, %s gets %q, and closed is %v", later, got, w.closed)
			}
		}
	}
}

func TestAFrozenHashSlotEndsNoConnection(t *testing.T) {
	s, b := newService(2, Config{})
	w := dial(s)
	b.freeze("b")
	w.pipeline(b, "SET b 1")
	w.pipeline(b, "SET b 2, WATCH c, MULTI, SET b 3, EXEC, SET c 1")
	s.answerWaits(b.Now() + maxMoveWait)
	moving := "-" + string(isMoving)
	if got := show(w.read()); !slices.Equal(got, []string{moving, moving, "+OK", "+OK", "+QUEUED", "null-array", "+OK"}) || w.closed {
		t.Errorf("it gets %q, and closed is %v", got, w.closed)
	}
}

func TestAnAcknowledgementDoesNotOvertakeAWriteThatIsRedirected(t *testing.T) {
	s, b := newService(2, Config{})
	got := dial(s).pipeline(b, "EXPIRED.SUBSCRIBE {b} billing, SET a bill, EXPIRED.ACK {b} billing 0")
	if !strings.HasSuffix(got, movedAway+", -"+string(ackAfterMovedWrite)) {
		t.Errorf("they get %s", got)
	}
}
