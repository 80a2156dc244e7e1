//go:build full

package test

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func supi(i int) string { return fmt.Sprintf("imsi-%015d", i/2) }

// subscribe returns a fleet in which each subscriber has two sessions.
func subscribe(b *testing.B, groups, sessions, size int, options func(i int) []client.Option) ([]*rig.Process, *client.Client, []client.Written) {
	f := rigtest.New(b, rig.Options{Groups: groups})
	voters := slices.Concat(f.Boot()...)
	c := rigtest.Dial(b, client.Options{Addrs: f.Config.Voters[0]})
	var all []client.Written
	batch := client.Bytes(c).Batch()
	for i := range sessions {
		batch.Create(fmt.Sprintf("{%s}:%d", supi(i), i%2), "smf", make([]byte, size), options(i)...)
		if i%500 == 499 {
			all = append(all, batch.Send(b.Context())...)
		}
	}
	for _, w := range all {
		must(b, w.Err)
	}
	return voters, c, all
}

// BenchmarkSearch finds a few of 67,500 sessions through the Go client, one search at a time.
func BenchmarkSearch(b *testing.B) {
	const sessions = 67500
	seen := func(i int) string { return fmt.Sprintf("%07d", i) }
	for _, groups := range []int{3, 12} {
		b.Run(fmt.Sprint(groups, " groups"), func(b *testing.B) {
			_, c, _ := subscribe(b, groups, sessions, 256, func(i int) []client.Option {
				return []client.Option{client.LookupTag("supi", supi(i)), client.LookupTag("gpsi", fmt.Sprint(i/2)), client.Tag("seen", seen(i*7919%sessions))}
			})
			run := func(name string, filter func(i int) client.Filter) {
				b.Run(name, func(b *testing.B) {
					var times []time.Duration
					for b.Loop() {
						began := time.Now()
						if found, err := c.Find(b.Context(), filter(rand.N(sessions-1)), 0); len(found) != 2 {
							b.Fatal(len(found), err)
						}
						times = append(times, time.Since(began))
					}
					slices.Sort(times)
					b.ReportMetric(times[len(times)/2].Seconds()*1e3, "p50-ms")
					b.ReportMetric(times[len(times)*99/100].Seconds()*1e3, "p99-ms")
				})
			}
			run("hash tag", func(i int) client.Filter { return client.Filter{Prefix: "{" + supi(i) + "}"} })
			run("lookup", func(i int) client.Filter { return client.Filter{Where: client.ByLookupOnly("gpsi", fmt.Sprint(i/2))} })
			run("equal", func(i int) client.Filter { return client.Filter{Where: client.Equal("supi", supi(i))} })
			run("range", func(i int) client.Filter {
				return client.Filter{Where: client.And(client.AtLeast("seen", seen(i)), client.Less("seen", seen(i+2)))}
			})
			run("no index", func(i int) client.Filter { return client.Filter{Where: client.Not(client.NotEqual("supi", supi(i)))} })
		})
	}
}

// BenchmarkManySearches has 256 callers of one Go client each find a subscriber's two sessions in one group, with their values.
func BenchmarkManySearches(b *testing.B) {
	const callers, sessions = 256, 22500
	_, c, _ := subscribe(b, 1, sessions, 1024, func(int) []client.Option { return nil })
	b.Run("hash tag", func(b *testing.B) {
		var all sync.WaitGroup
		for caller := range callers {
			all.Go(func() {
				for i := caller; i < b.N; i += callers {
					filter := client.Filter{Prefix: "{" + supi(rand.N(1+rand.N(sessions))) + "}"}
					if found, err := client.Bytes(c).Find(b.Context(), filter, 0); len(found) != 2 {
						b.Error(len(found), err)
						return
					}
				}
			})
		}
		all.Wait()
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "searches/s")
	})
}

// spent returns the CPU time of some processes, and the bytes that they have given to write calls.
func spent(processes []*rig.Process) (cpu time.Duration, bytes int) {
	field := func(p *rig.Process, file string, n int) int {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.Pid(), file))
		number, _ := strconv.Atoi(strings.Fields(string(text))[n])
		return number
	}
	for _, p := range processes {
		cpu, bytes = cpu+time.Duration(field(p, "stat", 13)+field(p, "stat", 14))*10*time.Millisecond, bytes+field(p, "io", 3)
	}
	return cpu, bytes
}

// BenchmarkPartialWrites has 256 callers change 16 bytes of sessions of 1 KiB in one group, by each command in turn.
func BenchmarkPartialWrites(b *testing.B) {
	const callers, size = 256, 1024
	voters, c, sessions := subscribe(b, 1, 22500, size, func(int) []client.Option { return nil })
	store := client.Bytes(c)
	for _, name := range slices.Repeat([]string{"update", "patch"}, 3) {
		b.Run(name, func(b *testing.B) {
			cpuBefore, bytesBefore := spent(voters)
			var all sync.WaitGroup
			for caller := range callers {
				all.Go(func() {
					value := make([]byte, size)
					var err error
					for i := caller; i < b.N && err == nil; i += callers {
						crand.Read(value[100:116])
						if s := sessions[rand.N(1+rand.N(len(sessions)))]; name == "update" {
							_, err = store.Update(context.Background(), s.Key, s.Fence, value)
						} else {
							_, err = store.Patch(context.Background(), s.Key, s.Fence, client.Splice(100, 16, value[100:116]))
						}
					}
					if err != nil {
						b.Error(err)
					}
				})
			}
			all.Wait()
			cpu, bytes := spent(voters)
			b.ReportMetric(float64((cpu-cpuBefore).Microseconds())/float64(b.N), "voters-µs/op")
			b.ReportMetric(float64(bytes-bytesBefore)/float64(b.N), "voters-B/op")
		})
	}
}
