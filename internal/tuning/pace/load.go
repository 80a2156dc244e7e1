package pace

import (
	"cmp"
	"time"
)

// A Load says how busy a process and its machine have lately been. It is the one measure of that: whatever
// adapts to load is given this value, and the simulator chooses it. The zero value is an idle machine.
type Load struct {
	// Machine is the share that is in use, by anybody, of the processor time that this process may have.
	Machine float64
	// Own is how many processors this process has used.
	Own float64
	// Room is how many processors this process could have, or 0 if that is unknown.
	Room float64
	// Stolen is the share that a virtual machine's host withholds of the time for which its processors want to run.
	Stolen float64
	// TLSClients is how many are connected to this process, or are in their handshakes.
	TLSClients int
}

// Toward returns the load after a measurement of some time. Rounds follow the load and also cause it, so quick whole steps would oscillate.
func (l Load) Toward(measured Load, over time.Duration) Load {
	const wholeStep = 750 * time.Millisecond
	step := min(float64(over)/float64(wholeStep), 1)
	toward := func(from, to float64) float64 { return from + step*(to-from) }
	return Load{
		Machine: toward(l.Machine, min(max(measured.Machine, 0), 1)), Own: measured.Own,
		Room: toward(cmp.Or(l.Room, measured.Room), measured.Room), Stolen: toward(l.Stolen, measured.Stolen), TLSClients: measured.TLSClients,
	}
}

// queued is the length of the queue for a processor, in a simple model. It is one on a machine that is half busy.
func (l Load) queued() float64 { return l.Machine / max(1-l.Machine, 0.01) }

// HasRoom reports whether work that shortens a wait is unlikely to lengthen another.
func (l Load) HasRoom() bool { return l.Machine < 0.5 }

// Saturated reports whether a thread that wakes is unlikely to find an idle processor.
func (l Load) Saturated() bool { return l.Machine >= 0.9 }

// WouldSwampSuccessor reports whether a new leader on such a machine would need over a second for the handshakes of this one's clients.
// It would seem slow or dead meanwhile, and be replaced in turn.
func (l Load) WouldSwampSuccessor() bool {
	const handshakesPerSecond, leastRoom = 1000, 0.25
	return l.Saturated() && float64(l.TLSClients) > handshakesPerSecond*max(l.Room, leastRoom)
}
