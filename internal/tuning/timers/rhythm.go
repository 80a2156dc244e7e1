package timers

import "time"

// A busy leader keeps a rhythm: it promises each follower a message within [Timing.Promised], and repeats a
// heartbeat if it has nothing else to say. So any longer silence is a stall, here or there, or on the way.

// Promised returns the longest silence that a busy leader allows itself toward a prompt follower, or toward another.
func (t *Timing) Promised(prompt bool) time.Duration {
	if prompt {
		return t.Pulse
	}
	return t.Lag + t.Pulse/2
}

// A rhythm is what a follower has learned of its busy leaders' silences. Its time passes only while it hears one.
// Stalls belong to the machines more than to a leader, so it outlasts a term.
type rhythm struct {
	// heard is that time, and steadyAt is when it will have shown enough.
	heard, steadyAt time.Duration
	// longest has the longest silence of the present window, which ends at windowEnds, and that of the one before.
	longest    [2]time.Duration
	windowEnds time.Duration
}

// A stall is forgotten after one or two windows, of so many times Timing.Settle.
// One that has cost a needless election is remembered for longer.
const windowSettles, regretSettles = 3, 360

func (r *rhythm) add(t *Timing, silence, allowed time.Duration) {
	r.heard += min(silence, t.Suspect)
	if r.heard >= r.windowEnds {
		r.longest, r.windowEnds = [2]time.Duration{0, r.longest[0]}, r.heard+windowSettles*t.Settle
	}
	r.longest[0] = max(r.longest[0], silence-allowed)
}

// doubt has the follower use its longest wait, until it has heard its leaders for so much longer.
func (r *rhythm) doubt(d time.Duration) { r.steadyAt = max(r.steadyAt, r.heard+d) }

// wait returns the silence after which a prompt follower suspects its leader.
func (r *rhythm) wait(t *Timing) time.Duration {
	if r.heard < r.steadyAt {
		return t.Suspect
	}
	return min(max(t.Quick, max(r.longest[0], r.longest[1])*5/2), t.Suspect)
}
