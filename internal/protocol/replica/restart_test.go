package replica

import (
	"crypto/rand"
	"fmt"
	"runtime/debug"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// BenchmarkRestart times the steps of a restart on the disk of a voter that has taken 26,000
// writes a second for two minutes: 3 million remembered replies, and 100 MB of log.
func BenchmarkRestart(b *testing.B) {
	const sessions, writesPerRound, rounds, loggedRounds, segmentReplies = 22_500, 100, 31_000, 900, 1 << 16
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	dir := storage.Open(storage.OS, b.TempDir(), storage.Identity{}, rand.Reader)
	save := func(r *Replica) *storage.Writer {
		own, err := dir.Begin(nil)
		check(err)
		snapshot, view := r.Snapshot(segmentReplies, nil)
		defer view.Close()
		check(own.Reset(snapshot, storage.Record{Term: 1, Commit: r.Applied.Index}))
		return own
	}
	r := New(1)
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot] = roster.Occupant{Process: roster.Process{Slot: slot}, Generation: 1}
	}
	r.Found(roster.FoundingID{}, 1, true, voters, time.Time{})
	var own *storage.Writer
	var batch session.Batch
	for round, value := 0, make([]byte, 1024); round < rounds; round++ {
		if round == rounds-loggedRounds {
			own = save(r)
			defer own.Close()
		}
		batch.Reset()
		for n := round * writesPerRound; batch.Len() < writesPerRound; n++ {
			key := fmt.Append(nil, n*7919%sessions)
			batch.Add(&session.Op{Kind: session.Set, Key: key, Value: value, ID: fmt.Append(nil, n)})
		}
		header := Header{Proposer: r.Roster.Incarnation(r.Roster.Seats[0].Voter).RaftID()}
		e := &pb.Entry{Term: new(uint64(1)), Index: new(r.Applied.Index + 1)}
		e.Data = append(header.Append(nil), batch.Writes()...)
		if r.Apply(e); own != nil {
			check(own.Append(storage.Record{Term: 1, Commit: e.GetIndex(), Entries: []*pb.Entry{e}}))
		}
	}

	var found storage.Contents
	step := func(name string, run func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				check(run())
			}
		})
	}
	step("scan", func() (err error) { found, err = dir.ScanLogs(); return err })
	step("load", func() error { debug.FreeOSMemory(); _, err := Load(dir, found.Log, 0); return err })
	step("copy", func() error { save(r).Close(); return nil })
}
