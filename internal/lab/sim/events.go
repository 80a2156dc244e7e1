package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/store/session"
)

// The load on selected events, timers and fenced owners. Each session is written by one
// client, one write at a time, so its events are known exactly.

var (
	auditor     = []byte("auditor")
	livesPrefix = []byte("life ")
)

const missedEvents = "client: selected events reported as missed"

// A life is what has been done to one session, and what its consumer has heard.
type life struct {
	key   []byte
	began time.Duration
	timer session.Schedule // as it was set by the create
	// due are the events that answered writes call for, and heard those that have come, without repeats or timers.
	due, heard []happening
	serial     uint64 // of the last event heard
	fired      uint64
	doubtful   bool // a write has outlived its ID
	zombie     *zombie
}

type happening struct {
	kind    session.EventKinds
	version uint64 // zero if the writer cannot know it
}

// A zombie is an owner that goes on creating sessions until it finds itself fenced.
type zombie struct {
	name            []byte
	doomed, shutOut bool // the fencing has begun, and has ended
}

type lives struct {
	wanted bool // StartLoad is to include this load
	all    []*life
	zombie *zombie
}

func (w *World) startEvents() {
	subscribed := false
	subscribe := session.Op{Kind: session.Subscribe, Flags: session.Selective | session.WithValue, Key: auditor, Value: livesPrefix, Delta: int64(session.AllEvents)}
	w.inEachGroup(func(send sender, then func(bool)) {
		send(subscribe, func(r Reply) { then(r.Status == session.OK) })
	}, func() { subscribed = true })
	w.Await("the auditor has subscribed", func() bool { return subscribed })
	w.clients.lives.zombie = &zombie{name: w.newID()}
	w.live()
	w.haunt()
	w.fenceZombies()
	w.audit()
}

type sender func(session.Op, func(Reply))

// inEachGroup visits every group until each visit has succeeded.
func (w *World) inEachGroup(visit func(send sender, then func(ok bool)), then func()) {
	if f := w.fleet; f != nil {
		f.forEachAnchor(func(a anchor, then func(bool)) {
			visit(func(op session.Op, then func(Reply)) { f.sendTo(a, op, then) }, then)
		}, then)
		return
	}
	visit(func(op session.Op, then func(Reply)) { w.sendUntilAnswered(&op, false, then) }, func(bool) { then() })
}

func (w *World) newLife() *life {
	ls := &w.clients.lives
	l := &life{key: fmt.Appendf(nil, "%s%d", livesPrefix, len(ls.all)), began: w.now}
	ls.all = append(ls.all, l)
	return l
}

// writeLife makes a write that calls for an event if it succeeds. Its result is nil if it is in doubt.
func (w *World) writeLife(l *life, op session.Op, kind session.EventKinds, then func(*session.Result)) {
	window, began := cmp.Or(w.IDWindow, session.DefaultIDWindow), w.now
	op.Key, op.ID = l.key, w.newID()
	w.clients.open++
	w.sendUntil(began+window*9/10, &op, false, func(r Reply) {
		w.clients.open--
		if r.Refusal != nil || w.now-began > window {
			l.doubtful = true
			then(nil)
			return
		}
		if r.Status == session.OK {
			l.due = append(l.due, happening{kind, r.Version})
		}
		then(&r.Result)
	})
}

// live creates a session with a timer, writes to it a few times, and then deletes it, or lets it expire, or leaves it.
func (w *World) live() {
	w.think(6, func() {
		l := w.newLife()
		l.timer = session.Schedule{Due: ms + w.rng.upTo(2*second), Absolute: w.rng.chance(0.4), Times: 1}
		if w.rng.chance(0.5) {
			l.timer.Every, l.timer.Times = session.ShortestPeriod+w.rng.upTo(second), 3
		}
		set := l.timer
		if set.Absolute {
			set.Due += time.Duration(epoch.Add(w.now).UnixNano())
		}
		var next func(*session.Result)
		next = func(r *session.Result) {
			w.clientsRequire(r == nil || r.Status == session.OK, "events", "a write to %s has failed: %+v", l.key, r)
			switch choice := w.rng.IntN(7); {
			case r == nil || r.Status != session.OK || choice == 0:
				w.live()
			case choice == 1:
				w.writeLife(l, session.Op{Kind: session.Delete, Fence: r.Fence}, session.Deleted, func(*session.Result) { w.live() })
			case choice == 2:
				w.writeLife(l, session.Op{Kind: session.Touch, Fence: r.Fence, TTL: l.timer.Due + 2*l.timer.Every}, session.Updated, func(*session.Result) {
					l.due = append(l.due, happening{kind: session.TimedOut})
					w.live()
				})
			case choice == 3:
				w.writeLife(l, session.Op{Kind: session.Handover, Fence: r.Fence, Owner: w.newID()}, session.HandedOver, next)
			default:
				w.writeLife(l, session.Op{Kind: session.Update, Fence: r.Fence}, session.Updated, next)
			}
		}
		w.writeLife(l, session.Op{Kind: session.Create, Owner: auditor, Labels: session.Labels{}.Append(set.Label([]byte("t")))}, session.Created, next)
	})
}

func (w *World) haunt() {
	w.think(6, func() {
		l, z := w.newLife(), w.clients.lives.zombie
		l.zombie = z
		wasShutOut := z.shutOut
		w.writeLife(l, session.Op{Kind: session.Create, Owner: z.name}, session.Created, func(r *session.Result) {
			if r != nil {
				w.clientsRequire(r.Status == session.OK && !wasShutOut || r.Status == session.Fenced && z.doomed, "fenced-owner",
					"the create of %s got status %d from %+v", l.key, r.Status, z)
			}
			if wasShutOut && w.rng.chance(0.3) {
				w.clients.lives.zombie = &zombie{name: w.newID()}
			}
			w.haunt()
		})
	})
}

func (w *World) fenceZombies() {
	w.think(20, func() {
		z := w.clients.lives.zombie
		if z.doomed {
			w.fenceZombies()
			return
		}
		z.doomed = true
		fence := session.Op{Kind: session.FenceOwner, Key: z.name, Labels: session.Labels{}.Append(session.Label{Name: auditor})}
		w.clients.open++
		w.inEachGroup(func(send sender, then func(bool)) {
			send(fence, func(r Reply) {
				w.clientsRequire(r.Status == session.Stale || r.Status == session.OK && r.Version == 0, "fenced-owner", "so few sessions take one step, and not %+v", r)
				then(r.Status == session.OK)
			})
		}, func() {
			z.shutOut = true
			w.clients.open--
			w.tally["client: owners fenced"]++
			w.fenceZombies()
		})
	})
}

// audit reads a page in each group, and mostly acknowledges it. It is slow, so that moves find events to carry.
func (w *World) audit() {
	w.think(4, func() { w.auditOnce(0.8, w.audit) })
}

func (w *World) auditOnce(acknowledges float64, then func()) {
	w.inEachGroup(func(send sender, then func(bool)) {
		send(session.Op{Kind: session.Expired, Flags: session.Selective, Key: auditor, Limit: pick(w.rng, 2, session.MaxPage)}, func(page Reply) {
			recovered := slices.ContainsFunc(w.groups(), func(g *World) bool { return g.referee.recoveries > 0 })
			w.clientsRequire(page.Status != session.NotFound && (page.N == 0 || recovered), "events", "a group lacks the consumer, or has dropped %d events", page.N)
			w.tally[missedEvents] += int(page.N)
			for i, s := range page.Page {
				event, _ := session.CutEvent(page.Elements[i])
				w.hearEvent(event, s)
			}
			if page.Status != session.OK || !w.rng.chance(acknowledges) {
				then(page.Status != session.Stale)
				return
			}
			send(session.Op{Kind: session.Acknowledge, Flags: session.Selective, Key: auditor, Cursor: page.Cursor}, func(Reply) { then(true) })
		})
	}, then)
}

// hearEvent drops repeats by their serials, as a real consumer would. So an event that comes out of order is found missing.
func (w *World) hearEvent(event session.Event, s session.Session) {
	i := slices.IndexFunc(w.clients.lives.all, func(l *life) bool { return slices.Equal(l.key, s.Key) })
	if i < 0 {
		w.Fail("events", "%s is outside the selection", s.Key)
	}
	l := w.clients.lives.all[i]
	if event.Serial <= l.serial {
		return
	}
	l.serial = event.Serial
	w.tally["client: selected events consumed"]++
	if event.Kind != session.Fired {
		l.heard = append(l.heard, happening{event.Kind, s.Version})
		return
	}
	l.fired += event.Count
	early := w.now < l.began+l.timer.Due+time.Duration(l.fired-1)*l.timer.Every && w.trustsClockOf(l)
	w.clientsRequire(!early && l.fired <= l.timer.Times, "timer", "the timer %+v, set on %s at %v, has fired %d times", l.timer, l.key, l.began, l.fired)
}

func (w *World) trustsClockOf(l *life) bool {
	return !l.timer.Absolute || !slices.ContainsFunc(w.groups(), func(g *World) bool { return g.wallJumped })
}

// lacks says what the consumer has yet to hear of a life, or has heard wrongly.
func (w *World) lacks(l *life) string {
	due := l.due
	if l.zombie != nil && l.zombie.shutOut && len(due) > 0 {
		due = append(slices.Clip(due), happening{kind: session.HandedOver})
	}
	ended := func(kind session.EventKinds) bool { return len(due) > 0 && due[len(due)-1].kind == kind }
	same := func(due, heard happening) bool {
		return due.kind == heard.kind && (due.version == heard.version || due.version == 0 || due.kind == session.Deleted)
	}
	cutShort := ended(session.Deleted) || l.timer.Absolute && ended(session.TimedOut)
	switch {
	case l.doubtful:
	case !slices.EqualFunc(due, l.heard, same):
		return fmt.Sprintf("the writes to %s call for the events %v, and its consumer has heard %v", l.key, due, l.heard)
	case l.fired < l.timer.Times && !cutShort && w.trustsClockOf(l):
		return fmt.Sprintf("the timer %+v of %s has fired %d times", l.timer, l.key, l.fired)
	}
	return ""
}

// balanceLives requires, once every write has been answered, that the consumer hears exactly what each life calls for.
func (w *World) balanceLives() {
	const rounds = 60
	for round, i := 0, 0; i < len(w.clients.lives.all) && !w.clients.excused && !w.clients.afterLoss; {
		problem := w.lacks(w.clients.lives.all[i])
		if problem == "" {
			i++
			continue
		}
		round++
		w.clientsRequire(round < rounds, "events", "%s", problem)
		read := false
		w.auditOnce(1, func() { read = true })
		w.Await("every group's selected events are read", func() bool { return read })
		w.Run(500 * ms)
	}
}
