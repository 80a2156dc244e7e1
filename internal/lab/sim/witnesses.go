package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// A Witness is a group of production voters that keeps a data group's record. It is a World of its
// own, on the same clock, so a script can do to its processes and disks whatever it can do to the data group's.
// Its other fields are about the way to it, which no partition within either group affects.
type Witness struct {
	*World
	Number int
	// Down makes it unreachable for all, and DeafTo, if set, for some processes.
	Down   bool
	DeafTo func(*Process) bool
	// IsCutFrom, if set, tells which of its processes a data group's process cannot reach.
	IsCutFrom func(asker, keeper *Process) bool
	// Stuck makes it take no note, though it still serves founders.
	Stuck bool
	// Delay is added to each way. Loss is the chance that either way loses a message, and Late that it brings a copy much later.
	Delay      time.Duration
	Loss, Late float64
	// HidesReceipts has it tell a founder that it has given none lately, as its new leader would.
	HidesReceipts bool

	receiptAt map[*Process]time.Duration // the last that each was given

	destroyedEra uint64 // the last whose disks were destroyed
}

// witnessing is a world's part in the dealings between a data group and its witnesses.
type witnessing struct {
	// Witnesses are all that exist, by number, and Configured those that fleet.toml now gives the group.
	Witnesses  []*Witness
	Configured []int
	// WitnessesShape is that of further witnesses.
	WitnessesShape roster.Shape
	queryTraps     []*QueryTrap
	// groupPass is the group's, as of its last note.
	groupPass witness.Pass
	// unenrolled is set from when the group is formed without records, until all that it lists have had a note.
	unenrolled bool
	noted      map[witness.ID]bool // nil unless it was formed so

	// ward is, in a witness's world, that of the data group. forgets makes its operator's recovers lossy.
	ward    *World
	forgets bool
}

// AddWitnesses forms some witnesses, and returns all that there are. The first call comes before the
// group's processes start, and gives it those witnesses.
func (w *World) AddWitnesses(count int) []*Witness {
	configure := len(w.Witnesses) == 0
	for range count {
		x := &Witness{World: newWorld(Options{Trace: w.trace, Digest: w.fingerprint.Hash}), Number: len(w.Witnesses)}
		x.agenda, x.rng, x.group, x.ward = w.agenda, w.rng, witness.Group(x.Number), w
		x.Limits.Large, x.Shape = w.Limits.Large, w.WitnessesShape
		x.receiptAt, w.Witnesses = map[*Process]time.Duration{}, append(w.Witnesses, x)
		if configure {
			w.Configured = append(w.Configured, x.Number)
		}
		x.Form()
	}
	return w.Witnesses
}

func (w *World) witnessed() bool { return len(w.Witnesses) > 0 }

// configuredWitnesses is a voter's Config.Witnesses.
func (w *World) configuredWitnesses() func() []int {
	if !w.witnessed() {
		return nil
	}
	return func() []int { return w.Configured }
}

// Records returns those that the witness's leader has of the data group.
func (x *Witness) Records() []witness.Record {
	x.Await("the witness has a leader", func() bool { return x.Leader() != nil })
	return x.Leader().voter.Sessions().Records().Apply(&witness.Request{Op: witness.Read, Group: x.ward.group}).Records
}

// LoseRecords destroys the witness's disks, and has an operator recover it.
func (x *Witness) LoseRecords() {
	x.destroy()
	era := x.Roster().Era
	x.Await("the witness is recovered", func() bool {
		x.Order(orders.Recover, x.processes[0])
		return x.Within(second, func() bool { return x.Roster().Era != era })
	})
	x.forgets = false
}

func (x *Witness) destroy() {
	x.ward.note(x.processes[0], "witness: loses its records")
	x.forgets, x.referee.excused, x.referee.promises = true, true, nil
	x.destroyedEra = x.Roster().Era
	for _, p := range x.Processes() {
		p.RestartOn(x.NewDirectory())
	}
}

// take tries to take the witness's newest record, as a founder would that gets no further.
func (x *Witness) take(taken func()) {
	leader := x.Leader()
	if leader == nil {
		return
	}
	ask := func(q witness.Request, then func(witness.Reply)) {
		q.Group, q.Pass = x.ward.group, x.ward.groupPass
		leader.input(func(now time.Duration) { leader.voter.Witness(now, q.Group, &q, then) })
	}
	ask(witness.Request{Op: witness.Read}, func(read witness.Reply) {
		if len(read.Records) == 0 {
			return
		}
		r := read.Records[len(read.Records)-1]
		rival := witness.Founding{Era: max(r.Owner.Era, r.Base.Term) + 1, ID: [8]byte{1}}
		ask(witness.Request{Op: witness.Take, ID: r.ID, Version: r.Version, Owner: rival}, func(reply witness.Reply) {
			if reply.Status == witness.OK {
				taken()
			}
		})
	})
}

func (x *Witness) mend() {
	x.Down, x.Stuck, x.DeafTo, x.IsCutFrom, x.Delay, x.Loss, x.Late = false, false, nil, nil, 0, 0, 0
}

// An Exchange is a query on its way to a witness, or with a Reply on its way back.
type Exchange struct {
	From *Process
	voter.Query
	Reply *witness.Reply

	sentAt moment
}

// A QueryTrap catches exchanges, for a script to deliver when it likes.
type QueryTrap struct {
	world  *World
	match  func(Exchange) bool
	Caught []Exchange
}

// CatchQueries holds back every matching query or reply from now on.
func (w *World) CatchQueries(match func(Exchange) bool) *QueryTrap {
	trap := &QueryTrap{world: w, match: match}
	w.queryTraps = append(w.queryTraps, trap)
	return trap
}

// Lift stops catching. What was caught stays caught.
func (trap *QueryTrap) Lift() {
	trap.world.queryTraps = slices.DeleteFunc(trap.world.queryTraps, func(other *QueryTrap) bool { return other == trap })
}

// Release delivers all that was caught.
func (trap *QueryTrap) Release() {
	for _, e := range trap.Caught {
		e.arrive()
	}
	trap.Caught = nil
}

// askWitness sends a voter's query.
func (w *World) askWitness(p *Process, q voter.Query) {
	e, encoded := Exchange{From: p, Query: voter.Query{Witness: q.Witness}, sentAt: w.referee.nextMoment()}, q.Append(nil)
	p.record("query", encoded)
	if err := e.Decode(encoded); err != nil {
		w.Fail("wire", "a %v does not survive the wire: %v", q.Op, err)
	}
	w.tally["witness: asked to "+q.Op.String()]++
	w.referee.checkQuery(p, &e.Request)
	if q.Op == witness.Note {
		w.groupPass = q.Pass
	}
	if q.Op != witness.Note && q.Op != witness.Read {
		w.milestone(p, "records: "+q.Op.String()+" sent")
	}
	if q.Witness < len(w.Witnesses) { // a thief's roster may name any, and that one is silent
		e.travel()
	}
}

// travel takes an exchange one way.
func (e Exchange) travel() {
	w := e.From.world
	x := w.Witnesses[e.Witness]
	for _, trap := range w.queryTraps {
		if trap.match(e) {
			trap.Caught = append(trap.Caught, e)
			return
		}
	}
	if x.Down || x.Stuck && e.Op == witness.Note || x.DeafTo != nil && x.DeafTo(e.From) || w.rng.chance(x.Loss) {
		return
	}
	w.After(e.From.lag+x.Delay, e.arrive)
	if w.rng.chance(x.Late) {
		w.After(w.rng.span(ms, 100*ms, 4*second), e.arrive)
	}
}

func (e Exchange) arrive() {
	if e.Reply == nil {
		e.findLeader(e.From.world.now + second)
		return
	}
	e.From.input(func(now time.Duration) {
		e.From.world.referee.replied(e)
		e.From.voter.WitnessReplied(now, e.Witness, *e.Reply)
	})
}

// findLeader does as a link would. It tries any process that believes that it leads, even one that has been deposed.
func (e Exchange) findLeader(until time.Duration) {
	w := e.From.world
	again := func() {
		if w.now < until {
			w.After(50*ms, func() { e.findLeader(until) })
		}
	}
	x := w.Witnesses[e.Witness]
	leaders := slices.DeleteFunc(x.Processes(), func(p *Process) bool { return !p.leads() || x.IsCutFrom != nil && x.IsCutFrom(e.From, p) })
	if len(leaders) == 0 {
		again()
		return
	}
	p := pick(w.rng, leaders...)
	p.input(func(now time.Duration) {
		p.voter.Witness(now, w.group, &e.Request, func(reply witness.Reply) {
			if p.dead || reply.Status == witness.Unavailable {
				again()
				return
			}
			w.Witnesses[e.Witness].timeReceipts(e.From, &reply)
			e.Reply = new(witness.Reply)
			if err := e.Reply.Decode(reply.Append(nil)); err != nil {
				w.Fail("wire", "the reply to a %v does not survive the wire: %v", e.Op, err)
			}
			e.travel()
		})
	})
}

// timeReceipts does to a reply what the witness's side of a link would. A dead process's link has closed, unless it vanished.
func (x *Witness) timeReceipts(to *Process, reply *witness.Reply) {
	switch {
	case reply.Op == witness.Note && reply.Status == witness.OK:
		x.receiptAt[to] = x.now
	case reply.Op != witness.Read:
	case x.HidesReceipts:
		reply.Quiet = witness.Never
	default:
		reply.LinkedQuiet = slices.Repeat([]time.Duration{witness.Never}, roster.DataSlots)
		for p, at := range x.receiptAt {
			if p.world == to.world && (!p.dead || p.vanished) {
				reply.LinkedQuiet[p.Slot] = min(reply.LinkedQuiet[p.Slot], x.now-at)
			}
		}
	}
}
