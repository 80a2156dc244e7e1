package proxy

import (
	"context"
	"strings"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Most programs send one command on a connection, and wait for its reply. Such a command has no order to keep, so it needs no job,
// goroutine, timer or place in the outbox: the reader begins its call, and one of the postmen writes its reply.
// As soon as anything else happens, it becomes an ordinary job whose first call is under way: when more
// input comes or the input ends, if the call fails, or after readAheadAfter. See journal/the-proxys-speed.md.

// A lone is such a command. It is also its call's context, which never ends: a job stops the call instead.
type lone struct {
	context.Context
	conn     *conn
	command  *command
	words    [][]byte
	hashSlot int
	resp3    bool
	priority client.Priority
	arrived  time.Time
	began    time.Time
	room     room
	call     client.Begun

	// The outcome is set before the lone is given to a postman.
	reply []byte
	err   error
	// answered is made when it becomes a job, under solo.mu.
	answered chan struct{}

	bytes []byte // of the words
}

// A solo is a connection's part in this. The reader calls endSolo before it handles more input.
// So while there is a lone, whoever holds mu may use the fields that are otherwise only the reader's.
type solo struct {
	mu   sync.Mutex
	lone *lone
	// wary is how many more commands go the ordinary way, since the program has not waited for a lone's reply.
	// Its writes can then be linked. Only the reader uses it.
	wary int
}

const wariness = 64

var idleLones = sync.Pool{New: func() any { return new(lone) }}

func (l *lone) Deadline() (time.Time, bool) {
	return l.began.Add(l.conn.server.cfg.Timeout), l.command.writes()
}

// beginAlone begins a command that has keys as a lone, and reports whether it could.
func (c *conn) beginAlone(cmd *command, words [][]byte) bool {
	if c.solo.wary > 0 {
		c.solo.wary--
		return false
	}
	s := c.server
	if !cmd.isPlain(words) || sizeOf(words) > minInput || !c.isIdle() {
		return false
	}
	l := idleLones.Get().(*lone)
	l.bytes, l.words = cmd.appendOwn(l.bytes[:0], l.words[:0], c.prefix(), words)
	l.hashSlot, l.began = keyspace.HashSlot(l.words[1]), time.Now()

	c.solo.mu.Lock()
	defer c.solo.mu.Unlock()
	group, late := s.cfg.Fleet.GroupOf(l.hashSlot)
	// The intake's timer was set when the input arrived, and must still be running.
	usual := !late && time.Since(c.in.arrived) < readAheadAfter/2 && !s.departures.holdUp(c.precedenceIn([]int{l.hashSlot}))
	usual = usual && !s.givenUp.has(cmd.fingerprint(l.words), c.onset())
	taken := usual && len(l.words[1]) <= session.MaxKey && s.takeFreeRoomIn(&l.room, group, costOf(sizeOf(l.words), 1))
	if !taken {
		idleLones.Put(l)
		return false
	}
	l.Context, l.conn, l.command, l.resp3, l.priority, l.arrived = context.Background(), c, cmd, c.resp3, c.priority, c.in.arrived
	if l.priority != 0 {
		l.Context = client.WithPriority(l.Context, l.priority)
	}
	c.solo.lone = l
	l.call = s.cfg.Fleet.Begin(l, l.words, cmd.writes(), l)
	return true
}

// isIdle reports whether the command that is being read is all that the connection has, and has had no trouble.
func (c *conn) isIdle() bool {
	more := len(c.input.unparsed()) > 0 || c.in.cutShort || c.pipeline.ahead > 0
	if c.failedSince(c.in.arrived) {
		return false
	}
	return !more && !c.timedOut.Load() && c.server.cfg.Timeout > 2*readAheadAfter && c.out.isEmpty() && c.jobs.isEmpty() && c.maySend()
}

// Take implements client.Taker.
func (l *lone) Take(reply []byte, err error) {
	l.reply, l.err = append(l.reply[:0], reply...), err
	l.conn.server.postmen.add(l)
}

// deliver answers a lone whose call has ended, or has its job do so.
func (l *lone) deliver() {
	c := l.conn
	c.solo.mu.Lock()
	defer c.solo.mu.Unlock()
	if c.solo.lone == l && (l.err != nil || resp.IsNotKept(l.reply) || l.command.mayTakeAlias(l.words) && c.server.cfg.Fleet.MayHaveLost()) {
		c.makeJob()
	}
	if l.answered != nil {
		close(l.answered)
		return
	}
	c.solo.lone = nil
	c.noteAnswer()
	l.room.release()
	c.out.sendAtOnce(inProtocol(l.resp3, l.command, c.conclude(l.reply, nil)))
	l.command.seconds.Observe(time.Since(l.began).Seconds())
	if cap(l.reply) <= minInput {
		l.conn, l.call = nil, nil
		idleLones.Put(l)
	}
}

// endSolo makes a job of the lone, if there is one, and reports whether there was.
func (c *conn) endSolo() bool {
	c.solo.mu.Lock()
	defer c.solo.mu.Unlock()
	had := c.solo.lone != nil
	if had {
		c.makeJob()
	}
	return had
}

// makeJob needs solo.mu. It never waits, since the connection has no other job.
func (c *conn) makeJob() {
	l := c.solo.lone
	c.solo.lone, l.answered = nil, make(chan struct{})
	r := &request{
		command: l.command, hashSlots: []int{l.hashSlot}, keys: 1, writes: l.command.writes(), ordered: !c.sequence.unordered,
		arrived: l.arrived, began: l.began, sent: l.began, priority: l.priority, room: &l.room, print: l.command.fingerprint(l.words),
	}
	_ = c.jobs.window.Acquire(context.Background(), r.width())
	c.sequence.group = c.groupOf(r)
	deadline, _ := l.Deadline()
	if r.writes {
		r.ctx, r.done = context.WithDeadline(c.owed, deadline)
		r.release = r.room.release
	} else {
		s := c.joinStretch(deadline)
		r.ctx, r.done, r.release = s.ctx, s.leave, c.keepWhileTimely(r.room, r.hashSlots, false)
	}
	c.expectAnswer(r)
	j, _ := c.jobs.add(r, r.hashSlots)
	c.jobs.putLast(j)
	go func() {
		ctx, done := c.callContext(r)
		reply, err := l.goOn(ctx)
		done()
		c.answer(r, inProtocol(l.resp3, l.command, c.conclude(reply, err)))
		j.timedOut = r.ctx.Err() != nil
		c.jobs.end(j, r.hashSlots)
		c.finish(r)
	}()
}

// goOn is conn.send, with the call that is under way as its first.
func (l *lone) goOn(ctx context.Context) ([]byte, error) {
	defer l.call.Stop() // a read may be given up unseen
	defer context.AfterFunc(ctx, l.call.Stop)()
	first := true
	return l.conn.sendBy(ctx, l.command, l.words, func(ctx context.Context) ([]byte, error) {
		if !first {
			return l.conn.server.call(ctx, l.command, l.words)
		}
		first = false
		<-l.answered
		switch {
		case l.err == nil:
			return l.reply, nil
		case ctx.Err() == context.DeadlineExceeded:
			return nil, outOfTime{l.err}
		}
		return nil, l.err
	})
}

// outOfTime is the error of a call that was stopped because of its deadline, and says so.
type outOfTime struct{ error }

func (e outOfTime) Unwrap() error { return e.error }

func (e outOfTime) Error() string {
	return strings.ReplaceAll(e.error.Error(), context.Canceled.Error(), context.DeadlineExceeded.Error())
}
