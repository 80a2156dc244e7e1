package sim

import (
	"math/rand/v2"
	"time"
)

// rng is the only source of chance in a run.
type rng struct{ *rand.Rand }

func (r rng) chance(p float64) bool { return p > 0 && r.Float64() < p }

// upTo returns a duration below limit.
func (r rng) upTo(limit time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(max(limit, 1))))
}

// span returns a duration below one of the limits, so that short ones are common
// and long ones happen.
func (r rng) span(limits ...time.Duration) time.Duration { return r.upTo(pick(r, limits...)) }

// Read makes rng an io.Reader, for keys, seals and names.
func (r rng) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return len(b), nil
}

func pick[T any](r rng, from ...T) T { return from[r.IntN(len(from))] }
