package succession

import (
	"math"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// Ping is a request with Sent and what its sender has measured, a reply with Echo, or a notice
// that the sender should not lead, because it is Slow or lacks an owner.
type Ping struct {
	Sent, Echo time.Duration `json:",omitzero"`
	Latencies  Latencies     `json:",omitzero"`
	HoldUps    HoldUps       `json:",omitzero"`
	Slow       bool          `json:",omitzero"`
	Busy       uint8         `json:",omitzero"` // percent of the sender's processors
	// Room and Stolen are those of the sender's [pace.Load], in hundredths.
	Room   uint32 `json:",omitzero"`
	Stolen uint8  `json:",omitzero"`
}

// Only one ping in pingsPerReport has HoldUps, which take long to parse.
const pingsPerReport = 4

// A Pinger measures how quickly each voter would lead. A leader that is slow
// cannot tell by itself whether another would be faster, because followers never
// speak to each other. So for a moment it has all ping one another.
type Pinger struct {
	*timers.Clock
	Slot int
	// Send sends a ping to a slot's voter.
	Send func(slot int, p *Ping)

	until, next time.Duration
	sent        int
	nextDecline timers.Timer
	meter       latencyMeter
	holdUps     holdUpMeter
	table       latencyTable
	records     [roster.MaxSlots]record
}

// runUntil begins a measurement, or prolongs the one under way.
func (p *Pinger) runUntil(t time.Duration) {
	if p.Now >= p.until {
		p.meter, p.holdUps, p.table = latencyMeter{}, holdUpMeter{}, latencyTable{shape: p.Shape}
		p.next = max(p.next, p.Now)
	}
	p.until = t
}

// Work sends the pings that are due. A member that is unfit to lead says so. It may still campaign.
func (p *Pinger) Work(unfit bool) {
	if unfit && p.nextDecline.Over() {
		p.nextDecline = p.NextReminder()
		p.decline()
	}
	if p.Now >= p.until || p.Now < p.next {
		return
	}
	p.next = max(p.next, p.Now-p.interval()/2) + p.interval()
	p.meter.Add(p.Slot, p.Disk.Sync)
	ping := &Ping{Sent: p.Now, Latencies: p.meter.Usual(p.Now)}
	ping.Busy, ping.Room, ping.Stolen = uint8(100*p.Load.Machine), uint32(math.Ceil(100*p.Load.Room)), uint8(100*p.Load.Stolen)
	p.table.machines.work = max(p.table.machines.work, p.Load.Own)
	p.sent++
	if p.sent%pingsPerReport == 0 {
		ping.HoldUps = p.holdUps.counts
	}
	p.enter(p.Slot, ping)
	p.pingAll(ping)
}

// decline asks the other voters not to hand leadership to this one for a while.
func (p *Pinger) decline() { p.pingAll(&Ping{Slow: true}) }

func (p *Pinger) enter(slot int, ping *Ping) {
	p.table.usual[slot] = ping.Latencies
	p.table.machines.enter(slot, ping)
	if ping.HoldUps != (HoldUps{}) {
		p.table.holdUps.of[slot] = ping.HoldUps
	}
}

func (p *Pinger) interval() time.Duration { return p.Timing.Heartbeat / 2 }

// SetAlarm asks for the turns that a measurement needs.
func (p *Pinger) SetAlarm(a *timers.Alarm) {
	if p.Now < p.until {
		a.By(p.next, p.until)
	}
}

func (p *Pinger) pingAll(ping *Ping) {
	for slot := range p.Shape.Slots() {
		if slot != p.Slot {
			p.meter.Sent(ping.Sent, slot)
			p.Send(slot, ping)
		}
	}
}

// Receive takes a seated voter's ping.
func (p *Pinger) Receive(from roster.Incarnation, leads bool, ping *Ping) {
	switch {
	case ping.Slow:
		p.avoid(from)
	case ping.Echo != 0:
		p.meter.Add(from.Slot, p.Now-ping.Echo)
		p.holdUps.add(from.Slot, p.Now-ping.Echo, p.Timing.Slow)
	default:
		if leads && p.Now >= p.until {
			// A packet just behind a lost one would have TCP mend the loss at once. A client's call seldom has that help.
			p.next = p.Now + p.interval()*time.Duration(3+p.Slot)/10
		}
		if leads {
			p.runUntil(p.Now + 5*p.Timing.Heartbeat)
		}
		p.enter(from.Slot, ping)
		p.Send(from.Slot, &Ping{Echo: ping.Sent})
	}
}
