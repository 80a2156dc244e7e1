package session

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

// BenchmarkStore puts a store under roughly the load of `muster bench`, with
// what a voter does around it: each entry is garbage once applied, and a
// snapshot is read whenever the log outgrows the last. An iteration is an entry
// of 10 writes and 24 reads. For memory, run one size in a process:
//
//	go test -run - -bench Store/sessions=22500$ -benchtime 400000x ./internal/store/session
func BenchmarkStore(b *testing.B) {
	for _, sessions := range []int{22_500, 1_000_000} {
		b.Run(fmt.Sprint("sessions=", sessions), func(b *testing.B) {
			l := newWorkload(sessions)
			var snapshots sync.WaitGroup
			var logged int64
			var longestCut, longestEntry time.Duration
			cpu, collecting := cpuTime(), collectorTime()
			for b.Loop() {
				began := time.Now()
				logged += l.entry()
				longestEntry = max(longestEntry, time.Since(began))
				if logged > l.store.Bytes() {
					snapshots.Wait()
					began, logged = time.Now(), 0
					view := l.store.View()
					longestCut = max(longestCut, time.Since(began))
					snapshots.Go(func() {
						defer view.Close()
						for buf := view.Next(nil); buf != nil; buf = view.Next(buf) {
						}
					})
				}
			}
			snapshots.Wait()
			ops := float64(b.N * (entryWrites + entryReads))
			b.ReportMetric(float64(cpuTime()-cpu)/ops, "cpu-ns/command")
			b.ReportMetric(float64(collectorTime()-collecting)/ops, "gc-ns/command")
			b.ReportMetric(longestEntry.Seconds()*1e3, "longest-entry-ms")
			b.ReportMetric(longestCut.Seconds()*1e3, "longest-cut-ms")
			b.ReportMetric(peakMiB(), "peak-MiB")
		})
	}
}

// BenchmarkLoad is most of a large group's restart.
func BenchmarkLoad(b *testing.B) {
	whole := snapshot(newWorkload(1_000_000).store)
	for b.Loop() {
		l := NewLoader()
		_ = l.Add(whole) // Done reports it
		if _, err := l.Done(); err != nil {
			b.Fatal(err)
		}
	}
}

const entryWrites, entryReads = 10, 24

type workload struct {
	store  *Store
	batch  Batch
	rng    *rand.Rand
	fences []uint64 // by session
	kept   []byte
	serial uint64

	key, id, owner, value []byte
}

func newWorkload(sessions int) *workload {
	l := &workload{store: New(), rng: rand.New(rand.NewPCG(1, 1)), key: key(0), id: make([]byte, 26), owner: []byte("smf-1"), value: make([]byte, 1024)}
	for i := range sessions {
		l.fences = append(l.fences, do(l.store, Op{Kind: Create, Key: l.keyOf(i), Owner: l.owner, Value: l.value, TTL: MaxTTL}).Fence)
	}
	return l
}

func (l *workload) keyOf(i int) []byte {
	binary.BigEndian.PutUint64(l.key[len(l.key)-8:], uint64(i))
	return l.key
}

// pick favours a few sessions, about as Zipf's law with exponent 0.9 does.
func (l *workload) pick() int {
	u := l.rng.Float64()*0.63 + 0.37
	u2 := u * u
	u8 := u2 * u2 * u2 * u2
	return int(u8*u2*float64(len(l.fences)-1)) * 7919 % len(l.fences)
}

func (l *workload) write(kind Kind, i int, value []byte) {
	l.serial++
	binary.BigEndian.PutUint64(l.id, l.serial)
	l.batch.Add(&Op{Kind: kind, Key: l.keyOf(i), Fence: l.fences[i], Owner: l.owner, Value: value, ID: l.id, TTL: MaxTTL})
}

// entry runs one batch, and returns the size of its writes.
func (l *workload) entry() int64 {
	l.batch.Reset()
	for range entryReads {
		l.batch.Add(&Op{Kind: Get, Key: l.keyOf(l.pick())})
	}
	for range entryWrites - 2 {
		l.write(Update, l.pick(), l.value)
	}
	reborn := l.rng.IntN(len(l.fences))
	l.write(Delete, reborn, nil)
	l.write(Create, reborn, l.value)

	l.kept = slices.Clone(l.batch.Writes())
	l.store.Advance(l.store.Now() + 16*time.Millisecond) // 625 writes a second
	l.store.Run(&l.batch, func(res *Result) {
		if res.Status != OK {
			panic(res.Status)
		}
		copy(l.value, res.Value)
		l.fences[reborn] = res.Fence // the create is last
	})
	return int64(len(l.kept))
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func collectorTime() time.Duration {
	sample := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(sample)
	return time.Duration(sample[0].Value.Float64() * 1e9)
}

func peakMiB() float64 {
	status, _ := os.ReadFile("/proc/self/status")
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	fmt.Sscan(rest, &kib)
	return kib / 1024
}

// BenchmarkPeak times the store alone, in a group that takes 40,000 writes a
// second in large batches, and so remembers five million replies.
func BenchmarkPeak(b *testing.B) {
	const batchSize, writeGap = 340, 25 * time.Microsecond
	l := newWorkload(22_500)
	l.store.RaiseLevel(NewestLevel)
	for l.store.Now() < ReplyWindow {
		l.batch.Reset()
		l.write(Touch, 0, nil)
		l.store.Advance(l.store.Now() + writeGap)
		l.store.Apply(l.batch.Writes())
	}
	var out []byte
	var inStore time.Duration
	for b.Loop() {
		l.batch.Reset()
		for i := range batchSize {
			if i%(entryWrites+entryReads) < entryWrites {
				l.write(Update, l.pick(), l.value)
			} else {
				l.batch.Add(&Op{Kind: Get, Key: l.keyOf(l.pick())})
			}
		}
		began := time.Now()
		l.store.Advance(l.store.Now() + writeGap*batchSize*entryWrites/(entryWrites+entryReads))
		l.store.Run(&l.batch, func(res *Result) { out = append(out, res.Value...) })
		inStore, out = inStore+time.Since(began), out[:0]
	}
	b.ReportMetric(float64(inStore)/float64(b.N*batchSize), "ns/command")
}

// BenchmarkLoadReplies loads what a group remembers at 60,000 operations a second.
func BenchmarkLoadReplies(b *testing.B) {
	s := New()
	for n := range uint64(2_300_000) {
		s.replies.add(reply{id: xxh3.Hash128Seed(nil, n), until: 1})
	}
	all := chunks(s.View())
	for b.Loop() {
		if _, err := load(all...); err != nil {
			b.Fatal(err)
		}
	}
}
