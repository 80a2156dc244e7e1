package session

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/store/keyspace"
)

// BenchmarkCarrier times the store alone, as one of twelve groups that hold nine million sessions under the standard load.
// An iteration is a round of 4 ms. Times are for each command that a client sent, so a follower's are for the writes among those.
//
//	go test -run - -bench Carrier -benchtime 5000x ./internal/store/session
func BenchmarkCarrier(b *testing.B) {
	for _, sessions := range []int{22_500, 750_000} {
		b.Run(fmt.Sprint("sessions=", sessions), func(b *testing.B) {
			c := newCarrier(sessions)
			b.Run("leader/clients=16", func(b *testing.B) { c.measure(b, 16, true, false) })
			b.Run("leader/clients=200", func(b *testing.B) { c.measure(b, 200, true, false) })
			b.Run("follower", func(b *testing.B) { c.measure(b, 1, false, false) })
			b.Run("follower/snapshots", func(b *testing.B) { c.measure(b, 1, false, true) })
		})
	}
}

const (
	carrierRound    = 4 * time.Millisecond
	carrierCommands = 283 // in a round
)

type carrier struct {
	store    *Store
	rng      *rand.Rand
	fences   []uint64 // by session
	lives    []uint64
	counter  uint64 // follows the store's, since a follower sees no result
	serial   uint64
	requests []*Batch
	added    int
	out      []byte
}

func newCarrier(sessions int) *carrier {
	c := &carrier{store: New(), rng: rand.New(rand.NewPCG(1, 1)), fences: make([]uint64, sessions), lives: make([]uint64, sessions)}
	c.store.RaiseLevel(NewestLevel)
	for i := range sessions {
		c.begin(1)
		c.create(i)
		c.store.Apply(c.requests[0].Writes())
	}
	c.store.Advance(2 * ReplyWindow)
	for range ReplyWindow / carrierRound { // so that as many replies are forgotten as are made
		c.begin(1)
		for range carrierCommands * 250 / 850 {
			c.write(&Op{Kind: Delete, Key: key(0), Fence: 1})
		}
		c.store.Advance(c.store.Now() + carrierRound)
		c.store.Apply(c.requests[0].Writes())
	}
	return c
}

func (c *carrier) begin(clients int) {
	for len(c.requests) < clients {
		c.requests = append(c.requests, new(Batch))
	}
	c.requests, c.added = c.requests[:clients], 0
	for _, r := range c.requests {
		r.Reset()
	}
}

func (c *carrier) add(op *Op) {
	c.requests[min(c.added*len(c.requests)/carrierCommands, len(c.requests)-1)].Add(op)
	c.added++
}

func (c *carrier) write(op *Op) {
	c.serial++
	op.ID = binary.BigEndian.AppendUint64(make([]byte, 18, 26), c.serial)
	c.add(op)
}

func (c *carrier) key(i int) []byte {
	return strconv.AppendInt([]byte("bench:{@A@B}:json1024a:"), int64(i), 10)
}

func (c *carrier) alias(i, n int) []byte {
	name := strconv.AppendUint([]byte([...]string{"bench:ip:", "bench:teid:", "bench:guti:"}[n]), uint64(i+1)*0x9e3779b97f4a7c15, 36)
	return strconv.AppendUint(append(name, '-'), c.lives[i], 36)
}

func (c *carrier) value(i int) []byte { return oracle.AppendContext(nil, uint64(i), c.serial, 1024) }

// popular follows Zipf's law with an exponent of 0.9.
func (c *carrier) popular() int {
	n := float64(len(c.fences))
	rank := math.Pow(1+c.rng.Float64()*(math.Pow(n, 0.1)-1), 10)
	return int(rank) * 7919 % len(c.fences)
}

func (c *carrier) create(i int) {
	c.lives[i] = 1<<50 + c.serial
	var labels Labels
	for n := range 3 {
		alias := c.alias(i, n)
		c.counter++
		c.add(&Op{Kind: Reserve, Key: alias, Value: c.key(i)})
		labels = labels.Append(Label{Kind: Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: c.counter})
	}
	c.counter++
	c.fences[i] = c.counter
	c.write(&Op{Kind: Create, Key: c.key(i), Owner: []byte("smf-1"), Value: c.value(i), Labels: labels, TTL: 30 * 24 * time.Hour})
}

// call adds the commands of one call. A delete is followed by what the sweeper does, and by a create.
func (c *carrier) call() {
	switch x, i := c.rng.IntN(757), c.popular(); {
	case x < 490:
		c.add(&Op{Kind: Get, Key: c.key(i)})
	case x < 545:
		alias := c.alias(i, x%3)
		c.add(&Op{Kind: Resolve, Key: alias})
		c.add(&Op{Kind: Get, Key: c.key(i), Labels: Labels(nil).Append(Label{Kind: Alias, Name: alias})})
	case x < 727:
		c.counter++
		c.write(&Op{Kind: Update, Key: c.key(i), Fence: c.fences[i], Value: c.value(i)})
	case x < 744:
		i = c.rng.IntN(len(c.fences))
		c.write(&Op{Kind: Handover, Flags: WithValue, Key: c.key(i), Fence: c.fences[i], Owner: []byte("smf-2"), Value: c.value(i)})
		c.counter++
		c.fences[i] = c.counter
	default:
		i = c.rng.IntN(len(c.fences))
		c.counter++
		c.write(&Op{Kind: Delete, Key: c.key(i), Fence: c.fences[i]})
		for n := range 3 {
			if token := c.store.Peek(&Op{Kind: Resolve, Key: c.alias(i, n)}).Version; token != 0 {
				c.add(&Op{Kind: Release, Key: c.alias(i, n), IfVersion: token})
			}
		}
		c.create(i)
	}
}

func (c *carrier) measure(b *testing.B, clients int, leads, snapshots bool) {
	var times []time.Duration
	var total, longestCut time.Duration
	var commands, faults, allocated int64
	var view *View
	var chunk, entry []byte
	for b.Loop() {
		for c.begin(clients); c.added < carrierCommands; {
			c.call()
		}
		entry = append(entry[:0], c.requests[0].Writes()...)
		if snapshots && view == nil {
			began := time.Now()
			view = c.store.View()
			longestCut = max(longestCut, time.Since(began))
		}
		faults, allocated = faults-pageFaults(), allocated-allocatedBytes()
		began := time.Now()
		c.apply(leads, entry)
		times = append(times, time.Since(began))
		faults, allocated = faults+pageFaults(), allocated+allocatedBytes()
		total, commands = total+times[len(times)-1], commands+int64(c.added)
		if c.store.Counter() != c.counter {
			b.Fatal("a write has failed")
		}
		if view != nil { // it is read at 64 MB a second
			if chunk = view.Next(chunk); chunk == nil {
				view.Close()
				view = nil
			}
		}
	}
	if view != nil {
		view.Close()
	}
	slices.Sort(times)
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/float64(commands), "ns/command")
	b.ReportMetric(float64(times[len(times)/2])/carrierCommands, "median-ns/command")
	b.ReportMetric(times[len(times)*999/1000].Seconds()*1e3, "p99.9-ms")
	b.ReportMetric(longestCut.Seconds()*1e3, "cut-ms")
	b.ReportMetric(float64(faults)/float64(b.N), "faults/round")
	b.ReportMetric(float64(allocated)/float64(commands), "B/command")
	b.ReportMetric(float64(stats.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(peakMiB(), "peak-MiB")
}

func (c *carrier) apply(leads bool, entry []byte) {
	c.store.Advance(c.store.Now() + carrierRound)
	if !leads {
		c.store.Apply(entry)
		return
	}
	c.out = c.out[:0]
	c.store.RunAll(c.requests, func(_ int, res *Result) { c.out = append(c.out, res.Value...) })
}

func pageFaults() int64 {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Minflt
}

func allocatedBytes() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
