package oracle_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/store/session"
)

// BenchmarkCompression gives the figures of journal/compression.md: what a write of these values costs a leader, a follower and a disk.
// Keys are about as uneven as the standard load's, an entry has 80 writes, and two entries are in flight.
func BenchmarkCompression(b *testing.B) {
	const sessions, perEntry = 200_000, 80
	for name, appendValue := range map[string]func([]byte, uint64, uint64, int) []byte{"json": oracle.AppendContext, "noise": oracle.AppendValue} {
		leader, follower, stamp := session.New(), session.New(), uint64(0x18f754f7eeed8000)
		write := func(batch *session.Batch, key int) {
			stamp++
			batch.Add(&session.Op{
				Kind: session.Set, Key: fmt.Appendf(nil, "imsi-00101%010d", key), Value: appendValue(nil, uint64(key), stamp, 1024),
				ID: fmt.Appendf(nil, "1799073061060-%016x", stamp),
			})
		}
		for _, s := range []*session.Store{leader, follower} {
			s.RaiseLevel(session.NewestLevel)
		}
		for key := range sessions {
			var batch session.Batch
			write(&batch, key)
			leader.Apply(batch.Writes())
			follower.Apply(batch.Writes())
		}
		for _, way := range []string{"plain", "compressed", "diffs"} {
			b.Run(name+"/"+way, func(b *testing.B) {
				var c session.Compressor
				var unapplied [][2][]byte
				var leading, following time.Duration
				bytes, round := 0, uint64(0)
				for b.Loop() {
					var batch session.Batch
					for range perEntry {
						write(&batch, int(math.Pow(1+rand.Float64()*(math.Pow(sessions, 0.1)-1), 10))-1)
					}
					round++
					entry, began := batch.Writes(), time.Now()
					if way != "plain" {
						p := session.Proposal{Round: round, Applied: round - 1 - uint64(len(unapplied)), Settled: way == "diffs"}
						if short, _ := c.Compress(leader, entry, &p); short != nil {
							entry = append([]byte(nil), short...)
						}
					}
					bytes, unapplied = bytes+len(entry), append(unapplied, [2][]byte{batch.Writes(), entry})
					if len(unapplied) > 1 {
						leader.Apply(unapplied[0][0])
						between := time.Now()
						if session.CheckEntry(unapplied[0][1]) != nil || follower.ApplyEntry(unapplied[0][1], func() {}) {
							b.Fatal("an entry is refused or void")
						}
						leading, following, unapplied = leading+between.Sub(began), following+time.Since(between), unapplied[1:]
					}
				}
				leader.Apply(unapplied[0][0])
				follower.ApplyEntry(unapplied[0][1], func() {})
				writes := float64(round * perEntry)
				b.ReportMetric(float64(bytes)/writes, "bytes/write")
				b.ReportMetric(float64(leading)/writes, "leader-ns/write")
				b.ReportMetric(float64(following)/writes, "follower-ns/write")
			})
		}
		for _, thorough := range []bool{false, true} {
			b.Run(fmt.Sprint(name, "/snapshot/thorough=", thorough), func(b *testing.B) {
				for b.Loop() {
					view := leader.View()
					view.SplitReplies(1 << 10)
					view.Compress(nil, thorough)
					for chunk := view.Next(nil); chunk != nil; chunk = view.Next(chunk) {
					}
					view.Close()
					b.ReportMetric(view.Shrinkage(), "shrinkage")
				}
			})
		}
	}
}
