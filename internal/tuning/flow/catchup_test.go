package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/tuning/timers"
)

const gainForAGiB = 64 << 20

// overLink runs a catch-up beside rounds that need 100 kB every 4 ms, on a link that carries so many bytes in that time.
// It returns the rounds' median time, and how many bytes the catch-up has sent in ten seconds.
func overLink(carries int, usual func(now time.Duration) time.Duration) (median time.Duration, sent int) {
	const pace, round = 4 * time.Millisecond, 25_000
	c := NewCatchUp(&Config{Timing: timers.Default(), Limits: DefaultLimits()}, nil)
	var account Account
	var times []time.Duration
	queued := 0
	for now := pace; now < 11*time.Second; now += pace {
		c.Refill(now, uint64(now))
		c.RoundBegan(now, round, 1<<30)
		queued = max(queued-carries, 0)
		took := usual(now) + pace*time.Duration(queued)/time.Duration(carries)
		queued += 3 * round
		c.Timed(now, took)
		c.Send(now, &account, func() bool { return now > time.Second }, func() int {
			size := c.ChunkBytes(now)
			queued, sent = queued+size, sent+size
			return size
		})
		times = append(times, took)
	}
	slices.Sort(times)
	return times[len(times)/2], sent
}

func TestACatchUpTakesOnlyTheRoomThatThereIs(t *testing.T) {
	const usual = 4 * time.Millisecond
	median, sent := overLink(150_000, func(time.Duration) time.Duration { return usual })
	if spare := 2500 * (150_000 - 75_000); median > usual*4/3 || sent < spare/2 {
		t.Errorf("rounds take %v, and the catch-up has had %d bytes of a spare %d", median, sent, spare)
	}
}

func TestACatchUpIsNotBlamedForOtherDelays(t *testing.T) {
	_, sent := overLink(1<<30, func(now time.Duration) time.Duration { return (2 + now/time.Second*3) * time.Millisecond })
	if sent < 8*gainForAGiB {
		t.Errorf("it has sent only %d MiB", sent>>20)
	}
}

func TestACatchUpIsNotBlamedForAStrayBadMoment(t *testing.T) {
	_, sent := overLink(1<<30, func(now time.Duration) time.Duration {
		if now%(500*time.Millisecond) < 50*time.Millisecond {
			return 20 * time.Millisecond
		}
		return 2 * time.Millisecond
	})
	if sent < 7*gainForAGiB {
		t.Errorf("it has sent only %d MiB", sent>>20)
	}
}

// The round trips are like those on a virtual machine whose host steals a quarter of its time.
func TestACatchUpIsNotBlamedForARestlessMachine(t *testing.T) {
	rng, cfg, s := rand.New(rand.NewPCG(1, 2)), &Config{Timing: timers.Default()}, newSpare()
	const calm, windows, gain = 20, 1000, 1 << 20
	var now time.Duration
	var allowed int64
	for window := range calm + windows {
		took := time.Duration(15 * math.Exp(0.6*rng.NormFloat64()) * float64(time.Millisecond))
		if window >= calm {
			s.used, allowed = true, allowed+s.allows(gain, 0)
		}
		for range windowSamples {
			now += took
			s.add(cfg, now, took)
		}
	}
	if allowed < windows*gain*3/4 {
		t.Errorf("it has had only %d%% of its gain", 100*allowed/(windows*gain))
	}
}
