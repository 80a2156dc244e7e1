package loop

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAConnectionKeepsEveryByteAsItPassesBetweenLoops(t *testing.T) {
	for _, secure := range []bool{false, true} {
		from, to := start(t), start(t)
		client, e := connectEither(t, from, secure)
		want, echoed := lines(8<<20), make(chan []byte)
		go func() {
			for rest := want; len(rest) > 0; {
				n, _ := client.Write(rest[:min(len(rest), 1+rand.N(40_000))])
				rest = rest[max(n, 1):]
			}
		}()
		// Its reader takes a piece after each move, so that the moves find input and output waiting.
		go func() {
			var got []byte
			for piece := make([]byte, len(want)/128); len(got) < len(want); from, to = to, from {
				for released := false; !released; {
					on(from, func() { released = from.Release(e.conn) })
				}
				on(to, func() { to.Receive(e.conn) })
				if _, err := io.ReadFull(client, piece); err != nil {
					break
				}
				got = append(got, piece...)
			}
			echoed <- got
		}()
		if got := <-echoed; !bytes.Equal(got, want) {
			t.Errorf("%d of %d bytes came back, or not in order", len(got), len(want))
		}
		on(to, func() {
			if left := to.spare + to.spareInput + to.spareTLS; left != 0 || len(to.conns) != 0 {
				t.Errorf("the loop that it has left counts %d spare bytes and %d connections", left, len(to.conns))
			}
		})
	}
}

func TestNoRingIsLost(t *testing.T) {
	for _, urgency := range []Urgency{Urgent, Deferrable} {
		l, err := New()
		must(t, err)
		left, taken := make(chan bool, 1), make(chan bool)
		go l.Run(func() Sleep {
			if len(left) > 0 {
				taken <- <-left
			}
			return Sleep{Until: time.Hour, UrgentOnly: bool(urgency)}
		})
		for range 5000 {
			left <- true
			l.Ring(urgency)
			<-taken
		}
		l.Post(l.Stop)
		<-l.Done()
	}
}

func TestCloseEndsTLSWithItsAlert(t *testing.T) {
	client, e := connectTLS(t, start(t), func(_, _ *tls.Conn) {})
	on(e.conn.loop, e.conn.Close)
	if raw, err := io.ReadAll(client.NetConn()); err != nil || len(raw) == 0 {
		t.Errorf("the connection ended after %d bytes, error %v", len(raw), err)
	}
}

func TestAConnectionBetweenLoopsThatHaveStoppedIsClosed(t *testing.T) {
	l := start(t)
	client, e := connectEither(t, l, false)
	for released := false; !released; {
		on(l, func() { released = l.Release(e.conn) })
	}
	l.Post(l.Stop)
	<-l.Done()
	l.CloseReleased()
	if _, err := client.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("its client read %v", err)
	}
}
