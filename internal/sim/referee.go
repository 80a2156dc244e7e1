package sim

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/session"
	"example.com/muster/internal/storage"
	"example.com/muster/internal/voter"
)

// digestEvery is how many entries apart the replicas' whole states are compared.
const digestEvery = 16

// The referee sees every process at once, and keeps the one history that they
// must all agree with. No voter ever reads it.
type referee struct {
	world *World
	// excused is set once the limits of the promises have been passed on purpose.
	excused bool
	// promises counts them by term. It is nil in a script, which must excuse itself.
	promises map[uint64]int

	// history is every entry that anyone has applied, by index, over all eras.
	// An entry that only a founding applied is zero.
	history []committed
	last    storage.Position
	roster  roster.Roster
	logTime time.Duration

	keys      map[roster.BootKey]*bootKey
	debts     map[home]debt
	started   map[roster.Incarnation]bool
	foundings map[uint64]roster.Roster
	// unretired are the incarnations that have been started or founded, and may yet count.
	unretired []*bootKey
	// silent marks slots in which an address has vanished since the last seating.
	silent [roster.Slots]bool

	leaders map[uint64]roster.Incarnation // by term
	term    uint64                        // the highest that has had a leader
	votes   map[ballot][]roster.Incarnation
	// replaced gives a term by which an incarnation's successor had been seated.
	replaced map[roster.Incarnation]uint64
}

type committed struct {
	term   uint64
	data   []byte
	seats  *[roster.Slots]roster.Seat
	digest uint32
}

type ballot struct {
	candidate roster.Incarnation
	term      uint64
}

// bootKey is what the referee knows of one boot key's life.
type bootKey struct {
	boot    roster.BootKey
	process *Process
	// lineage is that of the process's directory when the key was first used.
	lineage     int
	incarnation roster.Incarnation
	// synced is every byte that has been written and synced under this key.
	synced []byte
}

func (k *bootKey) alive() bool { return !k.process.dead && k.process.self.Boot == k.boot }

func newReferee(w *World) referee {
	return referee{
		world: w, history: []committed{{}}, debts: map[home]debt{},
		keys: map[roster.BootKey]*bootKey{}, started: map[roster.Incarnation]bool{}, foundings: map[uint64]roster.Roster{},
		leaders: map[uint64]roster.Incarnation{}, votes: map[ballot][]roster.Incarnation{}, replaced: map[roster.Incarnation]uint64{},
	}
}

func (r *referee) keyOf(p *Process) *bootKey {
	boot := p.voter.Self().Boot
	if r.keys[boot] == nil {
		r.keys[boot] = &bootKey{boot: boot, process: p, lineage: p.Dir.lineage}
	}
	return r.keys[boot]
}

// require checks a promise.
func (r *referee) require(kept bool, check, format string, args ...any) {
	if !kept && !r.excused {
		r.world.Fail(check, format, args...)
	}
}

func (r *referee) observe(p *Process, e voter.Event) {
	if p.dead {
		return
	}
	switch w := r.world; e.Kind {
	case voter.Started:
		r.start(p, e.Who)
	case voter.Stopped:
		p.live = roster.Incarnation{}
	case voter.Elected:
		r.elect(p, e)
	case voter.Applied:
		r.apply(p, e)
	case voter.Installed:
		w.milestone(p, "raft: snapshot installed")
	case voter.Promised:
		r.promised(e.Term)
		w.milestone(p, "roll call: promise made")
	case voter.Founded:
		r.found(p, e.Roster)
	}
}

// sent reads what a process sends, whether or not it arrives.
func (r *referee) sent(p *Process, m voter.Message) {
	switch w := r.world; body := m.Body.(type) {
	case *voter.Raft:
		switch raft := body.Message; {
		case raft.GetReject():
		case raft.GetType() == pb.MsgVoteResp:
			b := ballot{m.Receiver, raft.GetTerm()}
			r.votes[b] = append(r.votes[b], m.Sender)
		case raft.GetType() == pb.MsgAppResp:
			r.acknowledged(p, storage.Position{Term: raft.GetTerm(), Index: raft.GetIndex()})
		case raft.GetType() == pb.MsgTimeoutNow:
			w.milestone(p, "raft: leadership handed over")
		}
	case *voter.Fork:
		r.require(false, "false-alarm", "%v says that %v", p, body)
	case *voter.Alive:
		w.milestone(p, "handoff: challenge answered")
	case *voter.Report:
		w.milestone(p, "roll call: report asked for")
	case *voter.Found:
		w.milestone(p, "roll call: founder told")
	case *voter.Answer:
		if body.Seal != (roster.SealHash{}) {
			w.milestone(p, "roll call: log reported")
		}
	}
}

func (r *referee) start(p *Process, who roster.Incarnation) {
	r.require(!r.started[who], "id-reused", "%v started %v, which has run before", p, who)
	key := r.keyOf(p)
	r.started[who], key.incarnation, p.live = true, who, who
	r.unretired, p.Dir.misleading = append(r.unretired, key), true
	r.world.milestone(p, "raft: node started")
}

func (r *referee) found(p *Process, founded *roster.Roster) {
	_, again := r.foundings[founded.Era]
	r.require(!again, "two-leaders", "era %d was founded twice", founded.Era)
	r.foundings[founded.Era] = *founded
	// Even if it never takes effect, it is the best log that the next survey will find.
	for _, seat := range founded.Seats {
		key := r.keys[seat.Voter.Boot]
		key.incarnation, r.unretired = founded.Incarnation(seat.Voter), append(r.unretired, key)
	}
	r.world.milestone(p, "roll call: era founded")
}

func (r *referee) elect(p *Process, e voter.Event) {
	other, taken := r.leaders[e.Term]
	r.require(!taken, "two-leaders", "term %d has had two leaders: %v, and now %v", e.Term, other, e.Who)
	slots := map[int]bool{}
	for _, voter := range append(r.votes[ballot{e.Who, e.Term}], e.Who) {
		if by, replaced := r.replaced[voter]; !replaced || by >= e.Term {
			slots[voter.Slot] = true
		}
	}
	r.require(len(slots) >= roster.Quorum, "thin-election", "%v won term %d with the current incarnations of %d slots", p, e.Term, len(slots))
	r.leaders[e.Term], r.term, p.everLed = e.Who, max(r.term, e.Term), true
	r.world.milestone(p, "raft: leader elected")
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
