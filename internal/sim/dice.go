package sim

import (
	"math/rand/v2"
	"time"
)

// dice is the only source of chance in a run.
type dice struct{ *rand.Rand }

func (d dice) odds(p float64) bool { return p > 0 && d.Float64() < p }

// upTo returns a duration below limit.
func (d dice) upTo(limit time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(max(limit, 1))))
}

// span returns a duration below one of the limits, so that short ones are common
// and long ones happen.
func (d dice) span(limits ...time.Duration) time.Duration { return d.upTo(pick(d, limits...)) }

// Read makes dice an io.Reader, for keys, seals and names.
func (d dice) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(d.Uint32())
	}
	return len(b), nil
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
