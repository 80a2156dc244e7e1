package proxy

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

// One Redis server never fails a read for lack of time, so a program may take a failed read for a bad record, and
// delete the key, as rtpengine does. A read therefore waits for its group. Only two things end that wait:
//
//   - Its program hangs up. The read then gets no reply.
//   - It was pipelined with a write, and a timeout has passed. The read then fails. Had the pipeline's replies
//     been late, or the connection closed, a library would send the write again. See pipeline.go.

const (
	// hangUpGrace is how long reads go on without any answer, once the program's input has ended.
	// A program may close only its sending side, and still want its replies.
	hangUpGrace = 5 * time.Second
	// longestWrite is the same for writes. The Go client repeats each for so long, and
	// with a longer timeout those that wait for each other would each take that long in turn.
	longestWrite = 90 * time.Second
	// Reads share a deadline if theirs are within one part in stretchesPerTimeout.
	stretchesPerTimeout = 16
	// overloadPause follows a call that the Go client has refused without trying.
	overloadPause = 50 * time.Millisecond
)

var errAbandoned = errors.New("the connection has ended")

// A stretch is reads that a connection has sent between two writes, and whose time is over together.
type stretch struct {
	ctx    context.Context
	cancel context.CancelFunc
	ends   time.Time // zero unless a write was pipelined before them
	// members counts the reads in progress, and the connection's reader until it has gone on to another.
	members atomic.Int32
	timer   *time.Timer
}

// joinStretch adds a read, which must later leave. The deadline counts only if its pipeline writes.
func (c *conn) joinStretch(deadline time.Time) *stretch {
	var ends time.Time
	if c.pipeline.writes {
		ends = deadline
	}
	if s := c.stretch; s != nil && (ends.Sub(s.ends).Abs() > c.server.moment() || s.ctx.Err() != nil) {
		c.stretch = nil
		s.leave()
	}
	if c.stretch == nil {
		c.stretch = newStretch(c.wanted, ends)
	}
	c.stretch.members.Add(1)
	return c.stretch
}

func newStretch(wanted context.Context, ends time.Time) *stretch {
	s := &stretch{ends: ends}
	if ends.IsZero() {
		s.ctx, s.cancel = context.WithCancel(wanted)
	} else {
		s.ctx, s.cancel = context.WithDeadline(wanted, ends)
	}
	s.members.Add(1)
	return s
}

// endStretch gives the reads in progress the deadline of the write that follows them, unless they have their own.
func (c *conn) endStretch(deadline time.Time) {
	if s := c.stretch; s != nil && s.members.Load() > 1 {
		if s.ends.IsZero() {
			s.timer = time.AfterFunc(time.Until(deadline), s.cancel)
		}
		c.stretch = nil
		s.leave()
	}
}

func (s *stretch) leave() {
	left := s.members.Add(-1)
	if left == 0 {
		if s.timer != nil {
			s.timer.Stop()
		}
		s.cancel()
	}
}

// noteHangUp ends the connection's commands once they have stopped being answered.
func (c *conn) noteHangUp() {
	known := c.hungUp.Swap(true)
	if known {
		return
	}
	c.onceUnansweredFor(min(hangUpGrace, c.server.cfg.Timeout), c.abandon)
	if c.server.cfg.Timeout > longestWrite {
		c.onceUnansweredFor(longestWrite, c.writeOff)
	}
}

func (c *conn) onceUnansweredFor(d time.Duration, end func()) {
	answered := c.answered.Load()
	time.AfterFunc(d, func() {
		if c.answered.Load() == answered {
			end()
		} else {
			c.onceUnansweredFor(d, end)
		}
	})
}

// sendRead repeats a call until the fleet answers it, or ctx ends.
func (c *conn) sendRead(ctx context.Context, read func() ([]byte, error)) ([]byte, error) {
	err := client.ErrUnavailable
	for ctx.Err() == nil {
		var reply []byte
		reply, err = read()
		_, wasTried := errors.AsType[*client.GroupError](err)
		switch {
		case err == nil:
			c.noteAnswer()
			return reply, nil
		case errors.Is(err, client.ErrLost): // the news must not wait for the command's other parts
			c.server.reportLoss(err)
			return nil, errAbandoned
		case ctx.Err() != nil:
		case !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrClosed):
			return nil, err
		case !wasTried:
			time.Sleep(overloadPause)
		}
	}
	return nil, c.unlessAbandoned(err)
}

// unlessAbandoned is the error of a read that has run out of time. After a hang-up it must not fail the writes behind it.
func (c *conn) unlessAbandoned(err error) error {
	if c.wanted.Err() != nil || c.hungUp.Load() {
		return errAbandoned
	}
	return err
}

// readTogether performs several reads of one hash slot as a transaction, which keeps their order in one round trip.
// It returns nothing if the group refuses that, as it does if one is malformed or all are too large.
func (c *conn) readTogether(ctx context.Context, reads []*request) (replies [][]byte) {
	commands := make([][][]byte, len(reads))
	for i, r := range reads {
		commands[i] = r.words
	}
	reply, err := c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.ReadTogether(ctx, commands) })
	if err != nil || isError(reply) {
		return nil
	}
	for i, element := range elements(reply) {
		replies = append(replies, inProtocol(reads[i].resp3, reads[i].command, c.conclude(bytes.Clone(element), nil)))
	}
	return replies
}
