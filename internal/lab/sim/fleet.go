package sim

import (
	"slices"

	ownership "example.com/muster/internal/operate/owners"

	"example.com/muster/internal/protocol/evidence"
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
	parcelNetwork
	// Owners is the map after the moves that a script has finished.
	Owners keyspace.Map
	// unfinished are the script's other moves, and ordered all that anyone has signed.
	unfinished, ordered []*keyspace.Move
	// operating keeps a random run's operators at work, and late counts their steps that have yet to be repeated.
	operating bool
	late      int
	// listed are the hash slots that plans have said would start empty, and foundEmpty those in which their logs had no session.
	listed, foundEmpty []keyspace.Range
	// unjudged are the hash slots that had moved to or from a group when it lost entries.
	unjudged []keyspace.Range
	// tables are the witnesses' records at their last commits, which are judged once all groups are formed.
	tables []ownership.Table
	formed bool

	// hints is the routing map, which lags behind what the groups claim.
	hints keyspace.Map
	// served has the highest epoch at which each hash slot has been answered for, and by whom.
	served map[int]keyspace.Range
	// rolledBack is set once a witness has gone beyond the limits. Nothing more is then promised of hash slots.
	rolledBack bool
	// awaitedAgain are the hash slots, with their owners and epochs, that some plan has had moved again.
	awaitedAgain []keyspace.Range
	// residents is how many of them have been created.
	residents int
	// transits are the moves that each group had under way at its last commit.
	transits map[*World][]session.Transit
	// carriers are the sessions that each group would have described as carrying the alias, at its last commit.
	carriers map[*World][]string
	// salvages has the items of each saved copy, by its name.
	salvages map[string][]byte
}

// NewFleet makes w the first of so many groups. The hash slots begin
// evenly divided among the first few, and the others own nothing.
func NewFleet(w *World, first, groups int) *Fleet {
	f := &Fleet{salvages: map[string][]byte{}, World: w, hints: keyspace.Even(first).WithGroups(groups), served: map[int]keyspace.Range{}, transits: map[*World][]session.Transit{}}
	f.carriers, f.Owners, f.BatchBytes = map[*World][]string{}, f.hints, 1
	for group := range groups {
		if group > 0 {
			w = newWorld(Options{Trace: f.trace, Digest: f.fingerprint.Hash})
			w.agenda, w.rng, w.tally = f.agenda, f.rng, f.tally
			w.Limits.Large = f.Limits.Large
		}
		w.fleet, w.group = f, group
		f.Groups = append(f.Groups, w)
	}
	return f
}

// FormAll forms every group. They share the first one's witnesses, which are a pair unless a script has added others.
func (f *Fleet) FormAll() {
	if !f.witnessed() {
		f.AddWitnesses(2)
	}
	f.tables = slices.Repeat([]ownership.Table{{}}, len(f.Witnesses))
	for _, w := range f.Groups {
		w.Witnesses, w.Configured = f.Witnesses, f.Configured
		w.Form()
	}
	f.formed = true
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
	return !op.Kind.Anchored() && len(op.Key) > 0 && !slices.Contains([]session.Kind{session.Stage, session.Load, session.Open}, op.Kind)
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
func (w *World) BackUp() (dirs [roster.DataSlots]*Directory) {
	for slot := range dirs {
		dirs[slot] = w.inSlot(slot)[0].Dir.Copy()
	}
	return dirs
}

// Disaster destroys a group, starts it on backups, or on empty disks where there are none,
// and recovers it. Clients may lose data by that. Hash slots must still have one owner each.
func (f *Fleet) Disaster(w *World, backups [roster.DataSlots]*Directory) {
	f.Destroy(w, backups)
	f.Recover(w)
}

// Destroy is the first half of a Disaster. The group stays latched.
func (f *Fleet) Destroy(w *World, backups [roster.DataSlots]*Directory) {
	delete(f.carriers, w)
	w.expectLoss()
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

// Recover recovers a group that is latched. If the witnesses' faults hold that up, it ends those.
func (f *Fleet) Recover(w *World) {
	era := w.Roster().Era
	attempt := func() bool {
		w.Order(orders.Recover, w.processes[0])
		return w.Within(5*second, func() bool { return w.Roster().Era != era })
	}
	if attempt() {
		return
	}
	w.settleWitnesses()
	for began := f.now; !attempt(); w.settleWitnesses() {
		if f.now > began+patience {
			w.Fail("liveness", "waited in vain until recover begins an era%s", w.describe())
		}
	}
}

// Settle ends the faults. It demands that every group recover, that every parcel be delivered
// with no operator, and that each group serve what its records show, under a deed.
func (f *Fleet) Settle() {
	f.operating, f.catch = false, nil
	for _, w := range f.Groups {
		w.adversary = nil
	}
	f.settleWitnesses()
	f.Await("the late steps are taken", func() bool { return f.late == 0 })
	retired := f.settleGroups()
	if f.rolledBack {
		return
	}
	if retired {
		f.regrow()
	}
	for _, m := range slices.Clone(f.unfinished) {
		f.Finish(m)
	}
	f.Await("every parcel is delivered with no operator", func() bool {
		return !slices.ContainsFunc(f.Groups, func(w *World) bool {
			return slices.ContainsFunc(f.transits[w], func(t session.Transit) bool { return t.Stage == keyspace.Frozen })
		})
	})
	f.Move(0).Succeed()
	f.Owners = f.awaitCensus().Map
	lostWrites := func(w *World) bool { return w.referee.writtenOff != 0 }
	if f.Count("witness: loses its records") > 0 && slices.ContainsFunc(f.Groups, lostWrites) {
		f.hints = f.Owners // epochs may have fallen, which only a client that starts afresh can follow
	}
	for _, w := range f.Groups {
		w.Await("a group serves what the records give it", func() bool {
			leader := w.Leader()
			if leader == nil {
				return false
			}
			f.hear(leader)
			o := leader.voter.Sessions().OwnershipIn(f.hints.FirstGroups(), w.group)
			return slices.Equal(o.Claims(), f.Owners.RangesOf(w.group)) && o.Deed.Covers(o)
		})
	}
	f.countResidents()
	f.drainClients()
}

// regrow brings the retired groups back into use.
func (f *Fleet) regrow() {
	f.Resize(len(f.Groups)).Succeed()
	f.settleGroups()
}

// settleGroups demands that each group recover in turn. It only mends those that have been retired, and reports whether there are any.
func (f *Fleet) settleGroups() (retired bool) {
	census := f.awaitCensus()
	for _, w := range f.Groups {
		if g := census.Groups[w.group]; !g.Exists() && slices.ContainsFunc(g.Records(), evidence.Record.Closed) {
			w.traps, retired = nil, true
			w.Heal()
			w.mendDisks()
			w.leaveFiveMended()
			continue
		}
		idleUntil := f.clients.idleUntil
		w.settleVoters()
		if w != f.World {
			f.clients.idleUntil = idleUntil // its disks are mended, so what follows is judged under load
		}
	}
	return retired
}
