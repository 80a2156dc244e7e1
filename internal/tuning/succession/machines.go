package succession

import (
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/pace"
)

// A busy leader's own work delays its pings, and that work would follow leadership. So its pings always look worse than a
// follower's, and cannot tell a slow machine from a quick one. The machines are therefore compared too, by how fast each
// would do that work. Voters that share a machine, or whose machines are equally full, come out alike.

const (
	// bursts is how many times its average the work needs, so as not to wait for a processor.
	bursts = 3
	// ample is the same with the work of carrying its packets. Two busy leaders on eight cores fall behind with three idle.
	ample = 5
	// A leader leaves for a machine that is quickerBy times as fast, and does not return to one that is slowerBy times as slow.
	quickerBy, slowerBy = 1.25, 1.15
)

// A machineTable has what the voters have said of their machines during one measurement.
type machineTable struct {
	// work is the most processors that this process has used.
	work float64
	// busy has the share of each voter's processors that is in use, in percent.
	busy [roster.MaxSlots]uint8
	// least and most are the extremes of each one's reports.
	least, most [roster.MaxSlots]machine
}

// A machine has room for so many processors' work, and runs for a share of the time that it wants to. It is zero if unreported.
type machine struct{ room, runs float64 }

func (t *machineTable) enter(slot int, ping *Ping) {
	t.busy[slot] = ping.Busy
	if ping.Room == 0 {
		return
	}
	now, least, most := machine{float64(ping.Room) / 100, 1 - float64(ping.Stolen)/100}, &t.least[slot], &t.most[slot]
	if least.room == 0 {
		*least = now
	}
	*least, *most = machine{min(least.room, now.room), min(least.runs, now.runs)}, machine{max(most.room, now.room), max(most.runs, now.runs)}
}

// speed returns the share of full speed at which a machine would do the work. A lack of room counts twice,
// since a leader that lacks it does less than it is asked to, and so the work is larger than it seems.
func (t *machineTable) speed(m machine) float64 {
	fits := min(m.room/(ample*t.work), 1)
	return m.runs * fits * fits
}

func (t *machineTable) worst(slot int) float64 { return t.speed(t.least[slot]) }
func (t *machineTable) best(slot int) float64  { return t.speed(t.most[slot]) }

func (t *machineTable) reported(a, b int) bool {
	return t.work > 0 && t.least[a].room > 0 && t.least[b].room > 0
}

// isLight reports whether the work would not delay a slot's pings. It would from a third of a processor, since one thread does most of it.
func (t *machineTable) isLight(slot int) bool { return bursts*t.work+float64(t.busy[slot])/100 < 1 }

func (t *machineTable) isSaturated(slot int) bool {
	return pace.Load{Machine: float64(t.busy[slot]) / 100}.Saturated()
}

// quicker reports whether another machine would do the leader's work much faster, at its worst moment and the leader's best.
func (t *machineTable) quicker(other, leader int) bool {
	return t.reported(other, leader) && t.worst(other) > quickerBy*t.best(leader)
}

// slower reports whether another machine would do a busy leader's work more slowly. The pings of any other leader can tell.
func (t *machineTable) slower(other, leader int) bool {
	return t.reported(other, leader) && isHeavy(t.work) && slowerBy*t.worst(other) < t.best(leader)
}

// isHeavy reports whether so much work delays a leader's pings on any machine.
func isHeavy(work float64) bool { return bursts*work >= 1 }

// outdo reports whether some machine, as it was measured, is much quicker than a busy leader's own has become.
func (t *machineTable) outdo(leader int, now pace.Load) bool {
	for other := range t.least {
		if other != leader && t.reported(other, leader) && t.worst(other) > quickerBy*t.speed(machine{now.Room, 1 - now.Stolen}) {
			return isHeavy(t.work)
		}
	}
	return false
}
