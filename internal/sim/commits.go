package sim

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/session"
	"example.com/muster/internal/storage"
	"example.com/muster/internal/voter"
)

// digestEvery is how many entries apart the replicas' whole states are compared.
const digestEvery = 16

type committed struct {
	term   uint64
	data   []byte
	seats  *[roster.Slots]roster.Seat
	digest uint32
}

// apply holds every process to one history. A lost write shows here as soon
// as anything else is committed in its place.
func (r *referee) apply(p *Process, e voter.Event) {
	if e.Who.Era > r.roster.Era {
		r.enterEra(p, e.Who.Era)
	}
	index := e.Entry.GetIndex()
	if index > r.last.Index {
		r.require(e.Who.Era == r.roster.Era && index == r.last.Index+1, "fork", "%v applied entry %d in era %d, after %v in era %d", p, index, e.Who.Era, r.last, r.roster.Era)
		if e.Who.Era == r.roster.Era && index == r.last.Index+1 {
			r.commit(p, e)
		}
	} else if c := &r.history[index]; c.term != 0 {
		r.require(c.term == e.Term && bytes.Equal(c.data, e.Entry.GetData()), "fork", "%v applied entry %d of term %d, and another had that of term %d", p, index, e.Term, c.term)
		r.require(c.seats == nil || *c.seats == e.Roster.Seats && c.digest == digest(e.Sessions), "diverged", "%v has a different state at entry %d", p, index)
	}
}

// enterEra adds a founding to the history, once something has been committed after it.
func (r *referee) enterEra(p *Process, era uint64) {
	founded := r.foundings[era]
	f := founded.Founding()
	from := storage.Position{Term: f.LastTerm, Index: f.Index - 1}
	r.require(from.Index >= r.last.Index && from.Term >= r.last.Term, "fork", "era %d goes on from %v, but %v had been committed", era, from, r.last)
	r.history = append(r.history, make([]committed, max(0, int(f.Index)-len(r.history)))...)
	r.history = append(r.history[:f.Index], committed{term: era})
	r.last, r.roster = storage.Position{Term: era, Index: f.Index}, founded
	for slot := range r.silent {
		r.seated(slot)
	}
	r.world.milestone(p, "roll call: era in effect")
}

// commit adds an entry to the history, the first time that anyone applies it.
func (r *referee) commit(p *Process, e voter.Event) {
	data, index := e.Entry.GetData(), e.Entry.GetIndex()
	slots := r.durableOn(data)
	r.require(slots >= roster.Quorum, "thin-commit", "%v applied entry %d, which the current incarnations of only %d slots have synced", p, index, slots)
	if e.Entry.GetType() == pb.EntryNormal && len(data) > 0 {
		r.checkProposer(p, e)
		r.checkAlias(e.Sessions)
	}
	c := committed{term: e.Term, data: data}
	if index%digestEvery == 0 {
		c.seats, c.digest = new(e.Roster.Seats), digest(e.Sessions)
	}
	before := r.roster
	r.history = append(r.history, c)
	r.last, r.roster, r.logTime = storage.Position{Term: e.Term, Index: index}, *e.Roster, e.Sessions.Now()
	r.world.tally["raft: entries committed"]++
	if change := r.roster.History[len(r.roster.History)-1]; change.Index == index {
		r.rosterChanged(p, change, before.Incarnation(before.Seats[change.Slot].Voter))
	}
}

// durableOn counts slots whose voter has synced these bytes. A retired voter
// counts until its successor is seated, and the successor only from then on.
func (r *referee) durableOn(data []byte) (slots int) {
	const recent = 4 << 10 // nearly always enough, and much quicker
	for _, window := range [...]int{recent, 1 << 30} {
		slots = 0
		for _, seat := range r.roster.Seats {
			if key := r.keys[seat.Voter.Boot]; bytes.Contains(key.synced[max(0, len(key.synced)-window):], data) {
				slots++
			}
		}
		if slots >= roster.Quorum {
			break
		}
	}
	return slots
}

// checkProposer requires that an entry whose proposer had been retired did nothing.
func (r *referee) checkProposer(p *Process, e voter.Event) {
	proposer := roster.FromRaftID(e.Who.Era, binary.LittleEndian.Uint64(e.Entry.GetData()))
	if r.roster.Judge(proposer) == roster.Superseded {
		r.require(e.Sessions.Now() == r.logTime, "retired-proposer", "an entry of the retired %v took effect", proposer)
		r.world.note(p, "gate refused: an entry of a retired proposer")
	}
}

func (r *referee) rosterChanged(p *Process, change roster.Event, old roster.Incarnation) {
	w := r.world
	subject := p
	seat := &r.roster.Seats[change.Slot]
	for _, h := range [...]roster.Holder{seat.Voter, seat.Learner} {
		if key := r.keys[h.Boot]; key != nil && key.alive() && w.dice.odds(0.5) {
			subject = key.process
		}
	}
	switch change.Step {
	case roster.Admit:
		w.tally["handoff: admit for a "+string(change.Basis)]++
	case roster.Retire:
		if p.live == old {
			w.tally["handoff: retire, of the leader itself"]++
		} else if r.keys[seat.Voter.Boot].alive() {
			w.tally["handoff: retire, of a voter still alive"]++
		}
	case roster.Promote:
		r.replaced[old] = r.term
		r.seated(change.Slot)
	}
	w.milestone(subject, "handoff: "+string(change.Step))
}

func (r *referee) seated(slot int) {
	r.silent[slot] = r.keys[r.roster.Seats[slot].Voter.Boot].process.vanished
}

// saved reports whether a committed entry holds a write's ID.
func (r *referee) saved(id []byte) bool {
	for _, c := range slices.Backward(r.history) {
		if bytes.Contains(c.data, id) {
			return true
		}
	}
	return false
}

func digest(sessions *session.Store) (sum uint32) {
	view := sessions.View()
	defer view.Close()
	for chunk := view.Next(nil); chunk != nil; chunk = view.Next(chunk) {
		sum = crc32.Update(sum, crc32.IEEETable, chunk)
	}
	return sum
}
