package replica

import (
	"bytes"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A logMaker is a leader of one, whose entries have diffs, repeated IDs and expiries.
type logMaker struct {
	*Replica
	random     *rand.Rand
	compressor session.Compressor
	values     [5000][]byte
}

func newLogMaker() *logMaker {
	m := &logMaker{Replica: New(1), random: rand.New(rand.NewPCG(1, 1))}
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot] = roster.Occupant{Process: roster.Process{Slot: slot}, Generation: 1}
	}
	m.Found(roster.FoundingID{}, 1, true, voters, time.Time{})
	return m
}

// next returns an entry, which it has yet to apply.
func (m *logMaker) next() *pb.Entry {
	var batch session.Batch
	for range 100 {
		n := m.random.IntN(len(m.values))
		for len(m.values[n]) < 300 {
			m.values[n] = fmt.Appendf(m.values[n], `"field":%x,`, m.random.Uint64())
		}
		m.values[n][m.random.IntN(300)]++
		ttl := time.Duration(1+m.random.IntN(300)) * time.Second
		batch.Add(&session.Op{Kind: session.Set, Key: fmt.Append(nil, n), Value: m.values[n], TTL: ttl, ID: fmt.Append(nil, m.random.IntN(100))})
	}
	index := m.Applied.Index + 1
	h := Header{Proposer: m.Roster.Incarnation(m.Roster.Seats[0].Voter).RaftID(), Round: index, Level: session.NewestLevel}
	h.LogTime = time.Duration(index) * time.Second / 2
	writes, _ := m.compressor.Compress(m.Sessions, batch.Writes(), &session.Proposal{Round: index, Applied: index - 1, Settled: true, LogTime: h.LogTime})
	if writes == nil {
		writes = batch.Writes()
	}
	return &pb.Entry{Term: new(uint64(1)), Index: &index, Data: append(h.Append(nil), writes...)}
}

func stateOf(r *Replica) (state []byte) {
	view := r.Sessions.View()
	defer view.Close()
	for chunk := view.Next(nil); chunk != nil; chunk = view.Next(chunk) {
		state = append(state, chunk...)
	}
	return fmt.Append(state, r.Applied, r.Void, r.Sessions.Memory())
}

func TestALoadOnManyCoresGivesWhatApplyingInTurnGave(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, m := storage.Open(memfs.New(), "data", storage.Identity{}, crand.Reader), newLogMaker()
	dir.SegmentBytes = 1 << 20
	for range 200 {
		m.Apply(m.next())
	}
	own, err := dir.Begin(nil)
	check(err)
	defer own.Close()
	snapshot, view := m.Snapshot(1<<12, nil)
	defer view.Close()
	check(own.Reset(snapshot, storage.Record{Term: 1, Commit: m.Applied.Index}))
	for i := range 600 {
		e := m.next()
		if i%7 == 0 { // the next record overwrites it
			lost := newLogMaker().next()
			lost.Index = e.Index
			check(own.Append(storage.Record{Term: 1, Commit: m.Applied.Index, Entries: []*pb.Entry{lost}}))
		}
		check(own.Append(storage.Record{Term: 1, Commit: m.Applied.Index, Entries: []*pb.Entry{e}}))
		m.Apply(e)
	}
	check(own.Append(storage.Record{Term: 1, Commit: m.Applied.Index}))

	dir.Start = func(task func()) func() {
		var running sync.WaitGroup
		running.Go(task)
		return running.Wait
	}
	found, err := dir.Rescan(&storage.ScanCache{NewSink: func(log *storage.LogInfo) storage.Sink { return NewLoader(dir, log, 0) }})
	check(err)
	if !found.Log.IsLoaded() || found.Log.Bytes < 3<<20 || m.Void != 0 {
		t.Fatalf("the log has %d bytes, and entry %d is void. The scan has loaded it: %v", found.Log.Bytes, m.Void, found.Log.IsLoaded())
	}
	for _, log := range []*storage.LogInfo{found.Log.WithoutSink(), found.Log} {
		wasLoaded := log.IsLoaded()
		loaded, err := Load(dir, log, 0)
		check(err)
		if !bytes.Equal(stateOf(loaded), stateOf(m.Replica)) {
			t.Errorf("the state differs. The scan had loaded it: %v", wasLoaded)
		}
	}
}
