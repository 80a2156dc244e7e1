package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
)

// A refusalKeeper is a client that expects no results.
type refusalKeeper struct {
	noClient
	refusal *voter.Refusal
}

func (k *refusalKeeper) Done(_ *voter.Request, refusal *voter.Refusal) { k.refusal = refusal }

// A real process lives on for a moment after its voter has stopped. A simulated one
// does not, so the test gives the voter that last turn itself.
func TestAResignedLeaderRedirectsItsClientsUntilItExits(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		resigned := a.voter
		a.Resign()
		w.Await("it has stopped", a.Dead)

		client, read, now := &refusalKeeper{}, get("session"), a.now()
		request := &voter.Request{Client: client}
		request.Add(&read)
		resigned.Submit(now, request)
		resigned.Work(now)
		w.Require("it names the new leader", client.refusal != nil &&
			client.refusal.Kind == voter.Moved && w.atClientAddr(client.refusal.Leader) == w.Leader())
		a.Restart()
	})
}
