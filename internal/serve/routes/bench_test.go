package routes

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

// These benchmarks use 2,000 real sockets. Run them with -benchtime 5x.

func cpuTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSpread times elections, all at one instant, until every voter knows.
func BenchmarkSpread(b *testing.B) {
	defaults, fleet := runFleet(b, fullFleet, "127.0.0.1")
	time.Sleep(3 * maxRepairGap)
	term := uint64(1)
	for _, elections := range []int{1, fullFleet} {
		b.Run(fmt.Sprint("elections=", elections), func(b *testing.B) {
			before := cpuTime()
			for b.Loop() {
				term++
				var want []groupRoute
				for group := range elections {
					r := elected(defaults[group], term)
					want = append(want, groupRoute{group, &r})
					for _, voter := range fleet[slots*group:][:slots] { // or the last leader would overrule the map
						voter.Publish(r)
					}
				}
				require.Eventually(b, time.Minute, "everyone knows", allAgree(fleet, want...))
				b.StopTimer()
				time.Sleep(3 * rumourGap)
				b.StartTimer()
			}
			b.ReportMetric((cpuTime()-before).Seconds()/float64(b.N), "core-s/op")
		})
	}
}

const (
	idleVoterEnv = "MUSTER_IDLE_VOTER"
	idlePort     = 19000
)

func TestMain(m *testing.M) {
	var voter, groups int
	if _, err := fmt.Sscan(os.Getenv(idleVoterEnv), &voter, &groups); err == nil {
		idleVoter(voter/slots, voter%slots, groups)
		return
	}
	m.Run()
}

// BenchmarkIdle gives each voter a process, since most of the cost of a
// datagram is in waking a Go runtime that has nothing else to do. The larger
// fleet has grown from the smaller, so its voters also follow their files.
func BenchmarkIdle(b *testing.B) {
	for _, groups := range []int{fullFleet, grownFleet} {
		b.Run(fmt.Sprint("groups=", groups), func(b *testing.B) { benchmarkIdle(b, groups) })
	}
}

func benchmarkIdle(b *testing.B, groups int) {
	var pids []int
	for voter := range slots * groups {
		cmd := exec.CommandContext(b.Context(), os.Args[0])
		cmd.Env = append(os.Environ(), fmt.Sprint(idleVoterEnv, "=", voter, groups), "GOMAXPROCS=2")
		cmd.Stderr = os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = cmd.Wait() })
		pids = append(pids, cmd.Process.Pid)
	}
	time.Sleep(3 * maxRepairGap)
	before := runTime(b, pids)
	for b.Loop() {
		time.Sleep(maxRepairGap)
	}
	b.ReportMetric((runTime(b, pids)-before).Seconds()/b.Elapsed().Seconds(), "cores")
}

// runTime adds up the scheduler's count for every thread of the processes.
func runTime(b *testing.B, pids []int) (total time.Duration) {
	for _, pid := range pids {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, thread := range threads {
			var ran time.Duration
			stat, _ := os.ReadFile(thread)
			if _, err := fmt.Sscan(string(stat), &ran); err != nil {
				b.Fatalf("%s: %v", thread, err)
			}
			total += ran
		}
	}
	return total
}

func idleVoter(group, slot, groups int) {
	defaults := testDefaults(groups, idlePort)
	addr := defaults[group].Members[slot]
	peer := netip.AddrPortFrom(netip.MustParseAddrPort(addr).Addr(), idlePort+1)
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(peer))
	if err != nil {
		panic(err)
	}
	cfg := Config{Layout: Layout{Defaults: defaults, FirstGroups: fullFleet}, Group: group, Slot: slot, Addr: addr}
	if groups > fullFleet {
		cfg.Reread = func() *Layout {
			_, _ = os.Stat(os.Args[0]) // as of fleet.toml
			_, _ = os.Stat(os.Args[0]) // and of routes.pub
			return nil
		}
	}
	g, err := New(withKeys(cfg), conn)
	if err != nil {
		panic(err)
	}
	if first := keyspace.Even(fullFleet); group >= fullFleet {
		g.Publish(owning(defaults[group], group, first.After(first.Balance(groups))))
	}
	panic(g.Run(context.Background()))
}
