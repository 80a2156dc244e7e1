package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// digestEvery is how many entries apart the replicas' whole states are compared.
const digestEvery = 16

type committed struct {
	term   uint64
	data   []byte
	seats  *roster.BySlot[roster.Seat]
	digest uint32
	change bool // a configuration entry
	// inherited is what a founder's log had here, if nobody had applied it.
	inherited *pb.Entry
}

// apply holds every process to one history. A lost write shows here as soon
// as anything else is committed in its place.
func (r *referee) apply(p *Process, e voter.Event) {
	if r.world.witnessed() {
		fenced := r.applyInEra(p, e)
		if fenced {
			return
		}
	}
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
	} else {
		r.commitLate(p, e, c)
	}
}

// commitLate judges an entry that an older era finds committed only after a
// newer has begun, as a leader does that wakes to acknowledgements sent long ago.
func (r *referee) commitLate(p *Process, e voter.Event, c *committed) {
	data, index := e.Entry.GetData(), e.Entry.GetIndex()
	same := c.inherited.GetTerm() == e.Term && bytes.Equal(c.inherited.GetData(), data)
	r.require(same, "fork", "%v applied entry %d of term %d, and the next era went on from one of term %d", p, index, e.Term, c.inherited.GetTerm())
	slots := r.durableOn(e.Roster, data)
	r.require(slots >= quorumOf(e.Roster), "thin-commit", "%v applied entry %d, which its era's incarnations of only %d slots have synced", p, index, slots)
	c.term, c.data = e.Term, data
	r.world.note(p, "roll call: the older era applied what the newer had inherited")
}

// inherit reads from a founder's disk the entries that its era goes on from.
func (r *referee) inherit(p *Process, era uint64) {
	log := p.look().Log
	if log == nil {
		return
	}
	entries := map[uint64]*pb.Entry{}
	maps.Copy(entries, r.inheritances[log.Base.Term]) // if it begins with a founding that came to nothing
	// What cannot be read is not inherited, and so fails whoever applies it.
	_ = p.unwatched().Read(log, func([]byte) error { return nil }, func(record storage.Record) error {
		for _, e := range record.Entries {
			entries[e.GetIndex()] = proto.CloneOf(e)
		}
		return nil
	})
	r.inheritances[era] = entries
}

// enterEra adds a founding to the history, once something has been committed after it.
func (r *referee) enterEra(p *Process, era uint64) {
	founded := r.foundings[era]
	f := founded.Founding()
	from := storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	continues := from.Index >= r.last.Index && from.Term >= r.last.Term
	r.require(continues || r.world.witnessed(), "fork", "era %d goes on from %v, but %v had been committed", era, from, r.last)
	for index := uint64(len(r.history)); index < f.Index; index++ {
		r.history = append(r.history, committed{inherited: r.inheritances[era][index]})
	}
	r.history = append(r.history[:f.Index], committed{term: era})
	r.last, r.roster = storage.EntryID{Term: era, Index: f.Index}, founded
	for slot := range founded.Slots() {
		r.seated(slot)
	}
	r.world.milestone(p, "roll call: era in effect")
}

// commit adds an entry to the history, the first time that anyone applies it.
func (r *referee) commit(p *Process, e voter.Event) {
	data, index := e.Entry.GetData(), e.Entry.GetIndex()
	slots := r.durableOn(&r.roster, data)
	r.require(slots >= quorumOf(&r.roster), "thin-commit", "%v applied entry %d, which the current incarnations of only %d slots have synced", p, index, slots)
	if e.Entry.GetType() == pb.EntryNormal && len(data) > 0 {
		r.checkProposer(p, e)
		if r.world.fleet == nil {
			r.checkAlias(e.Sessions)
		}
	}
	if f := r.world.fleet; f != nil {
		f.checkListedAlias(r.world, e.Sessions) // after any entry, since a founding may have applied others unseen
		f.committed(p, e.Sessions)
	} else if ward := r.world.ward; ward != nil && ward.fleet != nil && ward.fleet.tables != nil {
		ward.fleet.checkRecords(r.world, e.Sessions.Records())
	}
	c := committed{term: e.Term, data: data, change: e.Entry.GetType() != pb.EntryNormal}
	if index%digestEvery == 0 {
		c.seats, c.digest = new(e.Roster.Seats), digest(e.Sessions)
	}
	before := r.roster
	r.history = append(r.history, c)
	r.last, r.roster, r.logTime = storage.EntryID{Term: e.Term, Index: index}, *e.Roster, e.Sessions.Now()
	r.world.tally["raft: entries committed"]++
	r.noteListChange(p, &before)
	if change := r.roster.History[len(r.roster.History)-1]; change.Index == index {
		r.rosterChanged(p, change, before.Incarnation(before.Seats[change.Slot].Voter))
	}
}

// checkAppend requires that whoever is sent a configuration entry learns with it
// that the one before is committed. Raft applies such entries on commit, and a
// voter that was two behind could be elected by a quorum that overlaps no other.
func (r *referee) checkAppend(p *Process, m *pb.Message) {
	for _, e := range m.GetEntries() {
		if e.GetType() == pb.EntryNormal {
			r.appended[storage.EntryID{Term: e.GetTerm(), Index: e.GetIndex()}] = e.GetData()
			continue
		}
		for i := m.GetCommit() + 1; i < min(e.GetIndex(), uint64(len(r.history))); i++ {
			c := &r.history[i]
			r.require(!c.change || c.term != e.GetTerm(), "stale-commit",
				"%v sends configuration entry %d with commit index %d, which is short of the one at %d", p, e.GetIndex(), m.GetCommit(), i)
		}
	}
}

// quorumOf has numbers of its own, so that no mistake in [roster.Shape] goes unnoticed. While a
// witness is widened, a leader may have been elected before it knew of that.
func quorumOf(members *roster.Roster) int {
	if members.Seats[5].Voter.Exists() && !members.Widening {
		return 4
	}
	return 3
}

// durableOn counts slots whose voter has synced these bytes. A retired voter
// counts until its successor is seated, and the successor only from then on.
func (r *referee) durableOn(members *roster.Roster, data []byte) (slots int) {
	const recent = 4 << 10 // nearly always enough, and much quicker
	for _, window := range [...]int{recent, 1 << 30} {
		slots = 0
		for _, seat := range members.Seats.All() {
			if key := r.keys[seat.Voter.Boot]; key != nil && bytes.Contains(key.synced[max(0, len(key.synced)-window):], data) {
				slots++
			}
		}
		if slots >= quorumOf(members) {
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
	for _, h := range [...]roster.Occupant{seat.Voter, seat.Learner} {
		if key := r.keys[h.Boot]; key != nil && key.alive() && w.rng.chance(0.5) {
			subject = key.process
		}
	}
	switch change.Step {
	case roster.Admit:
		w.tally["handoff: admit for a "+string(change.Basis)]++
	case roster.Retire:
		if p.live == old {
			w.tally["handoff: retire, of the leader itself"]++
		} else if !seat.Voter.IsAbsent() && r.keys[seat.Voter.Boot].alive() {
			w.tally["handoff: retire, of a voter still alive"]++
		}
	case roster.Promote:
		r.replaced[old] = r.term
		r.seated(change.Slot)
	}
	w.milestone(subject, "handoff: "+string(change.Step))
}

func (r *referee) noteListChange(p *Process, before *roster.Roster) {
	switch was, is := len(before.Records), len(r.roster.Records); {
	case is < was:
		r.world.milestone(p, "records: one is dropped")
	case is > was:
		r.world.milestone(p, "records: one has joined")
	case before.Joining != r.roster.Joining:
		r.world.milestone(p, "records: one is put to use")
	}
}

func (r *referee) seated(slot int) {
	voter := r.roster.Seats[slot].Voter
	if voter.IsAbsent() {
		r.speakers[slot], r.silent[slot] = cmp.Or(r.sealedBy[voter.Seal], r.speakers[slot]), false
		return
	}
	r.speakers[slot] = r.keys[voter.Boot]
	p := r.speakers[slot].process
	r.silent[slot] = p.vanished || p.dead && p.socket.private
}

// holdsID reports whether the data of an entry has a write's ID.
func holdsID(data, id []byte) bool {
	_, writes := session.CutLevel(data[min(len(data), replica.HeaderSize):])
	_, writes = session.CutTerms(writes)
	return bytes.Contains(session.Outline(writes), id)
}

// saved reports whether a committed entry holds a write's ID.
func (r *referee) saved(id []byte) bool {
	for _, data := range slices.Backward(r.applied) { // a fenced era may answer on a receipt from before
		if holdsID(data, id) {
			return true
		}
	}
	for _, c := range slices.Backward(r.history) {
		if holdsID(c.data, id) {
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
