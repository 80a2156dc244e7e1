package sim

import (
	"crypto/ed25519"
	"errors"
	"time"

	"example.com/muster/internal/operate/admin"
	ownership "example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/witness"
)

// pledge is recovery.Pledge.
func (w *World) pledge(p *ownership.Pledger, deadline time.Duration, then func(error)) {
	if p == nil {
		then(nil)
		return
	}
	end := func(err error) {
		if errors.Is(err, ownership.ErrBidAgain) && w.now < deadline {
			w.After(admin.PollEvery+w.latency(), func() { w.pledge(p, deadline, then) })
		} else {
			then(err)
		}
	}
	w.tellWitnesses(p.Bids(w.operatorsClock()), func(replies []witness.Reply) {
		if err := p.Check(replies); err != nil {
			end(err)
			return
		}
		w.takeCensus(func(c *ownership.Census) {
			if pledges, err := p.Pledges(c); err != nil {
				end(err)
			} else {
				w.tellWitnesses(pledges, func(replies []witness.Reply) { end(p.Check(replies)) })
			}
		})
	})
}

func (w *World) tellWitnesses(steps []evidence.Step, then func([]witness.Reply)) {
	replies, answered := make([]witness.Reply, len(steps)), 0
	askAll(w, steps, 2*second, func(s evidence.Step, heard func(func())) {
		w.tellWitness(s, func(reply witness.Reply) { heard(func() { replies[answered] = reply; answered++ }) })
	}, func() { then(replies) })
}

// tellWitness signs and sends an operator's request. A silent witness never calls done.
func (w *World) tellWitness(s evidence.Step, done func(witness.Reply)) {
	x := w.Witnesses[s.Witness]
	leader := x.Leader()
	if leader == nil || x.Down {
		return
	}
	s.Proof = ed25519.Sign(operatorKey, s.SignedText())
	leader.input(func(now time.Duration) { leader.voter.Witness(now, s.Group, &s.Request, done) })
}
