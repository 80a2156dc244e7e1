package sim

import (
	"reflect"
	"testing"
	"time"

	"example.com/muster/internal/tuning/timers"
)

// drawTiming gives each value its default, or anything from nothing to days.
func drawTiming(w *World, absurd float64) timers.Timing {
	t := timers.Default()
	for _, field := range reflect.ValueOf(&t).Elem().Fields() {
		if field.Kind() == reflect.Bool {
			field.SetBool(w.rng.chance(absurd))
		} else if usual := time.Duration(field.Int()); w.rng.chance(absurd) {
			field.SetInt(int64(pick(w.rng, 0, 1, usual/100, w.rng.upTo(usual), w.rng.upTo(10*usual), 100*usual, 100*time.Hour)))
		}
	}
	return t
}

// Timing may cost any amount of time, and never a promise. Every process has values of its own.
// The group need make no progress meanwhile, and must recover once its processes have sensible ones.
func TestThePromisesHoldWhateverTheTiming(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 24), func(w *World) { anyTiming(w, func() { w.Be(LoneWitness) }) }))
}

func TestThePromisesHoldWithWitnessesWhateverTheTiming(t *testing.T) {
	printIfVerbose(play(t, 4*scriptSeeds(), func(w *World) { anyTiming(w, func() { w.AddWitnesses(2) }) }))
}

func anyTiming(w *World, addNeighbours func()) {
	m, absurd := newAdversary(w), pick(w.rng, 0.1, 0.3, 1)
	w.referee.promises = map[uint64]int{}
	addNeighbours()
	w.Form()
	w.StartLoad(pick(w.rng, 100*ms, 300*ms))
	w.drawTiming = func() timers.Timing { return drawTiming(w, absurd) }
	for _, p := range w.Processes() {
		p := p.Restart()
		w.Within(second, p.Seated)
	}
	m.begin()
	w.Run(2*second + w.rng.upTo(6*second))
	w.drawTiming = nil
	w.Settle()
}

func TestOneSettingDecidesHowSoonALeaderIsSuspected(t *testing.T) {
	for _, silence := range []time.Duration{50 * ms, 70 * ms, 500 * ms, 2 * second} {
		variant(t, silence.String(), func(w *World) {
			w.Timing = timers.Suspecting(silence)
			a, b, c, d, e := serving(w)
			w.Idle(time.Hour)
			writeSteadily(w, second+5*silence, a, b, c, d, e)
			w.Run(second + silence)
			before := elections(w)
			stall(w, silence*3/4, a)
			w.Run(silence)
			w.Require("a shorter silence causes no election", elections(w) == before)
			took := failoverTime(w, a, b, c, d, e)
			w.Require("another leads soon after that silence", took > silence-10*ms && took < silence*9/8+20*ms)
			w.Throughout(time.Minute, "an idle group keeps a leader", func() bool { return elections(w) <= before+2 })
		})
	}
}
