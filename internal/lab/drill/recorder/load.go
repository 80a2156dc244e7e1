package recorder

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/lab/drill/record"
)

const (
	// hotSessions are in use in a group at once: few, so that clients collide.
	hotSessions = 3
	// sessionUses bounds each session's history, and so the search for its order.
	sessionUses = 200
	// mostGivenUp does so too. Each write that is left in doubt doubles that search.
	mostGivenUp = 4
	// inParallel is how many sessions are read back, or settled, at once.
	inParallel = 64
)

// A group is one group's share of the load. Each has clients of its own, so that
// one that is down does not take the load off the others.
type group struct {
	number int
	tag    string
	saved  atomic.Int64 // writes of the steady load
	hot    [hotSessions]hotSession
}

// A hotSession is one that several clients share, until a fresh one takes its place.
type hotSession struct {
	mu      sync.Mutex
	current *session
	uses    int
}

// A session is a key, and the newest that any client has heard about it.
type session struct {
	group   int
	key     string
	givenUp atomic.Int64 // writes that a crowd has left in doubt

	mu   sync.Mutex
	last knowledge
}

type knowledge struct {
	exists                   bool
	version, fence, oldFence int64
}

func (s *session) known() knowledge {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last
}

func (s *session) learn(command record.Command, reply record.Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch k := &s.last; {
	case reply.Outcome == record.NotFound:
		k.exists = false
	case reply.Outcome == record.OK && reply.Version >= k.version:
		if reply.Fence != k.fence {
			k.oldFence = k.fence
		}
		k.exists, k.version, k.fence = command != record.Delete, reply.Version, reply.Fence
	}
}

// pick returns one of a group's hot sessions.
func (r *Recorder) pick(g *group, random *rand.Rand) *session {
	return r.use(g, &g.hot[random.IntN(hotSessions)])
}

// use returns the session for one more call.
func (r *Recorder) use(g *group, hot *hotSession) *session {
	hot.mu.Lock()
	defer hot.mu.Unlock()
	if hot.uses%sessionUses == 0 || hot.current.givenUp.Load() >= mostGivenUp {
		hot.current, hot.uses = r.newSession(g), 0
	}
	hot.uses++
	return hot.current
}

// anyCall draws from the mix: half reads, and writes of every kind, of which a
// few are meant to fail. No write is unconditional, since that could paper over
// the loss of the one before it.
func (r *Recorder) anyCall(s *session, random *rand.Rand) *call {
	known := s.known()
	switch percent := random.IntN(100); {
	case percent < 50:
		return r.newCall(s, record.Get)
	case percent < 52 || !known.exists:
		return r.newCall(s, record.Create)
	case percent < 55:
		return r.newCall(s, record.Delete)
	case percent < 62:
		return r.newCall(s, record.Handover)
	case percent < 65 && known.oldFence != 0:
		late := r.newCall(s, record.Update)
		late.Fence = known.oldFence
		return late
	}
	return r.newCall(s, record.Update)
}

// Load keeps every group busy until ctx ends.
func (r *Recorder) Load(ctx context.Context) {
	interval := float64(time.Second) * float64(r.Clients*len(r.groups)) / float64(r.Rate)
	var clients sync.WaitGroup
	for n := range r.Clients * len(r.groups) {
		g, random := r.groups[n/r.Clients], rand.New(rand.NewPCG(r.Seed, uint64(n)))
		clients.Go(func() {
			for due := time.Now(); sleep(ctx, time.Until(due)); {
				due = time.Now().Add(time.Duration(2 * interval * random.Float64()))
				c := r.anyCall(r.pick(g, random), random)
				if r.settle(ctx, c); c.Command.Writes() && c.reply.Outcome == record.OK {
					g.saved.Add(1)
				}
			}
		})
	}
	clients.Wait()
}

// group gives a group that a resize has added the load of an older one.
func (r *Recorder) group(number int) *group { return r.groups[number%len(r.groups)] }

// Saved returns how many of the load's writes a group has saved.
func (r *Recorder) Saved(group int) int64 { return r.group(group).saved.Load() }

// ReadBack reads every session that the recorder has used, trying until ctx
// ends. Call it once the rest has stopped.
func (r *Recorder) ReadBack(ctx context.Context) {
	r.mu.Lock()
	sessions := slices.Clone(r.sessions)
	r.mu.Unlock()
	r.settleAll(ctx, r.aimedCalls(sessions, record.ReadBack))
}

func (r *Recorder) aimedCalls(sessions []*session, command record.Command) []*call {
	calls := make([]*call, len(sessions))
	for i, s := range sessions {
		calls[i] = r.newCall(s, command)
		calls[i].aimed = true
	}
	return calls
}

func (r *Recorder) settleAll(ctx context.Context, calls []*call) {
	var clients errgroup.Group
	clients.SetLimit(inParallel)
	for _, c := range calls {
		clients.Go(func() error {
			r.settle(ctx, c)
			return nil
		})
	}
	_ = clients.Wait() // none fails
}
