// Package courier carries parcels from a move's source to its target. It runs beside
// every voter, and acts while that voter leads, so a frozen move finishes with no operator.
//
// It keeps nothing that matters: a new leader starts again from the replicated parcel, and
// two couriers at once can only waste time. Two rules here bear on safety. A parcel is sent only once the freeze is
// settled in the source's records, or a recovered source would serve beside its target. And it is dropped only
// once the install is settled in the target's, or a recovered target would leave the hash slots with no owner.
//
// A source can lose its records too, and a batch can arrive at any later time. So a move is first announced, by a batch with no pieces.
// The pieces wait until the target has settled that, and then for a new receipt of the source's. So the target's records
// showed the move before that loss, and whoever founds the source again sees it there.
//
// Like the voter it does no I/O, and belongs to one goroutine.
package courier

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The wait after a failure doubles from the first of these to the second.
const firstRetry, longestRetry = 5 * time.Millisecond, 250 * time.Millisecond

// DefaultBatchBytes keeps an entry that stages pieces about as large as a busy round's.
const DefaultBatchBytes = 1 << 20

// Config connects a courier to its voter and to the world. The callbacks that it
// passes to Background and Send must be called later, on its goroutine, before a Work.
type Config struct {
	// Sessions returns the voter's applied state, or nil unless it leads.
	Sessions func() *session.Store
	// Eras describes the log that has been applied to it.
	Eras   func() keyspace.Lineage
	Submit func(*voter.Request)
	// HasSettled is [voter.Voter.HasSettled].
	HasSettled func() bool
	// Confirm is [voter.Voter.Ready].
	Confirm func(now time.Duration, done func(error))
	// Background runs work on another goroutine, and then calls done.
	Background func(work, done func())
	// Send takes a batch to the target's leader. It must call done, if only after a timeout.
	Send func(b *Batch, done func(Receipt, error))
	// BatchBytes is the size at which a batch takes no more pieces.
	BatchBytes int
}

// A Courier sends every parcel that its voter holds.
type Courier struct {
	cfg        Config
	deliveries []*delivery
}

// A delivery is the sending of one parcel.
type delivery struct {
	move   *keyspace.Move // the parcel's own
	order  *keyspace.Move // the same, or as an operator has signed it since
	pieces [][]byte       // nil until the shipment has been put together
	name   []byte
	level  int // the source's, when the shipment was put together
	// staged is how many pieces the target last said that it had.
	staged int
	// installed is what the target last said, and confirmed is set once the parcel may be dropped.
	installed, confirmed bool
	// announced means that the target's records await the move, and current that the source has had a receipt since it said so.
	announced, current bool
	era                uint64 // the target's

	busy    bool // it awaits a callback
	failure error
	failed  bool // since the last Work
	retry   time.Duration
	retryAt time.Duration
}

// New returns a courier that has nothing to do yet.
func New(cfg Config) *Courier { return &Courier{cfg: cfg} }

// Work takes each delivery's next step. Call it after every Work of the voter. It
// returns when the next call is needed, which is no later than wake.
func (c *Courier) Work(now, wake time.Duration) time.Duration {
	store := c.cfg.Sessions()
	c.follow(store)
	for _, d := range c.deliveries {
		if d.failed {
			d.retry = min(max(2*d.retry, firstRetry), longestRetry)
			d.retryAt, d.failed = now+d.retry, false
		}
		switch {
		case d.busy:
		case now < d.retryAt:
			wake = min(wake, d.retryAt)
		case d.confirmed:
			c.drop(d)
			wake = now // for the voter
		case d.pieces == nil:
			c.assemble(d, store)
		case !c.cfg.HasSettled():
			d.failure = errFreezeUnsettled // a witness's receipt brings another call
		case !d.current && d.staged < len(d.pieces):
			c.confirm(d, now)
			wake = now // for the voter
		default:
			c.send(d)
		}
	}
	return wake
}

// follow makes the deliveries match the outgoing parcels.
func (c *Courier) follow(store *session.Store) {
	before := c.deliveries
	c.deliveries = nil
	if store == nil {
		return
	}
	for _, t := range store.Transits() {
		if t.Stage != keyspace.Frozen && t.Stage != keyspace.Dropped {
			continue
		}
		d := &delivery{move: t.Move, order: t.Move, confirmed: t.Stage == keyspace.Dropped} // which has nothing to send
		if i := slices.IndexFunc(before, func(d *delivery) bool { return d.move.Equal(t.Move) }); i >= 0 {
			d = before[i]
		}
		if d.move != t.Move { // it has been ordered again
			d.move, d.order, d.confirmed = t.Move, t.Move, d.confirmed || t.Stage == keyspace.Dropped
		}
		c.deliveries = append(c.deliveries, d)
	}
}

func (c *Courier) assemble(d *delivery, store *session.Store) {
	shipment := store.Shipment(d.move, c.cfg.Eras())
	if shipment == nil {
		return // the leader logs entries until it is packed
	}
	var pieces [][]byte
	var name []byte
	d.busy, d.level = true, store.Level()
	c.cfg.Background(
		func() { pieces, name = shipment.Pieces() },
		func() { d.pieces, d.name, d.busy = pieces, name, false })
}

func (c *Courier) confirm(d *delivery, now time.Duration) {
	d.busy = true
	c.cfg.Confirm(now, func(err error) {
		d.busy, d.current = false, err == nil
		if err != nil {
			d.finishStep(fmt.Errorf("the source cannot show that it still serves: %w", err))
		}
	})
}

// send sends the next pieces. Once the target has them all, a batch without any asks whether it is done.
func (c *Courier) send(d *delivery) {
	end := d.staged
	for size := 0; d.announced && end < len(d.pieces) && size < c.cfg.BatchBytes; end++ {
		size += len(d.pieces[end])
	}
	d.busy = true
	batch := &Batch{Move: *d.order, Shipment: d.name, First: d.staged, Of: len(d.pieces), Pieces: d.pieces[d.staged:end], Era: d.era, Level: d.level}
	c.cfg.Send(batch, func(r Receipt, err error) {
		d.current = false
		if err == nil {
			d.installed, d.announced, d.era = r.Stage == keyspace.Installed, r.Stage == keyspace.Awaited && !r.Unsettled, r.Era
		}
		if r.Stage == keyspace.Installed || r.Stage == keyspace.Installing {
			d.staged = len(d.pieces)
		}
		switch {
		case err != nil:
		case d.installed && r.Unsettled:
			err = unsettled(d.move.Target)
		case d.installed:
			d.confirmed = true
		case r.Stage == keyspace.Installing:
		case r.Stage == keyspace.Awaited:
			d.staged = min(max(r.Staged, 0), len(d.pieces))
			if r.Unsettled {
				err = fmt.Errorf("one of group %d's witnesses has yet to note that the parcel is coming", d.move.Target)
			}
		default:
			err = fmt.Errorf("group %d's owners and epochs contradict the order", d.move.Target)
		}
		d.finishStep(err)
	})
}

var errFreezeUnsettled = errors.New("one of the source's witnesses has yet to note the freeze")

func unsettled(group int) error {
	return fmt.Errorf("the parcel is installed, but one of group %d's witnesses has yet to note that", group)
}

func (c *Courier) drop(d *delivery) {
	d.busy = true
	c.cfg.Submit(Request(session.DropOp(d.move, d.era), func(r Receipt, refusal *voter.Refusal) {
		if refusal != nil {
			d.finishStep(fmt.Errorf("the parcel is installed, but could not be dropped: %s", refusal.Reason))
		} else if r.Stage == keyspace.Frozen {
			d.confirmed = false
			d.finishStep(fmt.Errorf("group %d has lost the parcel since it confirmed that", d.move.Target))
		} else {
			d.finishStep(nil)
		}
	}))
}

func (d *delivery) finishStep(err error) {
	d.busy, d.failure, d.failed = false, err, err != nil
	if err == nil {
		d.retry = 0
	}
}

// Renew has a parcel sent under a later signature of its order, which the caller has checked. A target obeys
// only the operators' present keys. A store below feature level 6 does not keep that signature itself.
func (c *Courier) Renew(order *keyspace.Move) {
	for _, d := range c.deliveries {
		if d.move.Equal(order) {
			d.order = order
		}
	}
}

// Progress reports whether the target serves a move's hash slots while their parcel is still
// here, and why the last step of sending it failed, if it did.
func (c *Courier) Progress(m *keyspace.Move) (held bool, reason string) {
	for _, d := range c.deliveries {
		if d.move.Equal(m) && d.failure != nil {
			return d.installed, d.failure.Error()
		}
	}
	return false, ""
}
