package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// patience is how long a group may take to come back, or to latch, once a fault is in place.
const patience = time.Minute

// A group has two hosts for each slot. Between faults, one voter runs on each home host and
// nothing else runs. Only the goroutine that inflicts faults may use rng, running and disks.
type group struct {
	*fleet
	number     int
	home, away [slots]*host
	rng        *rand.Rand
	running    []*process
	disks      int
	fault      string
	known      [keysPerGroup]belief
	// allDeadAt is when the group last had no process, or 0.
	allDeadAt time.Duration
	// emptiedAt is the same, but is never reset, and any goroutine may read it.
	emptiedAt atomic.Int64
	// struck is set from the start of a fault until the group has settled.
	struck atomic.Bool
	// excused is the time for which its repairs of aliases have waited for a group that a fault kept down.
	excused atomic.Int64
	// outdated says which slots are to be started on the last release.
	outdated [slots]bool
}

type process struct {
	slot     int
	host     *host
	disk     string
	wildcard bool // it listens on 0.0.0.0
	cmd      *exec.Cmd
	doomed   atomic.Bool
	exited   chan struct{}
}

func (g *group) hosts() []*host { return slices.Concat(g.home[:], g.away[:]) }

// openLog opens the one file that has a group's faults and all its voters' output.
func (g *group) openLog() *os.File {
	f, err := os.OpenFile(filepath.Join(g.Dir, fmt.Sprintf("group-%d.log", g.number)), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(err)
	return f
}

func (g *group) note(format string, args ...any) {
	f := g.openLog()
	defer f.Close()
	fmt.Fprintf(f, "AUDIT %.3fs %s\n", now().Seconds(), fmt.Sprintf(format, args...))
}

func (g *group) newDisk() string {
	g.disks++
	return filepath.Join(g.Dir, "disks", fmt.Sprint(g.number, "-", g.disks))
}

func (g *group) wait(least, most time.Duration) {
	time.Sleep(least + time.Duration(g.rng.Int64N(int64(most-least))))
}

// start starts a voter, of which its name may tell late.
func (g *group) start(slot int, h *host, disk string) *process {
	return g.launch(&process{slot: slot, host: h, disk: disk}, anyLag())
}

func (g *group) launch(p *process, nameLag lag) *process {
	h, bind := p.host, p.host.ip()
	if p.wildcard {
		bind = "0.0.0.0"
	}
	g.note("start slot %d on %s with disk %s, bound to %s and named after %v", p.slot, h, filepath.Base(p.disk), bind, nameLag)
	p.exited = make(chan struct{})
	p.cmd = exec.Command(g.Muster, "serve", "--dir", g.Dir, "--slot", fmt.Sprint(p.slot), "--data", p.disk, "--bind", bind)
	p.cmd.Args = append(p.cmd.Args, g.flags()...)
	if g.outdated[p.slot] {
		p.cmd.Path = g.Old
	}
	out := g.openLog()
	defer out.Close()
	p.cmd.Stderr = out
	// If it shared the audit's process group, and the shell that began the audit ended while
	// it was paused, the kernel would send it SIGHUP.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	h.inside(func() { must(p.cmd.Start()) })
	go func() {
		err := p.cmd.Wait()
		g.judge(noCrash, p.doomed.Load(), "the voter on %s ended at %v: %v", h, now(), err)
		close(p.exited)
	}()
	go g.names.publish(p, nameLag)
	g.running = append(g.running, p)
	return p
}

// revive starts dead processes again, on the same hosts and disks.
func (g *group) revive(dead ...*process) {
	for _, p := range dead {
		g.start(p.slot, p.host, p.disk)
	}
}

func (g *group) signal(s syscall.Signal, ps ...*process) {
	for _, p := range ps {
		_ = p.cmd.Process.Signal(s) // if it has crashed, start has said so
	}
	g.note("%v: %v", s, hostsOf(ps))
}

func (g *group) end(s syscall.Signal, ps ...*process) {
	for _, p := range ps {
		p.doomed.Store(true)
	}
	g.signal(s, ps...)
	for _, p := range ps {
		<-p.exited
	}
	if g.running = without(g.running, ps); len(g.running) == 0 {
		g.allDeadAt = now()
		g.emptiedAt.Store(int64(g.allDeadAt))
	}
}

func (g *group) kill(ps ...*process) { g.end(syscall.SIGKILL, ps...) }

func (g *group) shuffled() []*process {
	ps := slices.Clone(g.running)
	g.rng.Shuffle(len(ps), func(i, j int) { ps[i], ps[j] = ps[j], ps[i] })
	return ps
}

func leaderFirst(ps []*process) []*process {
	at := max(0, slices.IndexFunc(ps, func(p *process) bool { return p.host.status().Role == "leader" }))
	ps[0], ps[at] = ps[at], ps[0]
	return ps
}

// victims returns the running voters in a random order, but mostly with the leader first.
func (g *group) victims() []*process {
	if g.rng.IntN(4) == 0 {
		return g.shuffled()
	}
	return leaderFirst(g.shuffled())
}

// inflict runs a fault, and then sees the group back to five voters at home.
func (g *group) inflict(f fault) bool {
	if slices.ContainsFunc(exclusive, func(r fault) bool { return r.name == f.name }) {
		g.turns.Lock()
		defer g.turns.Unlock()
	} else {
		g.turns.RLock()
		defer g.turns.RUnlock()
	}
	if g.abandoned.Err() != nil {
		return false
	}
	if g.fault = f.name; f.name != lastRestart.name {
		log.Printf("%s: %s", strings.Join(g.flags(), " ")[len("--"):], f.name)
		g.add(g.Faults, f.name, 1)
		g.add(g.Counts, "faults", 1)
	}
	g.note("FAULT %s", f.name)
	g.struck.Store(true)
	defer g.struck.Store(false)
	f.run(g, g.victims())
	ok := g.settle(f.mayNeed == operator || f.mayNeed == rollCall && g.Manual)
	for _, p := range g.running {
		if ok && (p.host != g.home[p.slot] || p.wildcard) {
			g.end(syscall.SIGTERM, p)
			g.start(p.slot, g.home[p.slot], p.disk)
			ok = g.settle(false)
		}
	}
	disks, _ := filepath.Glob(filepath.Join(g.Dir, "disks", fmt.Sprint(g.number, "-*")))
	for _, disk := range disks {
		if !slices.ContainsFunc(g.running, func(p *process) bool { return p.disk == disk }) {
			_ = os.RemoveAll(disk) // or else it goes with the rest
		}
	}
	return ok
}

// settle waits until each slot has one process, and that one is ready. It stops whichever of
// two has lost the slot, but only once the group has shown that it lives with them. If aided,
// it soon also does what refused and latched voters ask for. If it fails, the fleet's run ends.
func (g *group) settle(aided bool) bool {
	from, tried := now(), false
	settled := g.await(func() bool {
		var ready []*process
		for _, p := range g.running {
			if p.host.probe().ready {
				ready = slices.DeleteFunc(ready, func(other *process) bool { return other.slot == p.slot })
				ready = append(ready, p)
			}
		}
		if len(ready) < slots && aided && now()-from > 2*time.Second {
			g.aid(ready)
		} else if len(ready) == slots && len(g.running) > slots {
			if losers := without(g.running, ready); tried {
				g.kill(losers...)
			} else {
				g.tryBeside(losers, ready)
			}
			tried = true
			return false
		}
		return len(ready) == slots
	})
	if !settled {
		g.abandon()
	}
	g.note("settled after %v", now()-from)
	g.raise("longest wait for five voters, ms", int((now() - from).Milliseconds()))
	return g.judge(map[bool]rule{false: rejoins, true: mends}[aided], settled, "%s", g.describe(settled))
}

// tryBeside requires that new clients are served while the losers run, and restarts a voter
// of another slot, which must then find its way back among them.
func (g *group) tryBeside(losers, ready []*process) {
	if !g.isWitness() { // which has no clients
		served := g.await(g.servesNewClients)
		g.judge(reachable, served, "%s", g.describe(served))
	}
	for _, p := range ready {
		if !slices.ContainsFunc(losers, func(l *process) bool { return l.slot == p.slot }) {
			g.kill(p)
			g.revive(p)
			return
		}
	}
}

func (g *group) aid(ready []*process) {
	for _, p := range g.running {
		switch state := p.host.status().State; {
		case (state == "recovery-required" || state == "unformed") && len(ready) == 0:
			if confirm := g.planRecovery(g.operator); confirm != nil {
				g.add(g.Counts, "operator: recover", 1)
				g.acceptLoss()
				g.confirmAndRepair(confirm)
			}
			return
		case state == "refused" && len(ready) > 0 && !slices.ContainsFunc(ready, func(r *process) bool { return r.slot == p.slot }):
			g.add(g.Counts, "operator: replace", 1)
			g.operator("replace", "--slot", fmt.Sprint(p.slot), "--with", p.host.addr())
			return
		}
	}
}

// planRecovery returns the command that confirms a plan of recover, or nil. It adds only the flags that
// recover asks for, and only if they are true.
func (g *group) planRecovery(operator func(args ...string) []string) (confirm []string) {
	command := []string{"recover"}
	words := operator(command...)
	if dead := deadIn(words); dead != nil && g.areDead(dead[1]) {
		command = append(command, dead...)
		words = operator(command...)
	}
	if planIn(words) == "" {
		return nil
	}
	return append(command, "--confirm", planIn(words))
}

// areDead reports whether the audit has ended whatever the names of a --dead flag stand for. It never ends a witness for good,
// so a group's recover waits for one that is silent. A witness's own may name a slot in which only the process to be seated runs.
func (g *group) areDead(names string) bool {
	var running [slots]int
	for _, p := range g.running {
		running[p.slot]++
	}
	whole := fmt.Sprint("w", g.number-maxGroups)
	dead := map[string]bool{whole: slices.Max(running[:]) <= 1}
	for slot, n := range running {
		dead[fmt.Sprint(whole, "-s", slot)] = n <= 1
	}
	return g.isWitness() && !slices.ContainsFunc(strings.Split(names, ","), func(name string) bool { return !dead[name] })
}

// acceptLoss lets the recover that follows lose writes, if the group has lost its disks. It must have served nothing since then.
func (g *group) acceptLoss() {
	if g.Beyond && g.allDeadAt > 0 {
		g.ban(latches, span{g.allDeadAt, now()}, g.hosts())
		if g.allDeadAt = 0; g.lossless.Load() {
			return
		}
		g.noteRecovered()
	}
}

// noteRecovered excuses the group's losses, unless its plans have said that nothing could be lost.
func (g *group) noteRecovered() {
	if !g.losses.mayCover(g.number, logEntry{term: math.MaxInt64}) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.Recovered |= only(g.number)
}

// clock is the time that counts against the group's patience.
func (g *group) clock() time.Duration { return now() - time.Duration(g.excused.Load()) }

func (g *group) await(done func() bool) bool {
	for end := g.clock() + patience; !done(); time.Sleep(50 * time.Millisecond) {
		if g.clock() > end || g.abandoned.Err() != nil {
			return false
		}
	}
	return true
}

// expect requires one of the processes to reach a state, and lets the clients try them for a while more.
func (g *group) expect(r rule, state string, ps ...*process) {
	reached := g.await(func() bool {
		return slices.ContainsFunc(ps, func(p *process) bool { return p.host.status().is(state) })
	})
	g.judge(r, reached, "nobody became %s: %s", state, g.describe(reached))
	g.wait(time.Second, 2*time.Second)
}

// describe says what each process thinks, unless all is well.
func (g *group) describe(well bool) string {
	text := fmt.Sprintf("group %d at %v, after %q", g.number, now(), g.fault)
	for _, p := range g.running {
		if !well {
			text += fmt.Sprintf("\n  slot %d on %s: %v", p.slot, p.host, p.host.status())
		}
	}
	return text
}

// forbid records that, until lift is called, these hosts must answer no request and never be ready.
func (g *group) forbid(r rule, hosts ...*host) (lift func()) {
	from := now()
	return func() { g.ban(r, span{from, now()}, hosts) }
}

// ban also applies to the Go client, which does not say who answered it, if it covers every host of the group.
func (g *group) ban(r rule, during span, hosts []*host) {
	for _, h := range hosts {
		keep(g.history, &g.bans, ban{rule: r, fault: g.fault, host: h.number, span: during})
	}
	if len(without(g.hosts(), hosts)) == 0 && !g.Resizing && !g.tagMoved.Load() {
		keep(g.history, &g.bans, ban{rule: r, fault: g.fault, host: noHost, group: g.number, span: during})
	}
}

// isolate parts some hosts from the rest of the group, by one of the firewall's sets.
func (g *group) isolate(set string, side []*host) (heal func()) {
	g.note("%s: %v", set, side)
	rest := without(g.hosts(), side)
	out, in := block(set, side, rest), block(set, rest, side)
	return func() { out(); in(); g.note("healed") }
}

func hostsOf(ps []*process) (hosts []*host) {
	for _, p := range ps {
		hosts = append(hosts, p.host)
	}
	return hosts
}

func without[T comparable](all, some []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return slices.Contains(some, x) })
}
