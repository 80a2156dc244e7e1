package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

type costsCmd struct {
	Rate     float64       `default:"2125" help:"Operations a second, for each group."`
	Duration time.Duration `default:"10s"`
	Age      time.Duration `help:"Offer the load for this long first."`
	bench.Load
}

// A cost is what a process has used. Each time that a thread is given a processor counts as a wake-up.
type cost struct{ cpuSeconds, queuedSeconds, wakeUps, syncs float64 }

func (c cost) plus(o cost, times float64) cost {
	return cost{
		c.cpuSeconds + times*o.cpuSeconds, c.queuedSeconds + times*o.queuedSeconds, c.wakeUps + times*o.wakeUps, c.syncs + times*o.syncs,
	}
}

func (c cost) String() string {
	return fmt.Sprintf("%.1f ms, %.0f wake-ups, %.0f syncs", 1000*c.cpuSeconds, c.wakeUps, c.syncs)
}

// Run prints what one second costs a group. The packets are the whole network namespace's, clients' included.
func (c *costsCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	groups := float64(len(l.voters))
	l.age(b, c.Rate*groups, c.Age)
	used := map[*rig.Process]cost{}
	share := 1 / c.Duration.Seconds() / groups
	sample := func(sign float64) {
		for _, p := range slices.Concat(l.voters...) {
			used[p] = used[p].plus(l.costOf(p), sign*share)
		}
	}
	r := l.during(b, func() { sample(-1); l.sleep(c.Duration); sample(1) }, bench.Step{Rate: c.Rate * groups, Length: c.Duration})

	var leader, prompt, delayed cost
	for _, group := range l.voters {
		leader = leader.plus(used[l.Leader(group...)], 1)
		f := l.Followers(group...)
		slices.SortFunc(f, func(a, b *rig.Process) int { return cmp.Compare(used[b].syncs, used[a].syncs) })
		prompt = prompt.plus(used[f[0]], 0.5).plus(used[f[1]], 0.5)
		delayed = delayed.plus(used[f[2]], 0.5).plus(used[f[3]], 0.5)
	}
	s, check := r.Steps[0].Summary(), l.verify(b)
	fmt.Printf("leader %v; prompt follower %v; delayed follower %v\n", leader, prompt, delayed)
	fmt.Printf("group %v, %.0f packets; write %v, read p99 %.1f ms, %d failed, %d elections\n",
		leader.plus(prompt, 2).plus(delayed, 2), share*float64(r.Packets),
		s.Write, s.Read.P99, s.Failed, r.Voters.Elections)
	return check.Err()
}

func (l *lab) costOf(p *rig.Process) cost {
	var status adminapi.Status
	body, err := l.Get(p.Addr(), adminapi.StatusPath)
	l.Must(err)
	l.Must(json.Unmarshal(body, &status))
	return scheduled(p.Pid()).plus(cost{syncs: float64(status.SyncLatency.Count())}, 1)
}

// scheduled sums the scheduler's own account of every thread, which is finer than the 10 ms of /proc/PID/stat.
func scheduled(pid int) (total cost) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
	for _, path := range threads {
		var ran, waited, slices float64
		text, _ := os.ReadFile(path) // the thread may have ended
		fmt.Sscan(string(text), &ran, &waited, &slices)
		total = total.plus(cost{cpuSeconds: ran / 1e9, queuedSeconds: waited / 1e9, wakeUps: slices}, 1)
	}
	return total
}
