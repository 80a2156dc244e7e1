package recorder

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/drill/record"
)

const (
	crowdClients = 200
	// crowdDeadline is how long each of a crowd's callers waits.
	crowdDeadline = time.Second
	// One caller in emergencyEvery makes emergency calls, with emergencyGap between them.
	// Those wait for as long as the steady load does, so some calls are answered however slow the disks are.
	emergencyEvery, emergencyGap = 50, 250 * time.Millisecond
	// For every patientEvery callers there is one more, whose calls are ordinary but wait as long as those.
	patientEvery = 50
)

// A Crowd overloads one group through the Go client. A call is recorded as one exchange, however often the client has
// sent it, and the client is taken at its word: the checks fail if a write that it called not applied is ever seen.
type Crowd struct {
	// These count its calls by their outcomes.
	Answered, Refused, InDoubt atomic.Int64
	// Ordinary counts the answered calls that were no emergency.
	Ordinary atomic.Int64

	recorder *Recorder
	group    *group
	clients  []*client.Client
}

// NewCrowd connects to a group's voters.
func (r *Recorder) NewCrowd(ctx context.Context, group int, addrs []string) (*Crowd, error) {
	crowd := &Crowd{recorder: r, group: r.group(group)}
	for range crowdClients {
		c, err := client.Dial(ctx, client.Options{Addrs: addrs, TLS: r.trust, Password: r.password})
		if err != nil {
			crowd.close()
			return nil, err
		}
		crowd.clients = append(crowd.clients, c)
	}
	return crowd, nil
}

func (c *Crowd) close() {
	for _, client := range c.clients {
		client.Close()
	}
}

// Run has so many callers make one call after another until ctx ends, and then closes the crowd. Each two share a session.
func (c *Crowd) Run(ctx context.Context, callers int) {
	defer c.close()
	r := c.recorder
	var running sync.WaitGroup
	var shared *hotSession
	for n := range callers + callers/patientEvery {
		if n%2 == 0 {
			shared = new(hotSession)
		}
		hot, random, store := shared, rand.New(rand.NewPCG(r.Seed, uint64(n))), client.Bytes(c.clients[n%len(c.clients)])
		calls, gap, deadline := context.WithoutCancel(ctx), time.Duration(0), crowdDeadline
		emergency := n < callers && random.IntN(emergencyEvery) == 0
		if emergency {
			calls, gap, deadline = client.WithPriority(calls, client.PriorityEmergency), emergencyGap, persistence
		} else if n >= callers {
			deadline = persistence
		}
		running.Go(func() {
			for sleep(ctx, gap) {
				outcome := c.perform(calls, deadline, store, r.anyCall(r.use(c.group, hot), random))
				if outcome.Answered() && !emergency {
					c.Ordinary.Add(1)
				}
			}
		})
	}
	running.Wait()
}

func (c *Crowd) perform(ctx context.Context, deadline time.Duration, store *client.Store[[]byte], call *call) record.Outcome {
	ctx, cancel := context.WithTimeout(ctx, deadline)
	defer cancel()
	r := c.recorder
	from := r.log.Now()
	fields, err := r.callGoClient(ctx, store, call)
	span := record.Span{From: from, Until: r.log.Now()}
	reply := record.Reply{Outcome: outcomeOfGoClient(err)}
	if err == nil {
		reply = r.parse(call.Command, fields)
	}
	r.log.Exchange(record.Exchange{Request: call.Request, Reply: reply, To: "the Go client", Span: span, Aimed: true})
	call.session.learn(call.Command, reply)
	switch {
	case reply.Outcome.Answered():
		c.Answered.Add(1)
	case reply.Outcome.InDoubt():
		c.InDoubt.Add(1)
		call.session.givenUp.Add(1)
	default:
		c.Refused.Add(1)
	}
	return reply.Outcome
}

// callGoClient returns the fields that the voter's reply had.
func (r *Recorder) callGoClient(ctx context.Context, store *client.Store[[]byte], c *call) (_ []any, err error) {
	var stamp client.Stamp
	switch version := client.IfVersion(c.IfVersion); c.Command {
	case record.Create:
		stamp, err = store.Create(ctx, c.Key, c.Owner, []byte(r.value(c.ID)), client.TTL(lifetime))
	case record.Update:
		stamp, err = store.Update(ctx, c.Key, c.Fence, []byte(r.value(c.ID)), version)
	case record.Handover:
		stamp, err = store.HandoverWith(ctx, c.Key, c.Fence, c.Owner, []byte(r.value(c.ID)), version)
	case record.Delete:
		stamp, err = store.Delete(ctx, c.Key, c.Fence, version)
	default:
		s, err := store.Get(ctx, c.Key)
		return []any{string(s.Value), s.Version, s.Owner, s.Fence, nil}, err
	}
	return []any{stamp.Version, stamp.Fence}, err
}

func outcomeOfGoClient(err error) record.Outcome {
	for _, known := range []struct {
		err     error
		outcome record.Outcome
	}{
		{client.ErrLost, record.Garbled}, {client.ErrUnknown, record.Unknown}, {client.ErrUnavailable, "TRYAGAIN"},
		{client.ErrExists, record.Exists}, {client.ErrNotFound, record.NotFound},
		{client.ErrFenced, record.Fenced}, {client.ErrConflict, record.Conflict},
	} {
		if errors.Is(err, known.err) {
			return known.outcome
		}
	}
	return record.Garbled
}
