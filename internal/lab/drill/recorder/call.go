package recorder

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/store/writeid"
)

// A call is a request, and the last reply to it.
type call struct {
	record.Request
	session *session
	aimed   bool
	// datedID is the ID that is sent. The record has only the name in it.
	datedID string
	reply   record.Reply
}

// newCall makes a request that is conditional on what is known of the session.
func (r *Recorder) newCall(s *session, command record.Command) *call {
	id := strconv.FormatInt(r.lastID.Add(1), 36)
	c := &call{session: s, datedID: writeid.Dated(time.Now(), id), Request: record.Request{ID: id, Command: command, Group: s.group, Key: s.key}}
	if command == record.Create || command == record.Handover {
		c.Owner = "owner-" + id
	}
	if command.Writes() && command != record.Create {
		known := s.known()
		c.Fence, c.IfVersion = known.fence, known.version
	}
	return c
}

// settle sends a call through the cluster client until it is answered. If ctx
// ends first, a write may be left in doubt, which the checks allow for.
func (r *Recorder) settle(ctx context.Context, c *call) {
	for began := time.Now(); !c.Command.Writes() || time.Since(began) < persistence; {
		r.send(ctx, r.cluster, c)
		if c.reply.Outcome.Answered() || c.reply.Outcome == record.TooLate {
			return
		}
		r.cluster.ReloadState(ctx)
		if !sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
}

// send hands calls to a client once: in a pipeline, if there are several.
func (r *Recorder) send(ctx context.Context, client redis.UniversalClient, calls ...*call) {
	ctx = context.WithValue(ctx, callsKey{}, calls)
	if len(calls) == 1 {
		client.Do(ctx, r.arguments(calls[0])...)
		return
	}
	pipeline := client.Pipeline()
	for _, c := range calls {
		pipeline.Do(ctx, r.arguments(c)...)
	}
	_, _ = pipeline.Exec(ctx) // the tap has seen each command's error
}

func (r *Recorder) arguments(c *call) []any {
	switch c.Command {
	case record.Create:
		return []any{"SESSION.CREATE", c.Key, c.Owner, r.value(c.ID), "TTL", lifetime.Milliseconds(), "ID", c.datedID}
	case record.Update:
		return []any{"SESSION.UPDATE", c.Key, c.Fence, r.value(c.ID), "IFVERSION", c.IfVersion, "ID", c.datedID}
	case record.Handover:
		return []any{"SESSION.HANDOVER", c.Key, c.Fence, c.Owner, "IFVERSION", c.IfVersion, "VALUE", r.value(c.ID), "ID", c.datedID}
	case record.Delete:
		return []any{"SESSION.DELETE", c.Key, c.Fence, "IFVERSION", c.IfVersion, "ID", c.datedID}
	}
	return []any{"SESSION.GET", c.Key}
}

// value is a write's ID, then noise that follows from it: a reader can check
// every byte, and record just the ID.
func (r *Recorder) value(id string) string {
	hash := fnv.New64a()
	hash.Write([]byte(id))
	noise := rand.NewPCG(hash.Sum64(), 0)
	value := append(make([]byte, 0, r.ValueBytes), id+" "...)
	for len(value) < r.ValueBytes {
		value = append(value, byte(noise.Uint64()))
	}
	return string(value)
}

// A tap sits between go-redis and one process. There it sees every sending,
// also those that the cluster client makes of its own accord after a redirect
// or a lost connection.
type tap struct {
	*Recorder
	*endpoint
}

// callsKey finds in a context the calls that are being sent.
type callsKey struct{}

func (r *Recorder) tap(client *redis.Client) {
	client.AddHook(tap{r, &endpoint{name: client.Options().Addr}})
}

func (t tap) DialHook(next redis.DialHook) redis.DialHook { return t.follow(next) }

func (t tap) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error {
		from, moves := t.log.Now(), t.moveCount()
		err := next(ctx, cmd)
		t.note(ctx, from, t.addrSince(moves), 0, cmd, err)
		return err
	}
}

func (t tap) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		from, moves := t.log.Now(), t.moveCount()
		err := next(ctx, cmds)
		for i, cmd := range cmds {
			t.note(ctx, from, t.addrSince(moves), i, cmd, cmd.Err())
		}
		return err
	}
}

// note records an exchange, unless it is the client's own, such as HELLO.
func (t tap) note(ctx context.Context, from time.Duration, to string, i int, cmd redis.Cmder, err error) {
	if !strings.HasPrefix(cmd.Name(), "session.") {
		return
	}
	c := ctx.Value(callsKey{}).([]*call)[i]
	if c.reply = (record.Reply{Outcome: outcome(err)}); err == nil {
		c.reply = t.parse(c.Command, cmd.(*redis.Cmd).Val())
	}
	span := record.Span{From: from, Until: t.log.Now()}
	t.log.Exchange(record.Exchange{Request: c.Request, Reply: c.reply, To: to, Span: span, Aimed: c.aimed})
	c.session.learn(c.Command, c.reply)
}

func outcome(err error) record.Outcome {
	if errors.Is(err, redis.Nil) {
		return record.NotFound
	}
	if reply, ok := errors.AsType[redis.Error](err); ok {
		word, _, _ := strings.Cut(reply.Error(), " ")
		return record.Outcome(word)
	}
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return record.Unsent
	}
	return record.Lost
}

func (r *Recorder) parse(command record.Command, raw any) record.Reply {
	fields, _ := raw.([]any)
	reply := record.Reply{Outcome: record.OK}
	switch {
	case command.Writes() && len(fields) == 2:
		reply.Version, _ = fields[0].(int64)
		reply.Fence, _ = fields[1].(int64)
	case !command.Writes() && len(fields) == 5:
		value, _ := fields[0].(string)
		if reply.Value, _, _ = strings.Cut(value, " "); value != r.value(reply.Value) {
			break
		}
		reply.Version, _ = fields[1].(int64)
		reply.Owner, _ = fields[2].(string)
		reply.Fence, _ = fields[3].(int64)
	}
	if reply.Version <= 0 || reply.Fence <= 0 {
		return record.Reply{Outcome: record.Garbled, Value: fmt.Sprintf("%.60q", raw)}
	}
	return reply
}
