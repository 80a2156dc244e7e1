package heirs

import (
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

const (
	// A slot is looked at briskly while its heir arrives, alertly while that runs or the voter is silent, and otherwise calmly.
	briskInterval, alertInterval = 500 * time.Millisecond, 5 * time.Second
	// admissionTime is how long an heir that no leader admits holds up the host's others.
	admissionTime = 30 * time.Second
)

func calmInterval(healAfter time.Duration) time.Duration {
	return min(max(healAfter/20, briskInterval), 30*time.Second)
}

// A vigil is what a host remembers of one slot. It is kept only in memory, so a host that restarts counts afresh.
type vigil struct {
	phase phase
	// silence is for how long leaders have called one incumbent silent. silentAt is the last look, if that one did.
	silence   time.Duration
	silentAt  time.Time
	incumbent incumbent
	// arrivesBy is until when its process counts as arriving.
	arrivesBy, nextLook time.Time
	// wasRefused means that a leader has called its files superseded, with a receipt.
	wasRefused bool
}

type phase int

const (
	watching phase = iota
	running
	dismissed // its process may have yet to end
)

// An incumbent is one process's time in a slot. A voter that restarts between two looks is another.
type incumbent struct{ era, generation uint64 }

// A sight is what one look shows.
type sight struct {
	report     report
	incumbent  incumbent
	storeBytes int64
	// own is the status of the heir's process, if that should run and answers.
	own *voter.Status
	// hasProcess means that this host has one for the slot, and hasFiles that it has an heir's.
	hasProcess, hasFiles bool
	// isHeldElsewhere means that a process on another host has reported ready, so that a quorum has confirmed it.
	isHeldElsewhere bool
}

// A report is what a group's leader says of a slot.
type report int

const (
	unknown report = iota // there is no leader, or the slot is changing hands
	heard
	silent
)

func (s *sight) readGroup(g *admin.Group, slot int, host string) {
	s.hasProcess = s.hasProcess || slices.ContainsFunc(g.Running(), func(p admin.Process) bool {
		return p.Slot == slot && fleet.HostOf(p.Status.Self.Addr) == host
	})
	leader := g.Leader()
	if leader == nil || leader.Stalled || leader.Status.Roster == nil || !leader.Status.Roster.Shape().Has(slot) {
		return
	}
	seat := leader.Status.Roster.Seats[slot]
	s.incumbent, s.storeBytes = incumbent{leader.Status.Era, seat.Voter.Generation}, leader.Status.StoreBytes
	// A follower whose disk hangs answers heartbeats, and is the only kind that waits while its leader serves.
	p := g.Slots[slot]
	hangs := leader.Serves() && p.Is(voter.Waiting) && p.Status.Role == voter.Follower && p.Status.Self.Boot == seat.Voter.Boot
	if leader.Slot == slot || slices.Contains(leader.Status.Hears, slot) && !hangs {
		s.report = heard
	} else if !seat.Learner.Exists() {
		s.report = silent
	}
}

// An action is what a look calls for.
type action int

const (
	wait action = iota
	start
	resume // on files that its group may need, as when their disk was mounted late
	stop
	setAside
)

// see records a look.
func (w *vigil) see(now time.Time, s sight, healAfter time.Duration) action {
	w.count(now, s)
	next := w.decide(now, s, healAfter)
	interval := calmInterval(healAfter)
	if w.isArriving(now) || w.phase == dismissed {
		interval = briskInterval
	} else if w.phase == running || s.report == silent || w.silence > 0 {
		interval = min(interval, alertInterval)
	}
	w.nextLook = now.Add(interval)
	return next
}

// count adds only the time between two looks that both find the incumbent silent. So an election does not
// begin the wait again, and an outage of the whole group is no part of it.
func (w *vigil) count(now time.Time, s sight) {
	if s.report == heard || s.report == silent && s.incumbent != w.incumbent {
		w.silence, w.incumbent = 0, s.incumbent
	} else if s.report == silent && !w.silentAt.IsZero() {
		w.silence += now.Sub(w.silentAt)
	}
	w.silentAt = time.Time{}
	if s.report == silent {
		w.silentAt = now
	}
}

func (w *vigil) decide(now time.Time, s sight, healAfter time.Duration) action {
	switch {
	case w.phase == running:
		return w.review(now, s)
	case s.hasProcess:
		return wait
	}
	isSuperseded := w.wasRefused || s.isHeldElsewhere
	w.phase, w.wasRefused = watching, false
	switch {
	case s.hasFiles && isSuperseded:
		return setAside
	case s.hasFiles:
		w.phase = running
		return resume
	case s.report == silent && w.silence >= healAfter:
		return start
	}
	return wait
}

// review stops a process only on a quorum's word that its slot has another voter, or has had one since.
func (w *vigil) review(now time.Time, s sight) action {
	if own := s.own; own != nil {
		w.wasRefused = own.State == voter.Refused && (own.Grounds == evidence.SupersededStorage || own.Grounds == evidence.IncumbentAnswers)
		if own.Role == voter.Learner {
			w.arrivesBy = now.Add(admissionTime)
		} else if own.Role != voter.NoRole {
			w.arrivesBy = time.Time{}
		}
		if own.Role != voter.NoRole {
			return wait
		}
	}
	if !w.wasRefused && !s.isHeldElsewhere {
		return wait
	}
	if s.own != nil && s.own.Grounds == evidence.IncumbentAnswers { // or it would be started again at once
		w.silence = 0
	}
	w.phase = dismissed
	return stop
}

func (w *vigil) started(now time.Time) {
	w.phase, w.arrivesBy, w.nextLook = running, now.Add(admissionTime), now.Add(briskInterval)
}

func (w *vigil) isArriving(now time.Time) bool { return w.phase == running && now.Before(w.arrivesBy) }

// isDue is false of a slot that only waits for its turn, while another heir of the host arrives.
func (w *vigil) isDue(now time.Time, healAfter time.Duration, isBusy bool) bool {
	return !now.Before(w.nextLook) && !(isBusy && w.phase == watching && w.silence >= healAfter)
}
