package recovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/witness"
)

// Pledge makes attempts until a pledger, which may be nil, has finished.
func Pledge(ctx context.Context, c *admin.Client, p *owners.Pledger) error {
	if p == nil {
		return nil
	}
	for {
		began := time.Now()
		err := pledgeOnce(ctx, c, p)
		// A random pause of up to two attempts lets one of two rivals finish.
		if !errors.Is(err, owners.ErrBidAgain) || !admin.Pause(ctx, admin.PollEvery+rand.N(1+2*time.Since(began))) {
			return err
		}
	}
}

func pledgeOnce(ctx context.Context, c *admin.Client, p *owners.Pledger) error {
	if err := p.Check(askWitnesses(ctx, c, p.Bids(time.Now()))); err != nil {
		return err
	}
	pledges, err := p.Pledges(c.Census(ctx))
	if err != nil {
		return err
	}
	return p.Check(askWitnesses(ctx, c, pledges))
}

// askWitnesses returns a reply for each step, in any order.
func askWitnesses(ctx context.Context, c *admin.Client, steps []evidence.Step) (replies []witness.Reply) {
	var mu sync.Mutex
	_ = admin.ForEach(steps, func(s evidence.Step) error {
		reply, err := c.AskWitness(ctx, s.Witness, s.Request)
		if admin.Forbidden(err) {
			reply = s.Refuse(witness.Forbidden)
		} else if err != nil {
			reply = s.Refuse(witness.Unavailable)
		}
		mu.Lock()
		defer mu.Unlock()
		replies = append(replies, reply)
		return nil
	})
	return replies
}
