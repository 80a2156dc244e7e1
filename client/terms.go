package client

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/config/priority"
)

// terms say how urgent a call is. The voter is told them by CLIENT TERMS, which has no reply and
// holds until the next. So it can serve the right calls in an overload, and drop those that nobody waits for.
type terms struct {
	claimed Priority      // by its context
	class   Priority      // which is claimed, unless that is Auto
	until   time.Duration // when its context ends, as a reading of clock, or zero
	losses  *uint64       // if set, the call is sent only while just so many have been found
	// withdrawn may be nil. See [Raw.WithdrawnBy].
	withdrawn <-chan struct{}
}

// The terms that a context gives its calls have one key, since each key costs every call a search of the context.
type termsKey struct{}

// String is what a context shows of them when it is printed.
func (t terms) String() string { return t.claimed.String() }

// withTerms returns a context that gives those of its parent, but for a change.
func withTerms(ctx context.Context, change func(*terms)) context.Context {
	t, _ := ctx.Value(termsKey{}).(terms)
	change(&t)
	return context.WithValue(ctx, termsKey{}, t)
}

func (t *terms) isWithdrawn() bool {
	select {
	case <-t.withdrawn:
		return true
	default:
		return false
	}
}

// beginnings are those of the commands that have PriorityNew unless they claim another.
var beginnings = [...][]byte{appendBulk(nil, "SESSION.CREATE"), appendBulk(nil, "ALIAS.RESERVE"), appendBulk(nil, "LOOKUP.RESERVE"), appendBulk(nil, "POOL.TAKE")}

func (c *call) isBeginning() bool {
	return slices.ContainsFunc(beginnings[:], func(beginning []byte) bool { return bytes.HasPrefix(c.body, beginning) })
}

// readingAt returns what clock will show at a deadline, or zero unless that is before a limit.
// A deadline that is only a time of day goes by the wall clock as it is now, which may have been set since the epoch.
func readingAt(deadline time.Time, limit time.Duration, now func() time.Time) time.Duration {
	from, passed := epoch, time.Duration(0)
	if deadline == deadline.Round(0) { // it has no monotonic reading
		from = now()
		passed = from.Sub(epoch)
	}
	if left := deadline.Sub(from); left < limit-passed {
		return passed + left
	}
	return 0
}

func (c *Client) termsOf(ctx context.Context, call *call) (t terms) {
	t, _ = ctx.Value(termsKey{}).(terms)
	if ends, has := ctx.Deadline(); has {
		t.until = readingAt(ends, call.expires, time.Now)
	}
	t.class = t.claimed
	if t.claimed == priority.Auto {
		t.class = PriorityExisting
		if call.effect != harmless && call.isBeginning() {
			t.class = PriorityNew
		}
	} else if highest := c.admission.highest.Load(); highest != nil && t.claimed > *highest {
		c.admission.overclaimed.Do(func() {
			c.log(slog.LevelWarn, "calls claim more priority than their user may: see `muster user set --max-priority`",
				"claimed", t.claimed, "given", *highest)
		})
	}
	return t
}

// told is what a connection's voter has been told of its calls' terms.
type told struct {
	understood bool // false if the voter is too old for them
	claimed    Priority
	until      time.Duration
}

// learnPriority takes the voter's answer to CLIENT PRIORITY.
func (c *conn) learnPriority(reply []byte, err error) error {
	var highest Priority
	if text, err := textOf(reply, err); err == nil && highest.UnmarshalText([]byte(text)) == nil {
		c.deadline.told.understood = true
		c.group.client.admission.highest.Store(&highest)
	}
	return nil // an older voter refuses it
}

// A voter may be told a time that is later than a call's own by one part in termsSlack
// of what the call has left. Calls that follow each other closely can then share one.
const termsSlack = 16

// tellTerms appends CLIENT TERMS, unless those in force suit a call that is about to be sent.
func (d *deadline) tellTerms(batch []byte, t terms, now time.Duration, afresh bool) []byte {
	slack := max(t.until-now, 0) / termsSlack
	suits := t.claimed == d.told.claimed && t.until <= d.told.until && d.told.until <= t.until+slack
	if !d.told.understood || !d.known || suits && (!afresh || t.until == 0) {
		return batch
	}
	d.told.claimed, d.told.until = t.claimed, t.until+slack/2
	var until int64
	if t.until != 0 {
		since := d.told.until - d.heardAt
		until = max((d.voterTime+since+since/clockDrift).Milliseconds(), 0) + 2 // both clocks' readings were rounded down
	}
	var digits [20]byte
	batch = appendBulk(append(batch, "*4\r\n$6\r\nCLIENT\r\n$5\r\nTERMS\r\n"...), t.claimed.String())
	return appendBulk(batch, strconv.AppendInt(digits[:0], until, 10))
}
