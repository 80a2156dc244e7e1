package voter

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/session"
	"example.com/muster/internal/storage"
)

// A replica is the replicated state at one position of the log.
type replica struct {
	applied  storage.Position
	roster   roster.Roster
	sessions *session.Store
	// tail is the log after applied, while no Raft node holds it.
	tail []*pb.Entry
	// savedWork is the sessions' HiddenWork when a snapshot was last cut for the disk.
	savedWork int64
}

func newReplica(era uint64) *replica {
	return &replica{roster: roster.Roster{Era: era}, sessions: session.New()}
}

// An ordinary entry holds one round's writes, after a header in little-endian order:
//
//	+--------------------+--------------+--------------+--------
//	| proposer's Raft id | round number | log time, ns | writes
//	|         8          |      8       |      8       |
//	+--------------------+--------------+--------------+--------
//
// A configuration entry holds a [roster.Change] in JSON. Raft's own entries are empty.
type entryHeader struct {
	proposer, round uint64
	logTime         time.Duration
}

const entryHeaderSize = 3 * 8

func (h entryHeader) append(buf []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, h.proposer)
	buf = binary.LittleEndian.AppendUint64(buf, h.round)
	return binary.LittleEndian.AppendUint64(buf, uint64(h.logTime))
}

// openEntry returns the content of an ordinary entry that is to take effect.
// This is the gate at the apply step: an entry whose proposer was retired
// earlier in the log does nothing.
func (r *replica) openEntry(e *pb.Entry) (h entryHeader, writes []byte, ok bool) {
	data := e.GetData()
	if len(data) < entryHeaderSize {
		return h, nil, false
	}
	h.proposer = binary.LittleEndian.Uint64(data)
	h.round = binary.LittleEndian.Uint64(data[8:])
	h.logTime = time.Duration(binary.LittleEndian.Uint64(data[16:]))
	return h, data[entryHeaderSize:], !r.roster.Judge(roster.FromRaftID(r.roster.Era, h.proposer)).Refused()
}

// applyChange applies a configuration entry, and returns nil if it had no effect.
func applyChange(r *roster.Roster, e *pb.Entry) *pb.ConfChange {
	cc, change := &pb.ConfChange{}, roster.Change{}
	readable := proto.Unmarshal(e.GetData(), cc) == nil && json.Unmarshal(cc.GetContext(), &change) == nil
	if !readable || !r.Apply(e.GetIndex(), change) {
		return nil
	}
	return cc
}

// apply applies the next entry, and returns the change to Raft's configuration, if any.
func (r *replica) apply(e *pb.Entry) *pb.ConfChange {
	r.applied = positionOf(e)
	if e.GetType() != pb.EntryNormal {
		return applyChange(&r.roster, e)
	}
	if h, writes, ok := r.openEntry(e); ok {
		r.sessions.Advance(h.logTime)
		r.sessions.Apply(writes)
	}
	return nil
}

// catchUp applies the tail up to an index.
func (r *replica) catchUp(index uint64) {
	for len(r.tail) > 0 && r.tail[0].GetIndex() <= index {
		r.apply(r.tail[0])
		r.tail[0], r.tail = nil, r.tail[1:]
	}
}

func (r *replica) last() storage.Position {
	if len(r.tail) == 0 {
		return r.applied
	}
	return positionOf(r.tail[len(r.tail)-1])
}

// snapshot cuts the state at the applied position. Whoever reads it closes the view.
func (r *replica) snapshot(limits Limits) (storage.Snapshot, *session.View) {
	view := r.sessions.View()
	s := storage.Snapshot{At: r.applied, Meta: encode(r.roster), Next: view.Next}
	s.FirstAnnex, s.Annexes = view.Detach(limits.Annex)
	return s, view
}

// load reads a log that was found, applied as far as that log itself knows to be committed.
func (v *Voter) load(log *storage.Found) (r *replica, err error) {
	v.block(func() { r, err = readReplica(v.cfg.Disk, log) })
	return r, err
}

func readReplica(disk Disk, log *storage.Found) (*replica, error) {
	r, loader := &replica{applied: log.Base}, session.NewLoader()
	err := decodeRoster(log.Meta, &r.roster)
	endSnapshot := func() (err error) {
		if r.sessions == nil {
			r.sessions, err = loader.Done()
		}
		return err
	}
	if err == nil {
		err = disk.Read(log, loader.Add, func(record storage.Record) error {
			if err := endSnapshot(); err != nil {
				return err
			}
			r.tail = overwrite(r.tail, record.Entries)
			r.catchUp(min(record.Commit, log.Commit))
			return nil
		})
	}
	if err == nil {
		err = endSnapshot()
	}
	if err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	r.catchUp(log.Commit)
	return r, nil
}

// rosterAtEnd returns the roster after the whole of a log, without loading its sessions.
func rosterAtEnd(log *storage.Found) (*roster.Roster, error) {
	r := &roster.Roster{}
	if err := decodeRoster(log.Meta, r); err != nil {
		return nil, err
	}
	for _, e := range log.Changes {
		applyChange(r, e)
	}
	return r, nil
}

func decodeRoster(meta []byte, r *roster.Roster) error {
	err := json.Unmarshal(meta, r)
	if err == nil {
		err = r.Check()
	}
	if err != nil {
		return fmt.Errorf("the snapshot's roster is unusable: %w", err)
	}
	return nil
}

// overwrite appends entries to a log, in place of any at the same or a later index.
func overwrite(log, entries []*pb.Entry) []*pb.Entry {
	if len(entries) == 0 {
		return log
	}
	first := entries[0].GetIndex()
	return append(slices.DeleteFunc(log, func(e *pb.Entry) bool { return e.GetIndex() >= first }), entries...)
}

func positionOf(e *pb.Entry) storage.Position {
	return storage.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}
