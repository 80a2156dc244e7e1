package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Fleet is several groups on one clock, with hash slots moving between them. Each group
// is a World with its own disks, network, referee and adversary. The first also has the
// clients, whose calls go to whichever group will take them, and are judged as ever.
type Fleet struct {
	*World
	Groups []*World
	records
	parcelNetwork

	// hints is the routing map, which lags behind what the groups claim.
	hints keyspace.Map
	// served has the epochs at which each hash slot has been answered for, and by whom, with the highest last.
	served map[int][]keyspace.Range
	// rolledBack is set once a group has lost entries with no operator to tell it of its
	// moves. That is beyond the limits, and nothing more is promised of hash slots.
	rolledBack bool
	// residents is how many of them have been created.
	residents int
	// transits are the moves that each group had under way at its last commit.
	transits map[*World][]session.Transit
	// owners are the maps that each group had at its last commit.
	owners map[*World]keyspace.Map
	// carriers are the sessions that each group would have described as carrying the alias, at its last commit.
	carriers map[*World][]string
}

// NewFleet makes w the first of so many groups, and forms them all. The hash slots begin
// evenly divided among the first few, and the others own nothing.
func NewFleet(w *World, first, groups int) *Fleet {
	f := &Fleet{World: w, hints: keyspace.Even(first).WithGroups(groups), served: map[int][]keyspace.Range{}, transits: map[*World][]session.Transit{}}
	f.records = records{Folder: &Folder{}, routed: make([]*keyspace.Deed, groups), listed: map[int]bool{}}
	f.carriers, f.countedOn, f.wentFirst = map[*World][]string{}, map[int]bool{}, map[*World]uint64{}
	f.ledger.Finished, f.BatchBytes, f.owners = f.hints, 1, map[*World]keyspace.Map{}
	for group := range groups {
		if group > 0 {
			w = newWorld(Options{Trace: f.trace, Digest: f.fingerprint.Hash})
			w.agenda, w.rng, w.tally = f.agenda, f.rng, f.tally
		}
		w.fleet, w.group = f, group
		f.Groups = append(f.Groups, w)
	}
	return f
}

// FormAll forms every group.
func (f *Fleet) FormAll() {
	for _, w := range f.Groups {
		w.Form()
	}
	f.clients.leader = f.processes[0]
	f.spreadHints()
}

func (f *Fleet) everyProcess() (all []*Process) {
	for _, w := range f.Groups {
		all = append(all, w.processes...)
	}
	return all
}

// spreadHints adds one process's claims to the map now and then, be it a leader, a laggard or a copy.
func (f *Fleet) spreadHints() {
	if all := f.everyProcess(); len(all) > 0 {
		f.hear(pick(f.rng, all...))
	}
	f.After(f.rng.upTo(100*ms), f.spreadHints)
}

func (f *Fleet) hear(p *Process) {
	if p.up() && p.voter.Sessions().Ownership() != nil {
		f.hints = f.hints.With(p.voter.Sessions().Ownership().Claims()...)
		f.routed[p.world.group] = p.voter.Sessions().Ownership().Deed
	}
}

// route returns the process that a client asks next for a key, or for a group if there is no key.
func (f *Fleet) route(op *session.Op) *Process {
	w := f.Groups[f.hints.OwnerOfKey(op.Key)]
	if f.rng.chance(0.1) {
		w = pick(f.rng, f.Groups...)
	}
	return f.leaderOrAny(w)
}

func (f *Fleet) leaderOrAny(w *World) *Process {
	if p := w.Leader(); p != nil && f.rng.chance(0.8) {
		return p
	}
	return pick(f.rng, w.processes...)
}

// misrouted is the front end of a group that has never heard of a move. Its store would serve any key.
func (f *Fleet) misrouted(p *Process, op *session.Op) bool {
	first := keyspace.Even(f.hints.FirstGroups())
	return isKeyed(op) && p.voter.Sessions().Ownership() == nil && first.OwnerOfKey(op.Key) != p.world.group
}

func isKeyed(op *session.Op) bool {
	return !op.Kind.Anchored() && len(op.Key) > 0 && op.Kind != session.Stage
}

// watchOwner returns a check for when an op is answered: that no other group has answered
// for its hash slot at that epoch, or at a later one before the op was sent. This holds even
// after a recover that loses data, but see forgetTracelessMoves.
func (f *Fleet) watchOwner(p *Process, op *session.Op) func() {
	hashSlot := keyspace.HashSlot(op.Key)
	floor, _ := f.lastServed(hashSlot)
	return func() {
		now := keyspace.Range{Group: p.world.group}
		if o := p.voter.Sessions().Ownership(); o != nil {
			now.Epoch = o.Map.Epoch(hashSlot)
		}
		latest, known := f.lastServed(hashSlot)
		if !f.rolledBack && (now.Epoch < min(floor.Epoch, latest.Epoch) || known && now.Epoch == latest.Epoch && now.Group != latest.Group) {
			f.Fail("two-owners", "%v answers for hash slot %d at epoch %d, after group %d did at epoch %d", p, hashSlot, now.Epoch, latest.Group, latest.Epoch)
		}
		if !known || now.Epoch > latest.Epoch {
			f.served[hashSlot] = append(f.served[hashSlot], now)
		}
	}
}

func (f *Fleet) lastServed(hashSlot int) (latest keyspace.Range, known bool) {
	if all := f.served[hashSlot]; len(all) > 0 {
		return all[len(all)-1], true
	}
	return latest, false
}

// forgetTracelessMoves takes back the epochs of which a plan for one group can know nothing. The folder has been
// lost or copied, the group that served them is beyond the limits as well, and nothing that the plan was told
// names them. The fleet is then as if those moves had never been made. If that group serves them again, they count again.
func (f *Fleet) forgetTracelessMoves(recovering *World, folder *Folder, e *keyspace.Evidence) {
	if !f.astray {
		return
	}
	told, deeds := folder.ledger.Ordered().Moved(), slices.Clone(e.Routed)
	for _, h := range e.Holdings {
		told, deeds = slices.Concat(told, h.Moved), slices.Concat(deeds, h.Proofs, []*keyspace.Deed{h.Deed})
		for _, m := range h.Moves {
			told = slices.Concat(told, m.HashSlots)
		}
	}
	for _, d := range deeds {
		if d != nil {
			told = slices.Concat(told, d.HashSlots)
		}
	}
	for hashSlot, all := range f.served {
		for ; len(all) > 0; all = all[:len(all)-1] {
			latest := all[len(all)-1]
			owner, h := f.Groups[latest.Group], e.Holdings[latest.Group]
			names := func(r keyspace.Range) bool {
				return r.First <= hashSlot && hashSlot <= r.Last && r.Epoch >= latest.Epoch
			}
			if latest.Epoch == 0 || slices.ContainsFunc(told, names) || owner == recovering || h == nil || h.Serving || owner.Unsound() <= maxUnsound {
				break
			}
			f.tally["recover: an epoch has left no trace"]++
		}
		f.served[hashSlot] = all
	}
}

// The steps of a move, as the tally names them.
const (
	stepFrozen    = "move: frozen"
	stepStaging   = "move: partly staged"
	stepInstalled = "move: installed"
	stepDropped   = "move: dropped"
)

// committed notes the steps of moves, at which faults take aim.
func (f *Fleet) committed(p *Process, sessions *session.Store) {
	w := p.world
	before, now := f.transits[w], sessions.Transits()
	f.transits[w] = now
	lacks := func(transits []session.Transit, t session.Transit) bool {
		return !slices.ContainsFunc(transits, func(other session.Transit) bool { return other.Move.Equal(t.Move) })
	}
	for _, t := range now {
		if step := map[keyspace.Stage]string{keyspace.Frozen: stepFrozen, keyspace.Awaited: stepStaging}[t.Stage]; step != "" && lacks(before, t) {
			w.milestone(p, step)
		}
	}
	for _, t := range before {
		if lacks(now, t) && t.Move.Target == w.group {
			w.milestone(p, stepInstalled)
		} else if lacks(now, t) && t.Stage == keyspace.Frozen {
			w.milestone(p, stepDropped)
		}
	}
}

// BackUp copies the directories of a group's five slots.
func (w *World) BackUp() (dirs [roster.Slots]*Directory) {
	for slot := range dirs {
		dirs[slot] = w.inSlot(slot)[0].Dir.Copy()
	}
	return dirs
}

// Disaster destroys a group, starts it on backups, or on empty disks where there are none,
// and recovers it. Clients may lose data by that. Hash slots must still have one owner each.
func (f *Fleet) Disaster(w *World, backups [roster.Slots]*Directory) {
	f.Destroy(w, backups)
	f.Recover(w)
}

// Destroy is the first half of a Disaster. The group stays latched.
func (f *Fleet) Destroy(w *World, backups [roster.Slots]*Directory) {
	w.disasters++
	delete(f.carriers, w)
	delete(f.wentFirst, w)
	w.excuse()
	w.adversary, w.traps, w.referee.promises, w.ManualRollCall = nil, nil, nil, true
	w.Heal()
	for _, p := range w.Processes() {
		p.Kill()
	}
	for slot, dir := range backups {
		if dir == nil {
			dir = w.NewDirectory()
		}
		w.Start(Place{Slot: slot, Dir: dir, addr: homeAddr(slot), bound: boundAddr(w.newName()), socket: &socket{}})
	}
	w.note("operator", "fault: a group is lost")
}

// Recover recovers a group that is latched, unless another's recovery has just done that.
// It has the usual time. That stands still while another group holds it up, which has as long again to elect a leader.
func (f *Fleet) Recover(w *World) {
	defer f.lock()()
	era, ordered := f.wentFirst[w]
	if !ordered || w.Leader() == nil {
		era = w.Roster().Era
	}
	f.faultsEnded = nil
	began, looked, heldUp := f.now, f.now, time.Duration(0)
	hasBegun := func() bool {
		if f.isHeldUp(w) {
			heldUp += f.now - looked
		}
		looked = f.now
		return w.Roster().Era != era
	}
	for {
		w.Order(orders.Recover, w.processes[0])
		if w.Within(3*second, hasBegun) {
			return
		}
		if f.now > began+patience+min(heldUp, patience) {
			w.Fail("liveness", "waited in vain until recover begins an era%s", w.describe())
		}
	}
}

// Settle ends the faults, and demands that every group recover, that every move that
// was ordered finish, and that every hash slot be served by the owner on record.
func (f *Fleet) Settle() {
	f.operating, f.catch = false, nil
	for _, w := range f.Groups {
		w.adversary = nil
	}
	f.settleGroups()
	if f.rolledBack {
		return
	}
	f.unpackParcels()
	f.Await("every parcel is delivered with no operator", func() bool {
		return !slices.ContainsFunc(f.Groups, func(w *World) bool {
			return slices.ContainsFunc(f.transits[w], func(t session.Transit) bool { return t.Stage == keyspace.Frozen })
		})
	})
	f.Await("the last fault has struck the folder", func() bool { return !f.doomed })
	f.unheard, f.tamper = nil, nil
	late := f.astray && f.lateOrders > 0
	f.alignAll()
	if late { // another folder's order may begin a move that this one has not heard of
		f.Await("the late orders are answered", func() bool { return f.lateOrders == 0 })
		f.alignAll()
	}
	f.deliverEvents()
	for _, w := range f.Groups {
		w.Await("a group serves what the folder gives it", func() bool {
			leader := w.Leader()
			if leader == nil {
				return false
			}
			f.hear(leader)
			o := leader.voter.Sessions().Ownership()
			return o == nil && f.ledger.Finished.Digest(w.group) == keyspace.Unmoved ||
				o != nil && slices.Equal(o.Claims(), f.ledger.Finished.RangesOf(w.group))
		})
	}
	if !f.rolledBack {
		f.countResidents()
		f.drainClients()
	}
}

// settleGroups demands that each group recover in turn.
func (f *Fleet) settleGroups() {
	for _, w := range f.Groups {
		idleUntil := f.clients.idleUntil
		w.settleVoters()
		if w != f.World {
			f.clients.idleUntil = idleUntil // its disks are mended, so what follows is judged under load
		}
	}
}

// alignAll mends the record, and aligns each group that is behind it.
func (f *Fleet) alignAll() {
	for behind := f.Mend(); len(behind) > 0; behind = f.Mend() {
		f.Require("only a group that has been lost is out of line", f.Groups[behind[0]].disasters > 0)
		f.Align(f.Rebuild(), behind[0])
	}
}
