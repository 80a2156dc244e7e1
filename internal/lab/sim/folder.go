package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Folder is one operator's copy of the record of moves. The operators' commands
// rebuild it as the real ones do, with [keyspace.Evidence.Merge].
type Folder struct {
	ledger keyspace.Ledger
	// While a recover holds the lock, no move is recorded. What a command saw before
	// that does not count afterwards, so locks counts how often it has been taken.
	locked bool
	locks  int
	// outOfLine has the groups, destroyed or counted on, that the last rebuild did not find in line with the record. The real commands move nothing from those.
	outOfLine map[int]bool
	// planned is set while the last merge was a recover's. No move is ordered then, since a real command
	// holds the lock from its own rebuild to its last order.
	planned bool
}

func (f *Folder) lock() (unlock func()) {
	f.locked = true
	f.locks++
	return func() { f.locked = false }
}

// records is what the simulator knows of all the operators.
type records struct {
	// Folder is the one that scripts and recovers use.
	*Folder
	// astray is set once a folder has been lost or copied. Until then the one folder knows of every move.
	astray bool
	// doomed is set while the loss of the folder is still to come.
	doomed bool
	// lateOrders is how many late copies of orders have yet to be answered.
	lateOrders int
	// ordered has every move that any folder has had.
	ordered []keyspace.Move
	// bypassed has the moves that a plan has ended without their source, since their target had an old copy.
	bypassed []keyspace.Move
	// contradicted has the orders whose sources have since been told otherwise; see tell.
	contradicted []keyspace.Move
	// overtaken has those of them that are on their way to their sources.
	overtaken []*overtakenOrder
	// unheard are groups that no operator can reach.
	unheard []int
	// routed has each group's deed as the routing map last heard it.
	routed []*keyspace.Deed
	// tamper, if set, may change what an operator has been told.
	tamper func(*keyspace.Evidence)
	// listed are the hash slots that a plan has said it would empty, and those that it found empty.
	listed map[int]bool
	// countedOn has the groups that a plan has left with a parcel to unpack. They are out of line until their own recover.
	countedOn map[int]bool
	// wentFirst has the groups whose recovery another's has ordered before itself, with the eras that they had then.
	wentFirst map[*World]uint64
	// faultsEnded has the groups whose faults an operator has had to end since the latest recover began.
	faultsEnded []*World
	// operating keeps a random run's operators at work.
	operating bool
}

// CopyFolder returns a second operator's folder.
func (f *Fleet) CopyFolder() *Folder {
	f.astray = true
	return &Folder{ledger: keyspace.Ledger{Finished: f.ledger.Finished, Unfinished: slices.Clone(f.ledger.Unfinished)}}
}

// LoseFolder forgets every move.
func (f *Fleet) LoseFolder() {
	f.note("operator", "fault: the folder is lost")
	f.astray, f.ledger = true, keyspace.Ledger{Finished: keyspace.Even(f.hints.FirstGroups()).WithGroups(len(f.Groups))}
	f.locks++
}

// loseFolderAfter plans a loss, which Settle waits for.
func (f *Fleet) loseFolderAfter(d time.Duration) {
	f.astray, f.doomed = true, true
	f.After(d, func() {
		f.LoseFolder()
		f.doomed = false
	})
}

// logPatience is how long an operator waits for the logs of a group that is not being recovered.
const logPatience = 10 * second

// gather asks every group for its holding. With logs, it reads those of the groups that have no leader.
// If winner is not nil, its log alone speaks for its group.
func (f *Fleet) gather(logs bool, winner *Process, then func(*keyspace.Evidence)) {
	e := &keyspace.Evidence{Fleet: fleetName, Operators: operators()}
	e.Holdings = map[int]*keyspace.Holding{}
	waiting := len(f.Groups)
	for _, w := range f.Groups {
		heard := once(func(h *keyspace.Holding) {
			waiting--
			if h != nil {
				e.Holdings[w.group] = h
			}
			if waiting > 0 {
				return
			}
			e.Routed = slices.Clone(f.routed)
			if f.tamper != nil {
				f.tamper(e)
			}
			then(e)
		})
		switch leader := w.Leader(); {
		case winner != nil && winner.world == w:
			w.readLogs([]*Process{winner}, 1, heard)
		case slices.Contains(f.unheard, w.group), leader == nil && !logs:
			w.After(w.latency(), func() { heard(nil) })
		case leader == nil:
			w.After(logPatience, func() { heard(nil) })
			w.readLogs(w.Processes(), roster.Slots, heard)
		default:
			w.After(timeout, func() { heard(nil) })
			w.hearLeader(leader, logs, heard)
		}
	}
}

// hearLeader asks a leader for its group's holding. With recall, it is for a plan that will count on the parcels in it.
func (w *World) hearLeader(leader *Process, recall bool, heard func(*keyspace.Holding)) {
	leader.input(func(now time.Duration) {
		if recall && !leader.courier.Recall() {
			w.After(20*ms, func() { w.hearLeader(leader, recall, heard) })
			return
		}
		leader.voter.Holding(now, func(h *keyspace.Holding, _ error) {
			w.After(w.latency(), func() { heard(h) })
		})
	})
}

// readLogs calls heard with the holding of the best of some processes' logs, or with nil if too few slots were read.
func (w *World) readLogs(processes []*Process, enough int, heard func(*keyspace.Holding)) {
	var best voter.Logged
	slots, answered := map[int]bool{}, map[*Process]bool{}
	for _, p := range processes {
		answered[p] = !p.up()
		p.input(func(now time.Duration) {
			log, err := p.voter.LoggedHolding(now)
			answered[p] = true
			if err != nil {
				return
			}
			slots[p.Slot] = true
			if log.Last.Compare(best.Last) >= 0 {
				best = log
			}
		})
	}
	var wait func()
	wait = func() {
		switch {
		case slices.ContainsFunc(processes, func(p *Process) bool { return !answered[p] && !p.dead && !p.paused }):
			w.After(20*ms, wait)
		case len(slots) < enough:
			heard(nil)
		default:
			heard(&best.Holding)
		}
	}
	w.After(w.latency(), wait)
}

func once[T any](do func(T)) func(T) {
	done := false
	return func(value T) {
		if !done {
			done = true
			do(value)
		}
	}
}

// rebuild is how a command that moves hash slots begins. It passes nil if the folder has been locked meanwhile.
func (f *Fleet) rebuild(folder *Folder, then func(*keyspace.Evidence)) {
	locks := folder.locks
	f.gather(false, nil, func(e *keyspace.Evidence) {
		if folder.locked || folder.locks != locks {
			then(nil)
			return
		}
		f.merge(folder, e)
		folder.outOfLine, folder.planned = map[int]bool{}, false
		for _, w := range f.Groups {
			h := e.Holdings[w.group]
			folder.outOfLine[w.group] = (w.disasters > 0 || f.countedOn[w.group]) && (h == nil || !folder.ledger.Losses(h).None())
		}
		then(e)
	})
}

func (f *Fleet) merge(folder *Folder, e *keyspace.Evidence) {
	f.narrateEvidence(e)
	folder.ledger, folder.planned = e.Merge(folder.ledger), true
	f.narrateLedger("has on record", &folder.ledger)
	f.ordered = append(f.ordered, folder.ledger.Unfinished...)
}

// Rebuild rebuilds the folder from all the groups that an operator can reach.
func (f *Fleet) Rebuild() (e *keyspace.Evidence) {
	f.Await("the operator hears every group", func() bool {
		f.await("the folder is rebuilt", func(then func()) {
			f.rebuild(f.Folder, func(gathered *keyspace.Evidence) { e = gathered; then() })
		})
		return e != nil && len(e.Holdings) == len(f.Groups)-len(f.unheard)
	})
	return e
}

// A recovery is one run of muster recover. It gathers once, however often it has to order the roll call.
type recovery struct {
	plan   string
	began  time.Duration // when the first of the plans that it has declined was made
	ready  bool
	ledger *keyspace.Ledger
	awaits []*World // the groups for want of which the latest plan was declined
}

// planRecovery calls confirm with the ledger for a founding from the winner's log. The command refuses a plan
// beside a silent group unless that is named as dead. An operator whose folder may be behind names only the unheard ones.
// A plan that keeps an old copy is refused in the same way beside a group with no leader, and the operator names only a destroyed one.
func (f *Fleet) planRecovery(plan string, winner *Process, confirm func(*keyspace.Ledger)) {
	w := winner.world
	if r := w.recovery; r != nil && r.plan == plan {
		if r.ready {
			confirm(r.ledger)
		}
		return
	}
	r := &recovery{plan: plan, began: f.now}
	if earlier := w.recovery; earlier != nil && !earlier.ready {
		r.began, r.awaits = earlier.began, earlier.awaits
	}
	w.recovery = r
	folder, group := f.Folder, winner.world.group
	folder.locks++
	f.gather(true, winner, func(e *keyspace.Evidence) {
		h := e.Holdings[group]
		w.recovery.awaits = nil
		if h == nil || f.astray && len(e.Holdings) < len(f.Groups)-len(f.unheard) {
			r.plan = ""
			if f.now >= r.began+logPatience {
				f.bringBack(e, w)
			}
			return
		}
		if f.awaitsOthers(folder, e, w, r) {
			r.plan = ""
			return
		}
		f.forgetTracelessMoves(w, folder, e)
		f.merge(folder, e)
		folder.locks++
		l := f.salvage(folder, e, group)
		if len(l.Ordered().Moved()) > 0 || group >= l.Finished.FirstGroups() {
			r.ledger = l.SignedFor(group, operatorKey)
		}
		r.ready = true
		confirm(r.ledger)
	})
}

// awaitsOthers reports whether a group's founding must wait for other groups, and sets about those.
// The command recovers the sources of parcels itself. Here it is as if it were then killed, and run again.
func (f *Fleet) awaitsOthers(folder *Folder, e *keyspace.Evidence, w *World, r *recovery) bool {
	if era, first := f.wentFirst[w]; first && era == w.Roster().Era {
		return false
	}
	merged := reopen(e, e.Merge(folder.ledger), w.group)
	l := e.Salvage(merged, involves(w.group))
	kept := func(group int) []keyspace.Range { return l.OldCopies(e.Holdings[group]) }
	others := e.SourcesAtRisk(&merged, &l, w.group, kept)
	for _, source := range others {
		f.note("operator", "recover: the source of a parcel goes first")
		f.merge(folder, e)
		folder.locks++
		if leader := f.Groups[source].Leader(); leader != nil {
			leader.world.Send(leader, f.alignment(folder, e, source, true), timeout, func(Reply) {})
		} else {
			f.recoverFirst(f.Groups[source])
		}
	}
	if len(others) > 0 || len(kept(w.group)) == 0 {
		return len(others) > 0
	}
	for _, other := range f.Groups {
		if h := e.Holdings[other.group]; h != nil && !h.Serving && other != w && other.disasters == 0 {
			f.note("operator", "recover: refused beside a group with no leader")
			others = append(others, other.group)
			if f.now >= r.began+logPatience {
				f.endFaults(other, w)
				f.recoverFirst(other)
			}
		}
	}
	return len(others) > 0
}

func (f *Fleet) recoverFirst(w *World) {
	f.wentFirst[w] = w.Roster().Era
	w.Order(orders.Recover, f.leaderOrAny(w))
}

func reopen(e *keyspace.Evidence, l keyspace.Ledger, group int) keyspace.Ledger {
	return e.Reopen(l, func(other int) bool { return other == group && !e.Holdings[group].Serving })
}

func involves(group int) func(source, target int) bool {
	return func(source, target int) bool { return source == group || target == group }
}

// salvage has a plan for a group go on from old copies. It returns the record as that group is to be given it.
func (f *Fleet) salvage(folder *Folder, e *keyspace.Evidence, group int) keyspace.Ledger {
	folder.ledger = reopen(e, folder.ledger, group)
	before := folder.ledger.Unfinished
	folder.ledger = e.Salvage(folder.ledger, involves(group))
	for _, m := range before {
		if folder.ledger.HasFinished(&m) {
			f.bypassed = append(f.bypassed, m)
		}
	}
	f.ordered = append(f.ordered, folder.ledger.Unfinished...)
	l := folder.ledger
	l.Kept = l.OldCopies(e.Holdings[group])
	f.tally["recover: old copies of hash slots kept"] += keyspace.Count(l.Kept)
	f.list(&l, e.Holdings[group])
	for source, h := range e.Holdings {
		f.countedOn[source] = f.countedOn[source] || source != group && mustUnpack(l, h)
	}
	l.Finished = e.MapFor(&l, group, func(source int) []keyspace.Range { return l.OldCopies(e.Holdings[source]) })
	f.tell(folder, group, &l)
	return l
}

// tell notes the earlier orders to a group that the record, as it is to be given that, contradicts. Either it
// gives an order's epoch to another group, or it keeps from the group that the order is finished.
func (f *Fleet) tell(folder *Folder, group int, told *keyspace.Ledger) {
	f.narrateLedger(fmt.Sprint("tells group ", group), told)
	contradicts := func(r keyspace.Range) bool {
		return slices.ContainsFunc(told.Finished.Within(r), func(known keyspace.Range) bool {
			isFinished := func(now keyspace.Range) bool { return now.Epoch >= r.Epoch }
			return known.Epoch == r.Epoch && known.Group != r.Group ||
				known.Epoch < r.Epoch && slices.ContainsFunc(folder.ledger.Finished.Within(known), isFinished)
		})
	}
	for _, m := range f.ordered {
		if m.Source == group && !told.IsUnfinished(&m) && slices.ContainsFunc(m.HashSlots, contradicts) {
			f.contradicted = append(f.contradicted, m)
		}
	}
}

// mustUnpack reports whether the record counts on a parcel that a group has.
func mustUnpack(l keyspace.Ledger, h *keyspace.Holding) bool {
	l.Kept = l.OldCopies(h)
	return slices.ContainsFunc(h.Moves, func(m keyspace.Move) bool { return m.Source == h.Group && l.Unpacks(&m) })
}

// unpackParcels recovers the serving groups of which a plan has said that nobody serves some hash slots until then.
func (f *Fleet) unpackParcels() {
	for _, w := range f.Groups {
		if !f.countedOn[w.group] {
			continue
		}
		f.unheard, f.tamper = nil, nil
		f.Await("a source has unpacked the parcel that a plan counted on", func() bool {
			e := f.Rebuild()
			return !mustUnpack(f.ledger, e.Holdings[w.group]) || f.Align(e, w.group) == keyspace.Installed
		})
	}
}

// bringBack ends the faults of the groups that are silent.
func (f *Fleet) bringBack(e *keyspace.Evidence, recovering *World) {
	for _, w := range f.Groups {
		if e.Holdings[w.group] == nil {
			f.note("operator", "recover: a silent group is brought back")
			f.endFaults(w, recovering)
		}
	}
}

// isHeldUp reports whether a group's recover waits for another group that faults have left without a leader.
func (f *Fleet) isHeldUp(w *World) bool {
	return w.recovery != nil && !w.recovery.ready && slices.ContainsFunc(w.recovery.awaits, func(other *World) bool {
		return other != w && other.Leader() == nil && slices.Contains(f.faultsEnded, other) && !slices.Contains(f.unheard, other.group)
	})
}

// endFaults mends a group for which the recovery of another waits.
func (f *Fleet) endFaults(w, recovering *World) {
	recovering.recovery.awaits = append(recovering.recovery.awaits, w)
	if w.adversary != nil || w.allowanceForDisks() > 0 {
		f.faultsEnded = append(f.faultsEnded, w)
	}
	w.adversary, w.traps = nil, nil
	w.Heal()
	for _, p := range w.Processes() {
		p.mend()
	}
	w.mendDisks()
}

// list notes what a plan says of a group's hash slots.
func (f *Fleet) list(l *keyspace.Ledger, h *keyspace.Holding) {
	losses := l.Losses(h)
	f.tally["recover: hash slots listed as emptied"] += keyspace.Count(losses.Deleted) + keyspace.Count(losses.Missing)
	for _, r := range slices.Concat(losses.Deleted, losses.Missing, l.Finished.RangesOf(h.Group)) {
		isLoss := slices.Contains(losses.Deleted, r) || slices.Contains(losses.Missing, r)
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			f.listed[hashSlot] = f.listed[hashSlot] || isLoss || h.Sessions[hashSlot] == 0
		}
	}
}

// alignment returns the op that brings a serving group into line. With salvage, that goes on from old copies.
func (f *Fleet) alignment(folder *Folder, e *keyspace.Evidence, group int, salvage bool) *session.Op {
	l := folder.ledger
	if salvage {
		l = f.salvage(folder, e, group)
	} else {
		f.tell(folder, group, &l)
	}
	f.note("operator", "recover: a serving group is aligned")
	digest := e.Holdings[group].Map(l.Finished.FirstGroups()).Digest(group)
	return session.AlignOp(group, digest, l.ForAlignment(group).SignedFor(group, operatorKey))
}

// Align is muster recover on a group that serves, and also the renewal of its deed.
func (f *Fleet) Align(e *keyspace.Evidence, group int) (stage keyspace.Stage) {
	op := f.alignment(f.Folder, e, group, !f.ledger.Losses(e.Holdings[group]).None())
	f.Await("the group answers", func() bool {
		p := f.leaderOrAny(f.Groups[group])
		f.await("there is a reply", func(then func()) {
			p.world.Send(p, op, timeout, func(reply Reply) { stage = reply.Stage; then() })
		})
		return stage != ""
	})
	return stage
}

// Mend is muster move --finish, until no move is unfinished and every group has a deed for all that it serves.
// It returns the groups that are out of line.
func (f *Fleet) Mend() (outOfLine []int) {
	f.Await("the record is mended", func() bool {
		e := f.Rebuild()
		mended := true
		outOfLine = nil
		for _, w := range f.Groups {
			switch h := e.Holdings[w.group]; {
			case h == nil:
			case !f.ledger.Losses(h).None():
				outOfLine = append(outOfLine, w.group)
			case len(f.ledger.Unfinished) > 0 || len(h.Moves) > 0:
				mended = false
			case e.NeedsDeed(&f.ledger, h):
				f.Align(e, w.group)
				mended = false
			}
		}
		if len(f.ledger.Unfinished) > 0 {
			f.await("an order is answered", func(then func()) {
				f.attempt(f.Folder, new(pick(f.rng, f.ledger.Unfinished...)), then)
			})
		}
		f.Run(50 * ms)
		return mended || len(outOfLine) > 0
	})
	return outOfLine
}

func (f *Fleet) narrateEvidence(e *keyspace.Evidence) {
	for _, w := range f.Groups {
		if h := e.Holdings[w.group]; h != nil && f.trace != nil {
			f.tracef("operator", "hears group %d: serving %v, moved %v, parcels %v", w.group, h.Serving, h.Moved, withEpochs(h.Moves...))
		}
	}
}

func (f *Fleet) narrateLedger(what string, l *keyspace.Ledger) {
	if f.trace != nil {
		f.tracef("operator", "%s: finished %v, unfinished %v, kept %v", what, l.Finished.Moved(), withEpochs(l.Unfinished...), l.Kept)
	}
}

// withEpochs describes moves. Each range shows its first and last hash slots, its group and its epoch.
func withEpochs(moves ...keyspace.Move) (texts []string) {
	for _, m := range moves {
		texts = append(texts, fmt.Sprintf("%v from group %d", m.HashSlots, m.Source))
	}
	return texts
}
