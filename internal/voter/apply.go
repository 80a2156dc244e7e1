package voter

import (
	"maps"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// applyAll applies the entries that Raft has found committed.
func (n *node) applyAll(m *pb.Message) {
	for _, e := range m.GetEntries() {
		n.applyEntry(e)
		if !n.running() {
			return
		}
	}
	for _, response := range m.GetResponses() {
		must(n.raft.Step(response))
	}
	n.answerReads()
	n.compact()
}

func (n *node) applyEntry(e *pb.Entry) {
	n.retention.applied += int64(len(e.GetData()))
	if e.GetTerm() > n.applied.Term {
		n.enterTerm(e.GetTerm())
	}
	var cc *pb.ConfChange
	if !n.applyOwnRound(e) {
		cc = n.apply(e)
	}
	n.observe(Event{Kind: Applied, Who: n.me, Term: e.GetTerm(), Entry: e, Roster: &n.roster, Sessions: n.sessions})
	if e.GetType() != pb.EntryNormal && n.lead != nil {
		n.lead.nextChange = 0 // Raft will take another now
	}
	if cc == nil {
		return // a change whose condition failed never reaches Raft
	}
	n.raft.ApplyConfChange(cc)
	event := n.roster.History[len(n.roster.History)-1]
	n.counters.RosterChanges[event.Step]++
	n.log.Info("roster changed", "step", string(event.Step), "of_slot", event.Slot, "generation", event.Generation,
		"addr", event.Addr, "basis", string(event.Basis), "era", event.Era, "index", event.Index)
	n.rosterChanged()
}

// rosterChanged stops the node if it has applied its own retirement, or a
// snapshot has skipped over it.
func (n *node) rosterChanged() {
	if n.standing().Refused() {
		n.log.Warn("retired: this incarnation no longer counts", "incarnation", n.me)
		n.retire(roster.Process{})
		return
	}
	n.adoptRoster(&n.roster)
	maps.DeleteFunc(n.contacts, func(id uint64, _ *contact) bool {
		return n.roster.Judge(roster.FromRaftID(n.me.Era, id)).Refused()
	})
}
