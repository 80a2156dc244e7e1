package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/tuning/timers"
)

// answers tells clients what Raft has decided. If that needs a receipt, it keeps the outcome of each round until then.
type answers struct {
	*receipts
	queue *queue
	// waiting are oldest first. rounds.haveRoom bounds them. spare have memory to use again.
	waiting, spare []*outcome
	// giving is the outcome whose results are being given to clients, if any.
	giving *outcome
}

// An outcome is what became of a round's requests.
type outcome struct {
	requests []*Request
	weight   int // the round's
	// results has one for each of their ops, unless lost says that they were not applied.
	results session.Results
	lost    bool
	// at is the last entry that had been applied.
	at       storage.EntryID
	need     extent
	deadline timers.Timer
	// decidedAt is when it began to wait for its receipt.
	decidedAt time.Duration
}

// perform runs a round's requests against the applied state.
func (as *answers) perform(r *round) {
	if !as.needed() || len(r.requests) == 0 {
		for _, request := range r.requests {
			request.run(as.Sessions, request.Client.Answer)
			request.Client.Done(request, nil)
		}
		return
	}
	o := as.newOutcome(r.requests)
	for _, request := range r.requests {
		var trim func(*session.Result)
		if client, ok := request.Client.(Trimmer); ok {
			trim = client.Trim
		}
		request.run(as.Sessions, func(res *session.Result) { o.results.Keep(res, trim) })
	}
	o.need = as.want(r.Number)
	o.weight = r.weight
}

// lose takes requests that this era will never apply. To say so needs a receipt in the present term too,
// since their entry may be in a tail of their own term, from which a founder could otherwise bring it back.
func (as *answers) lose(requests []*Request) {
	if !as.needed() || len(requests) == 0 {
		as.queue.pushLost(requests)
		return
	}
	o := as.newOutcome(requests)
	o.lost, o.need = true, as.want(0)
}

func (as *answers) newOutcome(requests []*Request) (o *outcome) {
	if last := len(as.spare) - 1; last >= 0 {
		o, as.spare = as.spare[last], as.spare[:last]
	} else {
		o = &outcome{}
	}
	o.requests, o.lost, o.at, o.deadline = requests, false, as.Applied, as.lastHeard.WaitForReceipt()
	o.decidedAt = as.clock.Now
	as.waiting = append(as.waiting, o)
	return o
}

// give tells clients of the outcomes that have their receipt, and gives up those that have run out of time.
func (as *answers) give() {
	for len(as.waiting) > 0 {
		switch o := as.waiting[0]; {
		case as.cover(o.need):
			as.tellOf(o)
		case o.deadline.Over():
			giveUp(o.requests, errUnwitnessed.Error())
		default:
			return
		}
		as.dropOldest()
	}
}

func (as *answers) tellOf(o *outcome) {
	if o.lost {
		as.queue.pushLost(o.requests)
		return
	}
	as.giving = o
	results := o.results.All
	for _, request := range o.requests {
		for range request.Len() {
			request.Client.Answer(&results[0])
			results = results[1:]
		}
		request.Client.Done(request, nil)
	}
	as.giving = nil
}

func (as *answers) dropOldest() {
	o := as.waiting[0]
	o.requests, o.weight = nil, 0
	o.results.Reset()
	as.waiting = slices.Delete(as.waiting, 0, 1)
	if len(as.spare) < as.cfg.Limits.Rounds {
		as.spare = append(as.spare, o)
	}
}

// mayRefuseLater reports whether some requests are yet to be told that they were not applied. No round may begin
// meanwhile, or a connection's later commands could take effect without its earlier ones.
func (as *answers) mayRefuseLater() bool {
	return slices.ContainsFunc(as.waiting, func(o *outcome) bool { return o.lost })
}

func (as *answers) giveUpAll(reason string) {
	for len(as.waiting) > 0 {
		giveUp(as.waiting[0].requests, reason)
		as.dropOldest()
	}
}

// giveUp ends requests whose outcome cannot be told. Writes are not told "not applied", since they may be.
func giveUp(requests []*Request, reason string) {
	unknown, tryAgain := &Refusal{Kind: Unknown, Reason: reason}, &Refusal{Kind: TryAgain, Reason: reason}
	for _, request := range requests {
		if len(request.Writes()) > 0 {
			request.Client.Done(request, unknown)
		} else {
			request.Client.Done(request, tryAgain)
		}
	}
}
