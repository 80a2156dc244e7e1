package storage_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// benchLog is a log with the default sizes.
type benchLog struct {
	dir  *storage.Dir
	own  *storage.Writer
	last uint64
}

func newBenchLog(b *testing.B) *benchLog {
	l := &benchLog{dir: storage.Open(storage.OS, b.TempDir(), identity, rand.Reader)}
	l.own = must(l.dir.Begin(nil))
	b.Cleanup(l.own.Close)
	check(b, l.own.Reset(l.snapshot(0), storage.Record{Term: 1}))
	return l
}

func (l *benchLog) append(data []byte) error {
	l.last++
	return l.own.Append(storage.Record{Term: 1, Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: &l.last, Data: data}}})
}

func (l *benchLog) snapshot(bytes int) storage.Snapshot {
	chunk := make([]byte, 256<<10)
	return storage.Snapshot{At: storage.EntryID{Term: 1, Index: l.last}, Next: func([]byte) []byte {
		if bytes -= len(chunk); bytes < 0 {
			return nil
		}
		return chunk
	}}
}

// timeAppends reports the latency of appends made while more is true.
func (l *benchLog) timeAppends(b *testing.B, bytes int, more func() bool) {
	var took []time.Duration
	for data := make([]byte, bytes); more(); {
		start := time.Now()
		check(b, l.append(data))
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "max-µs": 1} {
		b.ReportMetric(float64(took[int(quantile*float64(len(took)-1))].Microseconds()), unit)
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, bytes := range []int{3000, 120_000} {
		b.Run(fmt.Sprint(bytes), func(b *testing.B) {
			b.SetBytes(int64(bytes))
			newBenchLog(b).timeAppends(b, bytes, b.Loop)
		})
	}
}

// Each operation writes a snapshot of 512 MiB while a neighbour appends.
func BenchmarkAppendBesideSnapshots(b *testing.B) {
	for _, step := range []int64{256 << 10, 1 << 20, 8 << 20, 1 << 40} {
		b.Run(fmt.Sprint("step=", step>>10, "KiB"), func(b *testing.B) {
			l, done := newBenchLog(b), make(chan error, 1)
			l.dir.StepBytes = step
			go func() {
				var err error
				for i := 0; i < b.N && err == nil; i++ {
					err = l.own.Checkpoint(l.snapshot(512 << 20))
				}
				done <- err
			}()
			newBenchLog(b).timeAppends(b, 3000, func() bool { return len(done) == 0 })
			check(b, <-done)
		})
	}
}

func BenchmarkLook(b *testing.B) {
	l := newBenchLog(b)
	check(b, l.own.Checkpoint(l.snapshot(32<<20)))
	for data := make([]byte, 30_000); l.own.LogBytes() < 64<<20; {
		check(b, l.append(data))
	}
	for b.Loop() {
		b.SetBytes(must(l.dir.ScanLogs()).Log.Bytes)
	}
}

// What a process costs the simulator: it looks, begins, copies a log, appends ten times and prunes.
func BenchmarkSimulatedProcess(b *testing.B) {
	w := newWriter(open(memfs.New(), "data", 1), 1)
	for b.Loop() {
		must(w.dir.ScanLogs())
		check(b, w.run(w.begin, w.reset))
		check(b, w.run(slices.Repeat([]func() error{w.append}, 10)...))
		check(b, w.own.Prune(false))
	}
}
