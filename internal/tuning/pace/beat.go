package pace

import "time"

// A witness pays for each round, and little for each note in it. So light groups that share one begin their rounds
// together, on a beat of the wall clock, and it waits a moment for their notes. That halves its cost. Clocks
// that disagree only lose the saving. Busy groups and busy machines keep no beat, since all their syncs would
// reach the disk at once. journal/rounds-by-rate.md has the measurements.
const (
	Beat = 4 * time.Millisecond
	// gathering is how long after a beat nearly all the notes have arrived.
	gathering = 800 * time.Microsecond
)

// A Phase is how long ago the last beat was.
type Phase time.Duration

// PhaseOf returns the phase of a moment.
func PhaseOf(wall time.Time) Phase { return Phase(time.Duration(wall.Nanosecond()) % Beat) }

// KeepBeat moves the round after the one that has just begun to the nearest beat, if this group is
// light and the interval is nearly a beat or more. No express round then comes before it.
func (p *Pacer) KeepBeat(phase Phase, interval time.Duration) {
	if interval >= Beat*5/8 && p.Rate() <= lightRate {
		p.due, p.credit = p.BeganAt+(time.Duration(phase)+interval).Round(Beat)-time.Duration(phase), 0
	}
}

// Gathers returns how much longer a witness waits for the notes of the last beat.
func (phase Phase) Gathers() time.Duration { return max(gathering-time.Duration(phase), 0) }
