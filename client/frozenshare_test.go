package client

import (
	"testing"
	"testing/synctest"

	"example.com/muster/internal/lab/bubble"
)

func TestCallsThatWaitForAMoveLeaveRoomForTheirGroupsOtherKeys(t *testing.T) {
	const maxCalls = 80
	c := newClient(Options{MaxCalls: maxCalls})
	defer c.cancel()
	g := newGroup(c, 0, []string{"127.0.0.1:1"})
	bubble.Test(t, func(t *testing.T) {
		ended := make(chan struct{}, maxCalls)
		for i := range maxCalls {
			r := course{call: newCall([]any{"SESSION.DELETE", "key"})}
			c.fleet.owners[r.call.hashSlot].Store(g)
			go func() {
				defer signal(ended)
				if !c.begin(t.Context(), &r, lasting) {
					t.Errorf("after %d calls for a frozen hash slot, its group admits none", i)
					return
				}
				c.settle(t.Context(), &r, nil, true, errorReply("TRYAGAIN moving"), true)
				c.admission.release(&g.share)
			}()
			synctest.Wait()
		}
		if waiting := c.admission.calls.Load(); waiting != maxCalls/2 {
			t.Errorf("%d calls wait", waiting)
		}
		for range maxCalls {
			<-ended
		}
	})
}
