package frontend

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/store/session"
)

// Commands are sampled only while `muster top` asks. See journal/top.md.
const (
	maxSamples  = 4096
	maxSamplers = 4 // and one more for an operator
)

// A Sample is one command that a leader has taken on, or has refused as overloaded.
type Sample struct {
	// Key is the first that it names, if any. HashSlot may be resp.NoHashSlot.
	Key      string
	HashSlot int
	Writes   bool

	User, ClientName string
	Client           net.Addr
}

// A sampler keeps each command with a chance of one in stride. Whenever it is full, it
// drops each sample with a chance of a half, and doubles the stride. Any thread may use it.
type sampler struct {
	stride atomic.Uint64 // a power of two, which changes under mu

	mu      sync.Mutex
	samples []Sample
}

// BeginSampling returns nil if too many are sampling already. Otherwise end must be called, once. Each
// of its samples stands for stride commands. Any thread may call both.
func (s *Service) BeginSampling() (end func() (_ []Sample, stride int)) {
	return s.sampleInFirst(maxSamplers)
}

// BeginOperatorsSampling is BeginSampling with a place of its own, so that no user can keep an operator out.
func (s *Service) BeginOperatorsSampling() (end func() (_ []Sample, stride int)) {
	return s.sampleInFirst(len(s.samplers))
}

func (s *Service) sampleInFirst(places int) (end func() (_ []Sample, stride int)) {
	own := &sampler{samples: make([]Sample, 0, maxSamples)}
	own.stride.Store(1)
	for i := range places {
		placed := s.samplers[i].CompareAndSwap(nil, own)
		if !placed {
			continue
		}
		s.sampling.Add(1)
		return func() ([]Sample, int) {
			s.samplers[i].Store(nil)
			s.sampling.Add(-1)
			own.mu.Lock()
			defer own.mu.Unlock()
			return slices.Clone(own.samples), int(own.stride.Load())
		}
	}
	return nil
}

// sample offers a command to the samplers, unless it will be read again.
func (c *Conn) sample(admission outcome, cmd *command, op *session.Op, hashSlot int) {
	if admission == postponed {
		return
	}
	draw := rand.Uint64()
	for i := range c.service.samplers {
		if sr := c.service.samplers[i].Load(); sr != nil && sr.wants(draw) {
			sr.add(draw, Sample{
				Key: string(cmd.firstKey(op)), HashSlot: hashSlot, Writes: op.Kind.Writes() && op.Kind != session.Watch,
				User: c.sampledUser(), ClientName: c.name, Client: c.wire.RemoteAddr(),
			})
		}
	}
}

func (c *Conn) sampleTransaction(admission outcome) {
	for _, q := range c.transaction.queue {
		if q.call != nil {
			c.sample(admission, q.pending.command, &q.call.Op, c.transaction.hashSlot)
		}
	}
}

func (cmd *command) firstKey(op *session.Op) []byte {
	switch {
	case cmd.scope&(manyKeys|eachPart) != 0 && len(op.Keys) > 0:
		return op.Keys[0]
	case cmd.scope&oneKey != 0:
		return op.Key
	}
	return nil
}

func (sr *sampler) wants(draw uint64) bool { return draw&(sr.stride.Load()-1) == 0 }

func (sr *sampler) add(draw uint64, s Sample) {
	sr.mu.Lock()
	defer sr.mu.Unlock()
	if !sr.wants(draw) { // another thread has just doubled the stride
		return
	}
	sr.samples = append(sr.samples, s)
	if len(sr.samples) >= maxSamples {
		sr.samples = slices.DeleteFunc(sr.samples, func(Sample) bool { return rand.N(2) == 0 })
		sr.stride.Store(2 * sr.stride.Load())
	}
}
