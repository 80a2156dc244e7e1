package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/writeid"
	"example.com/muster/internal/tuning/timers"
)

// No single wall clock decides an expiry, a fence or an ID's age. Each process compares its own with those of the
// other slots, and goes by their median. See journal/bugs/a-leaders-fast-clock-deletes-live-sessions.md.

// clocksLevel is the feature level of the builds that tell the time.
const clocksLevel = 6

const (
	// clocksPeriod is how often the clocks are compared. clocksRetry takes its place while the last comparison is of no use.
	clocksPeriod, clocksRetry = 10 * time.Second, 250 * time.Millisecond
	// clocksSlack is the longest round trip, and the longest step of this machine's clock, that leaves a comparison of use.
	clocksSlack = 250 * time.Millisecond
)

// A reading bounds the date on some wall clock at which this process's monotonic clock was zero.
type reading struct {
	earliest, latest time.Duration
	// own is the same for this machine's clock, when the answer came. The reading counts until expires.
	own, expires time.Duration
}

type clocks struct {
	readings [roster.Slots]reading // zero for a slot that has never answered
	// holders are the processes whose clocks count, as of the last question.
	holders [roster.Slots]roster.BootKey
	askedAt time.Duration
	ownThen time.Duration // the reading of this machine's clock at askedAt
	// overruled means that the readings decide the date. They must then be fresh, since those clocks may be set too.
	overruled bool
}

// Date returns the time by the median of the group's wall clocks.
func (e *env) Date() time.Time { return time.Unix(0, int64(e.date())) }

func (e *env) ownDate() time.Duration { return e.cfg.Wall().Sub(time.Unix(0, 0)) }

// ExpiryDate returns the time by which sessions end and timers fire.
func (e *env) ExpiryDate() time.Time { return time.Unix(0, int64(e.expiryDate())) }

// DoubtsExpiryDate reports whether half of the clocks that it has heard, ever or lately, are well ahead of that date.
// Either they are fast or the rest are slow, and only the silent slots could tell which.
func (e *env) DoubtsExpiryDate() bool {
	_, _, upper := e.dates(true)
	if fresh := e.freshDates(make([]time.Duration, 0, roster.Slots)); len(fresh) >= roster.Quorum {
		upper = max(upper, fresh[len(fresh)/2])
	}
	return upper-e.expiryDate() > writeid.MaxLead
}

// freshDates fills a buffer with this machine's date and those of the readings that have not expired, in order.
func (e *env) freshDates(buf []time.Duration) []time.Duration {
	fresh := append(buf, e.ownDate())
	for _, r := range e.clocks.readings {
		if e.clock.Now < r.expires { // even if this machine's clock has been set back since
			fresh = append(fresh, e.clock.Now+r.earliest)
		}
	}
	slices.Sort(fresh)
	return fresh
}

func (e *env) date() time.Duration {
	date, _, _ := e.dates(false)
	return date
}

// expiryDate is one that three clocks have reached, so it can be late, and never early.
func (e *env) expiryDate() time.Duration {
	date, _, _ := e.dates(true)
	if len(e.freshDates(make([]time.Duration, 0, roster.Slots))) == roster.Quorum {
		return min(date, e.date()) // or the last readings of two dead voters could outvote the living for ever
	}
	return date
}

// dates returns this machine's date, after the nearest to it that the group's could be. Half of the clocks have reached upper.
func (e *env) dates(forExpiry bool) (date, own, upper time.Duration) {
	own, now := e.ownDate(), e.clock.Now
	if e.cfg.Clock != nil {
		now = e.cfg.Clock() // the turn may have been long
	}
	earliest, latest := append(make([]time.Duration, 0, roster.Slots), own), append(make([]time.Duration, 0, roster.Slots), own)
	for _, r := range e.clocks.readings {
		if now >= r.expires || (own-now-r.own).Abs() > clocksSlack { // that clock, or either of this machine's, may have jumped
			r.earliest = min(r.earliest, own-now)
		}
		if now < r.expires || forExpiry && r.expires != 0 {
			earliest, latest = append(earliest, now+r.earliest), append(latest, now+r.latest)
		}
	}
	if len(earliest) < roster.Quorum && !forExpiry {
		return own, own, 0
	}
	slices.Sort(earliest)
	slices.Sort(latest)
	i := (len(earliest) - 1) / 2
	if forExpiry {
		i = max(len(earliest)-roster.Quorum, 0)
	}
	date = min(max(own, earliest[i]), latest[i])
	if forExpiry && date < own {
		date = earliest[i] // its own clock is fast, and so says nothing of where in that range the date is
	}
	return date, own, earliest[len(earliest)/2]
}

// knowsDate reports whether the date rests on three clocks, or cannot since some voters have an earlier build.
func (n *node) knowsDate() bool {
	heard := 1
	for slot, r := range n.clocks.readings {
		if slot != n.me.Slot && (n.clock.Now < r.expires || n.Roster.Seats[slot].Voter.Level < clocksLevel) {
			heard++
		}
	}
	return heard > roster.Slots/2
}

// slotHolders returns a member's voters, or a promiser's ballot. Any other process may be a copy, and many may share one machine.
func (v *Voter) slotHolders() (holders [roster.Slots]roster.BootKey) {
	m, p := v.member(), v.promiser()
	for slot := range holders {
		if m != nil {
			holders[slot] = m.Roster.Seats[slot].Voter.Boot
		} else if p != nil && p.dir.Manifest.Ballot != nil {
			holders[slot] = p.dir.Manifest.Ballot.Promisers[slot].Boot
		}
	}
	return holders
}

// compareClocks asks the other slots for the time, if that is due.
func (v *Voter) compareClocks() {
	c, now, m, holders := &v.clocks, v.clock.Now, v.member(), v.slotHolders()
	asked := holders == c.holders
	if holders == [roster.Slots]roster.BootKey{} || asked && now < c.askedAt+clocksRetry {
		return
	}
	date, own, _ := v.dates(false)
	c.overruled = (date-own).Abs() > clocksSlack || own-v.expiryDate() > clocksSlack
	own -= now
	isVague := func(r reading) bool { return now < r.expires && r.latest-r.earliest > clocksSlack }
	if asked && !c.overruled && now < c.askedAt+clocksPeriod && (own-c.ownThen).Abs() <= clocksSlack &&
		!slices.ContainsFunc(c.readings[:], isVague) && (m == nil || m.knowsDate()) {
		return
	}
	c.holders, c.askedAt, c.ownThen = holders, now, own
	v.broadcast(v.known.All(), message.Message{Body: &message.Clock{Asked: now}})
}

func (c *clocks) setAlarm(a *timers.Alarm) {
	if c.overruled {
		a.By(c.askedAt + clocksRetry)
	}
}

func (e *env) receiveClock(from roster.Process, c *message.Clock) {
	switch now := e.clock.Now; {
	case from.Slot == e.self.Slot:
	case c.Date == nil:
		e.tell(from, &message.Clock{Asked: c.Asked, Asker: from.Boot, Date: new(e.ownDate())})
	case c.Asker == e.self.Boot && c.Asked <= now && from.Boot == e.clocks.holders[from.Slot]:
		e.clocks.readings[from.Slot] = reading{*c.Date - now, *c.Date - c.Asked, e.ownDate() - now, now + 3*clocksPeriod}
	}
}
