package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// A large state is costly to send and to write. So where a peer or a disk has an earlier state of the same
// log, it is given only the entries that lead on from there. The result is the replica that a snapshot would have given.

// KeepLevel is the feature level from which a log may have kept files, and a founding among its entries.
const KeepLevel = 5

// A Trail is the last entries that a replica has applied. They may span foundings.
type Trail struct {
	After   storage.EntryID // the entry before the first
	Entries []*pb.Entry
	bytes   int64
}

// Extend adds the entries that were applied next, after the one given. It begins afresh if that leaves a gap.
func (t *Trail) Extend(after storage.EntryID, entries ...*pb.Entry) {
	if n := len(t.Entries); n == 0 || IDOf(t.Entries[n-1]) != after {
		*t = Trail{After: after}
	}
	for _, e := range entries {
		t.Entries, t.bytes = append(t.Entries, e), t.bytes+entryMemory(e)
	}
}

func entryMemory(e *pb.Entry) int64 { return int64(len(e.GetData())) + 128 }

func (t *Trail) trim(limit int64) {
	for len(t.Entries) > 0 && t.bytes > limit {
		t.After, t.bytes = IDOf(t.Entries[0]), t.bytes-entryMemory(t.Entries[0])
		t.Entries[0], t.Entries = nil, t.Entries[1:]
	}
}

// since returns the entries after one that the trail has passed through.
func (t *Trail) since(id storage.EntryID) (_ []*pb.Entry, ok bool) {
	n := id.Index - t.After.Index
	if id != t.After && (n-1 >= uint64(len(t.Entries)) || IDOf(t.Entries[n-1]) != id) {
		return nil, false
	}
	return t.Entries[n:], true
}

// OfEra returns the entries that follow a founding and end with the one applied, and the entry before them. There may be none.
func (t *Trail) OfEra(f roster.Founding, applied storage.EntryID) (after storage.EntryID, _ []*pb.Entry) {
	after = t.After
	if after.Index < f.Index {
		after = storage.EntryID{Term: f.Era, Index: f.Index}
	}
	if entries, _ := t.since(after); len(entries) > 0 && IDOf(entries[len(entries)-1]) == applied {
		return after, entries
	}
	return applied, nil
}

// EntriesSince returns those of a trail that follow a position, if it has passed through that. The foundings are its log's.
// Within one founding, two logs that share an entry share all before it.
func (t *Trail) EntriesSince(p history.Position, foundings []roster.Founding) (_ []*pb.Entry, ok bool) {
	for _, f := range slices.Backward(foundings) {
		if f.Index > p.Entry.Index {
			continue
		}
		if f.Era != p.Era || f.ID != p.Founding || f.ID == (roster.FoundingID{}) {
			break
		}
		return t.since(p.Entry)
	}
	return nil, false
}

// A source is a log on disk, and an entry of it that the replica has applied.
type source struct {
	log     *storage.LogInfo
	applied storage.EntryID
}

// SetSource records that a log on disk holds exactly this replica and its Tail, and numbers its replies alike.
func (r *Replica) SetSource(log *storage.LogInfo) {
	r.source = source{log, r.Applied}
	r.Trail.Extend(r.Applied)
}

// TakeSource returns a log on disk that leads to this replica once the entries are appended, or nil if there is none.
func (r *Replica) TakeSource() (*storage.LogInfo, []*pb.Entry) {
	s := r.source
	r.source = source{}
	entries, ok := r.Trail.since(s.applied)
	if !ok || s.applied.Index+uint64(len(entries)) != r.Applied.Index || r.Roster.Level < KeepLevel {
		return nil, nil
	}
	return s.log, entries
}
