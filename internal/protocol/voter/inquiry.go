package voter

import (
	"maps"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// An inquiry reads the group's records, for a survey or a founder. It asks every witness that the settings,
// a log or a record names. It has one request at a time under way at each, and repeats that until it is answered.
type inquiry struct {
	*env
	readings evidence.Readings
	pending  map[int]*question // by witness
}

type question struct {
	witness.Request
	first   uint64 // the number with which it was first sent
	repeat  timers.Timer
	repeats int
}

func newInquiry(e *env) *inquiry {
	in := &inquiry{env: e, readings: evidence.Readings{}, pending: map[int]*question{}}
	for _, w := range e.configuredWitnesses() {
		in.include(w)
	}
	return in
}

func (e *env) configuredWitnesses() []int {
	if e.cfg.Witnesses == nil {
		return nil
	}
	return e.cfg.Witnesses()
}

func (in *inquiry) include(w int) {
	if _, asked := in.readings[w]; !asked {
		in.readings[w] = nil
		in.ask(w, witness.Request{Op: witness.Read})
	}
}

func (in *inquiry) includeList(list witness.List) {
	for _, record := range list[:min(len(list), witness.MaxList)] {
		in.include(record.Witness)
	}
}

// includeRoster takes nil for a disk that has no log.
func (in *inquiry) includeRoster(r *roster.Roster) {
	if r != nil {
		in.includeList(r.Records)
	}
}

// ask does nothing while another request to that witness is under way.
func (in *inquiry) ask(w int, q witness.Request) {
	if in.pending[w] == nil {
		in.pending[w] = &question{Request: q, first: in.askWitness(w, q), repeat: in.clock.NextReminder()}
	}
}

// askLater is ask, after a pause.
func (in *inquiry) askLater(w int, q witness.Request) {
	if in.pending[w] == nil {
		in.pending[w] = &question{Request: q, first: in.nextNumber(), repeat: in.clock.NextRetry()}
	}
}

func (in *inquiry) remind() {
	for _, w := range slices.Sorted(maps.Keys(in.pending)) {
		if q := in.pending[w]; q.repeat.Over() {
			q.repeat, q.repeats = in.clock.NextReminder(), q.repeats+1
			in.askWitness(w, q.Request)
		}
	}
}

// hasInsisted reports whether each witness that owes a reply has been asked often enough to be called silent.
func (in *inquiry) hasInsisted() bool {
	const enough = 3
	for _, q := range in.pending {
		if q.repeats < enough {
			return false
		}
	}
	return true
}

// receive reports whether a reply was awaited. Any request but a Read is followed by one, whatever came of it.
func (in *inquiry) receive(w int, reply witness.Reply) (awaited bool) {
	q := in.pending[w]
	if q == nil || reply.Number < q.first || reply.Op != q.Op || reply.Status == witness.Unavailable ||
		reply.Op == witness.Read && reply.Status != witness.OK {
		return false
	}
	delete(in.pending, w)
	if reply.Op != witness.Read {
		in.ask(w, witness.Request{Op: witness.Read})
		return true
	}
	in.readings[w] = new(reply)
	for i := range reply.Records {
		in.includeList(reply.Records[i].List)
	}
	return true
}

// needsRecords reports whether this is a data group.
func (e *env) needsRecords() bool { return e.cfg.Witnesses != nil }
