package client

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestALeaderThatAcceptsAConnectionHasLongerBeforeADetour(t *testing.T) {
	for accepts, want := range map[bool]time.Duration{false: directHeadStart, true: acceptedHeadStart} {
		dialled := make(chan struct{})
		c := newClient(Options{Dialer: func(ctx context.Context, _, addr string) (net.Conn, error) {
			if addr != "leader" {
				return nil, net.ErrClosed
			}
			if !accepts {
				close(dialled)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			ours, theirs := net.Pipe()
			go func() {
				_, _ = theirs.Read(make([]byte, 1))
				close(dialled)
				<-ctx.Done()
				theirs.Close()
			}()
			return ours, nil
		}})
		c.poller = nil
		g := newGroup(c, 0, []string{"leader"})
		direct := g.newConn("leader")
		g.conn, g.lateness = direct, lateness{waited: detourAfter, stillFollowed: true, witness: "follower"}
		c.workers.Go(func() { _ = g.connect(direct) })
		<-dialled

		g.mu.Lock()
		var waited time.Duration
		for ; g.detour.last == (dial{}) && waited < time.Minute; waited += watchEvery {
			allSearchDials.refill()
			g.considerDetour()
		}
		g.mu.Unlock()
		direct.cancel()
		c.workers.Wait()
		if waited != want {
			t.Errorf("if accepts is %v, a detour begins after %v", accepts, waited)
		}
	}
}

// refill undoes what other tests have spent.
func (b *dialBudget) refill() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fullAt = 0
}
