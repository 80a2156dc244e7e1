package sim

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
)

// groupKey signs the marks of every world, unless Settings.GroupKey is changed.
var groupKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))

// A Holder is a voter of another group, of which only its marks are simulated.
// It is reachable from every side of a partition.
type Holder struct {
	world *World
	marks *marks.Holder
	// Down makes it drop queries. It keeps its marks.
	Down bool
	// Stuck makes it drop offers, as if its disk took no writes.
	Stuck bool
	// DeafTo, if set, is a process whose queries do not reach it.
	DeafTo *Process
	// HearsOnly, if set, is the only process whose queries reach it.
	HearsOnly *Process
	// OtherKey has it know the group by another key, so that it takes no mark, and those that it shows do not verify.
	OtherKey bool
	// Unsigned has it sign no reply, as a thief of hints.key could not.
	Unsigned bool
	// Delay is added to each way, and Loss is the chance that either way loses a datagram.
	Delay time.Duration
	Loss  float64
}

// AddHolders gives the group holders. Without any it is a fleet of one group.
func (w *World) AddHolders(count int) []*Holder {
	for range count {
		h := &Holder{world: w}
		h.Restore(nil)
		w.holders = append(w.holders, h)
	}
	return w.holders
}

// Backup returns what the holder has on its disk.
func (h *Holder) Backup() []byte { return h.marks.Save() }

// Restore restarts the holder on a backup, or with nil on an empty disk.
func (h *Holder) Restore(backup []byte) {
	key := h.world.GroupKey.Public().(ed25519.PublicKey)
	h.marks = marks.NewHolder(fleetName, func(int) ed25519.PublicKey { return key })
	h.marks.Load(backup)
	h.world.referee.holderLostMarks(h)
}

// Marks returns those that it holds.
func (h *Holder) Marks() marks.Set { return h.marks.Marks(h.world.group) }

func (h *Holder) prompt() bool {
	return !h.Down && !h.OtherKey && h.DeafTo == nil && h.HearsOnly == nil && h.Delay == 0 && h.Loss == 0
}

// holderPlaces is a voter's Config.Holders. The holders are the voters of the group's neighbours, in order.
func (w *World) holderPlaces() func() []marks.Place {
	if len(w.holders) == 0 {
		return nil
	}
	return func() (places []marks.Place) {
		if w.chosen != nil {
			return w.chosen
		}
		for i := range w.holders {
			places = append(places, w.placeOf(i))
		}
		return places
	}
}

func (w *World) placeOf(holder int) marks.Place {
	return marks.Place{Group: marks.Neighbours(w.group)[holder/roster.Slots], Slot: holder % roster.Slots}
}

func (w *World) holderAt(p marks.Place) *Holder {
	neighbours := marks.Neighbours(w.group)
	return w.holders[slices.Index(neighbours[:], p.Group)*roster.Slots+p.Slot]
}

// askHolder carries a query to its holder, and the reply back.
func (w *World) askHolder(p *Process, query marks.Message) {
	p.record("ask", query.Append(nil))
	h := w.holderAt(query.Holder)
	w.referee.asked(p, h, query)
	if h.Down || h.DeafTo == p || h.HearsOnly != nil && h.HearsOnly != p || (h.OtherKey || h.Stuck) && query.Mark != nil {
		return
	}
	h.carry(query, func(query marks.Message) {
		reply, changed := h.marks.Answer(query)
		if query.Mark != nil {
			w.referee.tookMark(h, *query.Mark)
		}
		if changed {
			w.tally["marks: kept by a holder"]++
		}
		for _, part := range reply {
			h.carry(part, func(part marks.Message) {
				if h.OtherKey && part.Mark != nil {
					part.Mark = new(part.Mark.Sign(fleetName, operatorKey))
				}
				part.Signed = query.Mark == nil && !h.Unsigned
				if query.Mark != nil && part.Mark == nil && !h.Unsigned {
					part.ReceiptOf = query.Mark.Position()
				}
				p.input(func(now time.Duration) {
					w.referee.told(p, part)
					p.voter.HolderReplied(now, part)
				})
			})
		}
	})
}

func (h *Holder) carry(m marks.Message, deliver func(marks.Message)) {
	w := h.world
	parsed, err := marks.ParseMessage(m.Append(nil))
	if err != nil {
		w.Fail("wire", "a message about marks does not survive the wire: %v", err)
	}
	if !w.rng.chance(h.Loss) {
		delay := w.latency() + h.Delay
		if h.Delay > 0 {
			w.lateMarksUntil = max(w.lateMarksUntil, w.now+delay)
		}
		w.After(delay, func() { deliver(parsed) })
	}
}

// troubleHolders does something to one holder or to all of them, now and then.
func (m *adversary) troubleHolders() {
	var backup []byte
	m.every(pick(m.rng, second, 5*second, time.Hour), func() {
		some := pick(m.rng, m.holders, []*Holder{pick(m.rng, m.holders...)})
		fault := pick(m.rng, "go down", "go down", "come back", "come back", "are slow", "lose datagrams", "are restored",
			"have another key")
		m.note("holders", "holders "+fault)
		for _, h := range some {
			switch fault {
			case "go down":
				h.Down = true
			case "come back":
				h.mend()
				backup = h.Backup()
			case "have another key":
				h.OtherKey = true
			case "are slow":
				h.Delay = m.rng.span(50*ms, 500*ms, 4*second)
			case "lose datagrams":
				h.Loss = 0.5
			case "are restored":
				h.Restore(pick(m.rng, backup, nil))
			}
			m.referee.forgive(h)
		}
	})
}

func (h *Holder) mend() {
	h.Down, h.OtherKey, h.DeafTo, h.HearsOnly, h.Delay, h.Loss = false, false, nil, nil, 0, 0
}

func (w *World) genuine(m marks.Mark) bool {
	return m.Verify(fleetName, w.GroupKey.Public().(ed25519.PublicKey))
}

// planRollback has a reckless operator put most or all of the disks back to one moment.
func (m *adversary) planRollback() {
	if !m.reckless {
		return
	}
	m.later(m.rng.upTo(8*second), func() {
		for _, p := range m.Processes() {
			m.backUp(p)
		}
		backups := m.backups
		m.later(m.rng.span(100*ms, 2*second, 4*second), func() {
			m.note("operator", "fault: the group is rolled back")
			spared := m.rng.IntN(2 * roster.Slots)
			for _, p := range m.Processes() {
				if old := backups[p.Slot]; p.Slot != spared && len(old) > 0 {
					m.reboot(p, old[len(old)-1].Copy())
				}
			}
		})
	})
}
