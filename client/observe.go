package client

import (
	"context"
	"log/slog"
	"time"

	"example.com/muster/internal/config/redact"
)

// A Hook is called as each command begins, with the caller's context, and returns a function that is called
// once when the command has ended. That may be nil. Both run on the path of the call, so keep them quick.
// A method may take several commands, as Lookup does, and the repeats of one command count as one.
type Hook func(context.Context, Command) (done func(Result))

// A Command is what a [Hook] is told at the start. It has no value, which may be a subscriber's secret.
type Command struct {
	// Name is as in the protocol, such as SESSION.UPDATE.
	Name string
	// Key routes it: a session's key, an alias, or a group's anchor.
	Key string
}

// A Result is how a command ended.
type Result struct {
	// Err is nil, or one of this package's errors. Those of a failed condition are no fault.
	Err error
	// Group is the one that had its key at the end.
	Group int
	// Addr is the voter that it last went to, if any.
	Addr string
	// Attempts is 1 unless it was repeated, and 0 if ErrOverloaded kept it from being sent at all.
	Attempts int
	Duration time.Duration
}

// callHook tells the hook, if there is one, that a call begins. The result tells it how the call has ended.
func (c *Client) callHook(ctx context.Context, call *call) func(error) {
	if c.options.Hook == nil {
		return tellNobody
	}
	done, began := c.options.Hook(ctx, Command{call.name(), string(call.key)}), clock()
	return func(err error) {
		r := Result{Err: err, Group: c.groupOf(call.key).number, Attempts: call.attempts, Duration: clock() - began}
		if call.via != nil {
			r.Addr = call.via.addr
		}
		if done != nil {
			done(r)
		}
	}
}

func tellNobody(error) {}

// Stats are a client's counters since Dial, for an application's metrics.
type Stats struct {
	// Retries counts the attempts at commands other than their first.
	Retries uint64
	// Overloads counts the calls that failed with ErrOverloaded.
	Overloads uint64
	// LeaderChanges counts the times that the client turned to another voter.
	LeaderChanges uint64
	// Losses counts the times that a group was found to have lost acknowledged writes. See ErrLost.
	Losses uint64
	// Dials counts the attempts to open a connection.
	Dials uint64
	// Detours is the number of groups whose leader is now reached through a follower.
	Detours int
	// Calls is the number in progress now, which Options.MaxCalls bounds.
	Calls int
}

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	return Stats{
		Retries: c.retries.Load(), Overloads: c.admission.refusals.Load() + c.admission.heldBack.Load(),
		LeaderChanges: c.leaderChanges.Load(),
		Losses:        c.losses.found.Load(), Dials: c.dials.Load(), Calls: int(c.admission.calls.Load()),
		Detours: int(c.detours.Load()),
	}
}

// logBacklog is the number of records that may wait for the logger. Further ones are dropped.
const logBacklog = 1024

// log never waits for the logger, so it may be called with a group's mutex held, and a full pipe delays no failover.
func (c *Client) log(level slog.Level, message string, args ...any) {
	if c.records == nil {
		return
	}
	record := slog.NewRecord(time.Now(), level, "muster: "+message, 0)
	record.Add(args...)
	select {
	case c.records <- record:
	default:
	}
}

// writeLog runs until the client is closed and no record is left.
func (c *Client) writeLog() {
	for handler := redact.Logger(c.options.Logger).Handler(); c.ctx.Err() == nil || len(c.records) > 0; {
		select {
		case record := <-c.records:
			if handler.Enabled(context.Background(), record.Level) {
				_ = handler.Handle(context.Background(), record)
			}
		case <-c.ctx.Done():
		}
	}
}
