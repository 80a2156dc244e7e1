package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// In the hosted fleet `muster up` runs the voters, and each machine has a folder of its own. The faults hit whole
// machines. Meanwhile three operators add and remove machines, resize the fleet and back it up, all at once.

const firstMachines, allMachines, votersEach = 6, 8, 10

// A machine is a host that runs `muster up`.
type machine struct {
	*host
	*fleet
	// Whoever stops, starts or harms it holds busy, which guards the rest.
	busy         sync.Mutex
	program, dir string
	up           *exec.Cmd
	// snapshot is an earlier copy of its folder, with the bundle and the voters' data.
	snapshot string
	member   atomic.Bool
}

// foundMachines starts the fleet. With an old binary it is laid out as before there were bundles.
func (f *fleet) foundMachines() {
	must(os.Mkdir(filepath.Join(f.Dir, "disks"), 0o700))
	if f.Secured {
		f.built, f.Muster, f.Old = f.Muster, filepath.Join(f.Dir, "disks", "muster"), ""
		f.install()
	}
	program := f.Muster
	if f.Old != "" {
		program = f.Old
	}
	var names []string
	for n, h := range f.allHosts[:allMachines] {
		f.machines = append(f.machines, &machine{host: h, fleet: f, program: program})
		names = append(names, h.ip())
		for i := range votersEach {
			e := &host{number: len(f.allHosts) + len(f.endpoints), machine: n, port: 7000 + 3*i}
			f.endpoints, f.byAddr[e.addr()] = append(f.endpoints, e), e
			f.witnessHosts = append(f.witnessHosts, &host{machine: n, port: 6997 - 3*(i+1)})
		}
	}
	need := map[bool]string{false: "off", true: "required"}[f.Secured]
	args := []string{"init", "--dir", f.Dir, "--groups", fmt.Sprint(groups),
		"--hosts", strings.Join(names[:firstMachines], ","), "--client-tls", need, "--client-password", need}
	if program == f.Muster {
		args = append(args, "--witnesses-share-hosts")
	}
	run("", program, args...)
	if f.Secured {
		f.secure()
	}
	for _, m := range f.machines[:firstMachines] {
		m.join()
	}
	for _, g := range f.groups[:groups] {
		g.home[0] = f.byAddr[f.addresses()[g.number][0]]
	}
	run("", program, "form", "--dir", f.Dir)
}

func (m *machine) newFolder() string {
	return filepath.Join(m.Dir, "disks", fmt.Sprint("machine", m.number, "-", serials.Add(1)))
}

// join starts it with an empty disk.
func (m *machine) join() {
	m.dir, m.snapshot = m.newFolder(), ""
	m.member.Store(true)
	if m.program == m.Muster {
		m.start("--join", filepath.Join(m.Dir, "hosts", m.ip()+".join"))
		return
	}
	m.copyFolder(m.dir)
	m.start()
}

// copyFolder copies what a voter needs of the operator's folder, and some more.
func (f *fleet) copyFolder(to string, more ...string) string {
	must(os.Mkdir(to, 0o700))
	for _, name := range append(more, "fleet.toml", "routes.pub", "credentials") {
		copyOver(filepath.Join(f.Dir, name), filepath.Join(to, name), 0)
	}
	return to
}

func (m *machine) start(args ...string) {
	if len(args) == 0 {
		args = []string{"--host", m.ip()}
	}
	g := m.groups[0]
	g.note("up on %s in %s", m.ip(), filepath.Base(m.dir))
	out := g.openLog()
	defer out.Close()
	must(os.MkdirAll(filepath.Join(m.Dir, "logs", m.ip()), 0o700))
	must(os.MkdirAll(m.dir, 0o700))
	_ = os.Symlink(filepath.Join(m.Dir, "logs", m.ip()), filepath.Join(m.dir, "logs")) // so that they outlast the disk
	m.up = exec.Command(m.program, append([]string{"up", "--dir", m.dir}, args...)...)
	m.up.Stdout, m.up.Stderr = out, out
	m.up.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	m.inside(func() { must(m.up.Start()) })
}

// signal reaches `muster up` and its voters.
func (m *machine) signal(s syscall.Signal) {
	m.groups[0].note("%v: %s", s, m.ip())
	_ = syscall.Kill(-m.up.Process.Pid, s)
}

func (m *machine) stop(s syscall.Signal) {
	if m.up != nil {
		m.signal(s)
		_ = m.up.Wait()
		m.up = nil
	}
}

// goBack starts it on its snapshot, with whatever bundle that has.
func (m *machine) goBack() {
	if m.stop(syscall.SIGKILL); m.snapshot != "" {
		_ = os.RemoveAll(m.dir)
		m.dir, m.snapshot = m.snapshot, ""
		m.add(m.Counts, "machines restored from a snapshot", 1)
	}
	m.start()
}

func (m *machine) keepSnapshot() {
	if m.snapshot == "" {
		m.snapshot = quickly(m.dir, m.newFolder())
		_ = os.Remove(filepath.Join(m.snapshot, "logs"))
	}
}

var machineFaults = []struct {
	name string
	run  func(*machine)
}{
	{"kill a machine", func(m *machine) { m.stop(syscall.SIGKILL); time.Sleep(rand.N(3 * time.Second)); m.start() }},
	{"pause a machine", func(m *machine) {
		m.signal(syscall.SIGSTOP)
		time.Sleep(rand.N(4 * time.Second))
		m.signal(syscall.SIGCONT)
	}},
	{"cut off a machine", func(m *machine) {
		here := []*host{m.host}
		rest := without(m.allHosts[:allMachines], here)
		defer block("dropped", here, rest)()
		defer block("dropped", rest, here)()
		time.Sleep(rand.N(4 * time.Second))
	}},
	{"restore a machine's whole folder", (*machine).goBack},
}

// pick locks a machine at random that is in the fleet, or that is not.
func (f *fleet) pick(member bool) *machine {
	for ; ; time.Sleep(time.Millisecond) {
		if m := f.machines[rand.N(allMachines)]; m.member.Load() == member && m.busy.TryLock() {
			return m
		}
	}
}

func (f *fleet) harmMachine() {
	m, fault := f.pick(true), machineFaults[rand.N(len(machineFaults))]
	log.Printf("%s: %s", m.ip(), fault.name)
	f.add(f.Faults, fault.name, 1)
	f.add(f.Counts, "faults", 1)
	fault.run(m)
	m.keepSnapshot()
	m.busy.Unlock()
	f.settleMachines(fault.name)
	time.Sleep(rand.N(6 * time.Second))
}

// settleMachines waits for five ready voters in each witness and each of the first groups, and seats those that are refused.
func (f *fleet) settleMachines(after string) {
	from, g := now(), f.groups[groups]
	settled := g.await(func() bool {
		var ready [maxGroups][slots]bool
		refused, readyWitnesses := false, map[[2]int]bool{}
		ports := slices.Concat(f.endpoints, f.witnessHosts)
		for i, p := range probeAtOnce(ports) {
			if e := ports[i]; p.ready && p.group >= maxGroups {
				readyWitnesses[[2]int{p.group, p.slot}] = true
			} else if p.ready {
				ready[p.group][p.slot] = true
			} else if p.to > 0 && f.machines[e.machine].member.Load() {
				refused = refused || e.status().State == "refused"
			}
		}
		settled := !slices.Contains(slices.Concat(ready[0][:], ready[1][:]), false) && len(readyWitnesses) >= slots*len(f.config().WitnessVoters)
		if refused {
			f.add(f.Counts, "operator: replace", 1)
			_, _ = g.command(patience, "replace", "--all", "--timeout", "15s")
		}
		return settled
	})
	f.raise("longest wait for five voters, ms", int((now() - from).Milliseconds()))
	if !f.judge(mends, settled || f.abandoned.Err() != nil, "at %v, a slot was still vacant after %q", now(), after) {
		_, _ = g.command(patience, "status")
		f.abandon()
	}
}

// probeAtOnce shows the hosts at nearly one moment. Other operators stop machines meanwhile, so a long sweep might never see all ready.
func probeAtOnce(hosts []*host) []probe {
	probes := make([]probe, len(hosts))
	var all sync.WaitGroup
	for i, h := range hosts {
		all.Go(func() { probes[i] = h.probe() })
	}
	all.Wait()
	return probes
}

// upgradeMachines goes from the old binary to the new, under faults, and then adopts a bundle and witnesses.
func (f *fleet) upgradeMachines() {
	if f.Old != "" {
		f.insist("upgrade", "--files-only", "hold")
		f.insist("restart", "--watch=1s")
		f.insist("upgrade", "--files-only", "waive")
	}
	for _, m := range f.machines {
		if m.program = f.Muster; m.up != nil && f.Old != "" {
			m.stop(syscall.SIGTERM)
			m.snapshot = "" // a folder from before bundles cannot follow them
			m.start()
			f.settleMachines("an upgrade")
			f.harmMachine()
		}
	}
	f.insist("apply")
	if f.Old != "" {
		f.insist("upgrade", "--witnesses-share-hosts", "--watch=1s")
	}
}

// changeMachines replaces a machine, which may have died first. The old one then comes back on a snapshot.
func (f *fleet) changeMachines() {
	m := f.pick(false)
	m.stop(syscall.SIGKILL)
	_, _ = os.RemoveAll(m.dir), os.RemoveAll(m.snapshot)
	f.insist("host", "add", m.ip())
	m.join()
	time.Sleep(time.Second) // it cannot start again until it has joined
	m.busy.Unlock()
	if rand.N(2) == 0 {
		f.insist("rebalance")
	}

	m = f.pick(true)
	m.keepSnapshot()
	if rand.N(2) == 0 {
		m.stop(syscall.SIGKILL)
		f.insist("host", "remove", m.ip(), "--gone")
	} else {
		f.insist("host", "remove", m.ip())
	}
	m.member.Store(false)
	m.goBack()
	m.busy.Unlock()
	f.add(f.Counts, "machines removed", 1)
}

func (f *fleet) auditMachines() *ledger {
	watchers, clients, operators := f.newCrew(), f.newCrew(), f.newCrew()
	f.eachGroup((*group).prepare)
	f.load(clients, watchers)
	for i, e := range f.endpoints {
		f.groups[i%groups].watchHost(watchers, e, 0)
	}
	for _, g := range f.groups[:groups] {
		watchers.run(g.expectToHearOfLoss)
	}
	operators.repeat(2*time.Second, func() { watchers.run(f.awaitLossInSilence) })
	f.upgradeMachines()
	if f.Secured {
		f.operateSecurely(operators)
	}
	operators.repeat(time.Second, f.changeMachines)
	second := f.copyFolder(filepath.Join(f.Dir, "disks", "second"), "operator", "bundle") // so that it needs no lock
	operators.repeat(3*time.Second, func() {
		if rand.N(4) > 0 {
			_, _ = f.groups[groups].command(patience, "pull", "--dir", second)
		}
		f.takeBackup("--dir", second)
	})
	operators.run(func(ctx context.Context) {
		for size := maxGroups; ctx.Err() == nil; size = groups + maxGroups - size {
			f.insist("resize", "--groups", fmt.Sprint(size))
			f.insist("move", "--key", hashTags[rand.N(groups)], "--to", fmt.Sprint(rand.N(size)))
			time.Sleep(rand.N(5 * time.Second))
		}
	})
	for end := now() + f.Duration; now() < end && f.abandoned.Err() == nil; {
		f.harmMachine()
	}
	if operators.stop(); f.Secured {
		f.rotateAll()
	}
	clients.stop()

	for _, m := range f.machines {
		m.stop(syscall.SIGKILL)
	}
	for _, m := range f.machines {
		if m.dir != "" {
			m.start()
		}
	}
	f.settleMachines(lastRestart.name)
	f.readBack()
	f.endOfRecord = now()
	f.restoreBackup(func(*group) {}, func(*group) { f.settleMachines("a restore") })
	watchers.stop()
	f.history.check(f.ledger)
	return f.ledger
}
