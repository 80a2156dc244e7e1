package proxy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAWriteThatMayHaveBeenAppliedIsNotMadeAnewAfterAnOverload(t *testing.T) {
	playAlone(t, func(s *stage) {
		p := s.connect()
		p.send("OWNER.FENCE - old")
		s.fail("OWNER.FENCE", errors.Join(client.ErrUnknown, client.ErrOverloaded))
		time.Sleep(time.Second)
		s.expectCalls()
		p.expect("closed")
	})
}

func TestATakeOverThatAnOverloadInterruptsAccountsForAllItsRuns(t *testing.T) {
	for want, last := range map[string]error{"*2 *3 $1 a :0 :0 *3 $1 b :0 :0": nil, "closed": client.ErrUnavailable} {
		play(t, Config{}, func(s *stage) {
			runs := 0
			takeOver := func(_ context.Context, took func(client.Info)) error {
				runs++
				if runs == 1 {
					took(client.Info{Key: "b"})
					return client.ErrOverloaded
				} else if last != nil {
					return last
				}
				took(client.Info{Key: "a"})
				return nil
			}
			cmd := s.server.commands["SESSION.TAKEOVER"]
			cmd.local = fleetWrite(func(c *conn, _ [][]byte) func(context.Context) ([]byte, error) { return c.listTaken("", takeOver) }).alone(cmd)
			p := s.connect()
			p.send("SESSION.TAKEOVER old new")
			time.Sleep(time.Second)
			p.expect(want)
		})
	}
}

func TestAMistakeThatTheGoClientFindsIsAnOrdinaryError(t *testing.T) {
	play(t, Config{Databases: Databases{0: "p:"}}, func(s *stage) {
		p := s.connect()
		p.send("SESSION.ATOMIC {u} 7 SESSION.CREATE {u}1 smf v ALIAS x RESERVE", "SET k v")
		s.fail("aliased SESSION.CREATE p:{u}1 smf v", fmt.Errorf("%w: %q is wrong", client.ErrRejected, "p:{u}1"))
		s.answer("once SET p:k v", "+OK")
		p.expect(`-ERR "{u}1" is wrong: why`, "+OK")
	})
}

// The failure comes at once, when most of the pipeline is still in the socket.
func TestAFailureCoversTheWritesThatWereWaitingToBeRead(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		p.send("PING")
		p.expect("+PONG")
		c := s.server.connections()[0]
		s.automatic = func(call string) (string, error) {
			s.Errorf("the fleet has the call %q", call)
			return "+OK\r\n", nil
		}
		s.server.commands["PING"].local = func(*conn, [][]byte) []byte {
			defer time.Sleep(time.Millisecond)
			return c.conclude(nil, client.ErrUnavailable)
		}
		p.send(append([]string{"PING"}, slices.Repeat([]string{"SET k v"}, 500)...)...)
		p.expect(slices.Repeat([]string{"-ERR not applied..."}, 501)...)
	})
}

func TestAConsumerThatEndedBetweenTwoReadsIsStillReportedMissing(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		k := &consumer{ended: make(chan struct{}), err: fmt.Errorf("%w (NOTFOUND no such consumer)", client.ErrNotFound)}
		close(k.ended)
		s.server.consumers.byName[consumerName{name: "c"}] = k
		p := s.connect()
		p.send("EVENTS.READ - c BLOCK 1")
		s.answer("EVENTS.VERSION b c", "$-1")
		p.expect("-NOTFOUND...")
	})
}

func TestATakeOverWhoseReplyOutgrowsTheBuffersIsFinishedWithoutIt(t *testing.T) {
	play(t, Config{MaxBuffers: 1 << 20}, func(s *stage) {
		var most atomic.Int64
		finished := make(chan struct{})
		takeOver := func(ctx context.Context, took func(client.Info)) error {
			for range 2000 {
				took(client.Info{Key: strings.Repeat("k", 1000)})
				most.Store(max(most.Load(), s.server.buffered.Load()))
			}
			if ctx.Err() == nil {
				close(finished)
			}
			return nil
		}
		cmd := s.server.commands["SESSION.TAKEOVER"]
		cmd.local = fleetWrite(func(c *conn, _ [][]byte) func(context.Context) ([]byte, error) { return c.listTaken("", takeOver) }).alone(cmd)
		p := s.connect()
		p.send("SESSION.TAKEOVER old new")
		p.expect("closed")
		if !isClosed(finished) || most.Load() < 1<<19 || most.Load() > 1<<20 {
			s.Errorf("finished: %v, with up to %d bytes counted", isClosed(finished), most.Load())
		}
	})
}

func TestTheLogHasNoKeyThatAnErrorQuotes(t *testing.T) {
	var log bytes.Buffer
	play(t, Config{Log: slog.New(slog.NewTextHandler(&log, nil))}, func(s *stage) {
		for _, kind := range []error{client.ErrUnavailable, client.ErrUnknown} {
			s.connect().send("SET k v")
			s.end("once SET k v", "", &client.TransactionError{Key: "imsi-1", Err: kind})
		}
		s.connect().send("imsi-2 v", "FLUSHDB")
	})
	if text := log.String(); strings.Count(text, "\n") != 4 || strings.Contains(text, "imsi") || !strings.Contains(text, "FLUSHDB") {
		t.Errorf("the log is:\n%s", text)
	}
}
