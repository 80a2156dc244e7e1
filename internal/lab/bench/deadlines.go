package bench

import (
	"context"
	"time"
)

// Deadlines gives requests their contexts. One is used again while it ends no more than a hundredth late.
// An answer that comes in that time is counted as a failure all the same, so with more the client could not tell which calls are still of use.
type Deadlines struct {
	Parent context.Context
	Length time.Duration // the load's Deadline

	ctx    context.Context
	ends   time.Duration
	cancel context.CancelFunc
}

// For returns a request's context. Earlier ones last until their time, or the parent's end.
func (d *Deadlines) For(r *Request) context.Context {
	if want, slack := r.Deadline, d.Length/100; d.ends < want || d.ends > want+slack {
		d.ends = want + slack
		d.ctx, d.cancel = context.WithTimeout(d.Parent, d.ends-clock())
	}
	return d.ctx
}

// At returns a time as the generator's clock has it.
func At(t time.Time) time.Duration { return t.Sub(epoch) }
