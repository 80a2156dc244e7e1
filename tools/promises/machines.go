package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// In this scenario faults hit whole machines, while several operators change the fleet at once.
type estate []*machine

const firstMachines, allMachines = 6, 8

// pick locks a machine at random that is in the fleet, or that is not.
func (e estate) pick(member bool) *machine {
	for ; ; sleep(0.001) {
		if m := draw(e...); m.member.Load() == member && m.busy.TryLock() {
			return m
		}
	}
}

// keepSnapshot copies its folder, but for the logs, which are to outlast the disk.
func (m *machine) keepSnapshot() {
	if m.snapshot == "" {
		m.snapshot = copyOver(filepath.Join(w.dir, "backups", fmt.Sprint(m.ip, "-", w.serial.Add(1))), m.dir, 0)
		os.RemoveAll(filepath.Join(m.snapshot, "logs"))
	}
}

// goBack starts it on its snapshot, with whatever bundle that has.
func (m *machine) goBack() {
	if m.signal(syscall.SIGKILL); m.snapshot != "" {
		os.Rename(filepath.Join(m.dir, "logs"), filepath.Join(m.snapshot, "logs"))
		os.RemoveAll(m.dir)
		must(os.Rename(m.snapshot, m.dir))
		m.snapshot = ""
	}
	m.start()
}

var machineFaults = []struct {
	name string
	run  func(*machine)
}{
	{"kill a machine", func(m *machine) { m.signal(syscall.SIGKILL); sleep(w.between(0, 3)); m.start() }},
	{"pause a machine", func(m *machine) { m.signal(syscall.SIGSTOP); sleep(w.between(0, 4)); m.signal(syscall.SIGCONT) }},
	{"cut off a machine", func(m *machine) { defer w.part([]string{m.ip}, clientIPs, "drop")(); sleep(w.between(0, 4)) }},
	{"restore a machine's whole folder", (*machine).goBack},
}

func (e estate) harm() {
	m, f := e.pick(true), draw(machineFaults...)
	note("FAULT at %s: %s", m.ip, f.name)
	countFault(f.name)
	f.run(m)
	m.keepSnapshot()
	m.busy.Unlock()
	settleMachines(f.name)
	sleep(w.between(0, 6))
}

// watchHomes watches every address that fleet.toml has now, and returns all that it has ever had.
func watchHomes() []string {
	for g, row := range w.homes() {
		for _, addr := range row {
			w.watch(g, addr)
		}
	}
	for _, addr := range slices.Concat(w.rows("witness")...) {
		w.watchWitness(addr)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Collect(maps.Keys(w.watched))
}

// settleMachines waits for a ready voter in each slot of the witnesses and the first groups, and seats those that are refused.
// It asks all at once, since other operators stop machines meanwhile.
func settleMachines(after string) {
	settled := await(patience, func() bool {
		var slots sync.Map
		var seated atomic.Int64
		var refused atomic.Bool
		inEach(watchHomes(), func(addr string) {
			if q := probe(w.web, addr); !q.Ready {
				refused.CompareAndSwap(false, q.To > 0 && statusOf(addr).State == "refused" && slices.Contains(slices.Concat(slices.Concat(w.homes(), w.rows("witness"))...), addr))
			} else if _, known := slots.LoadOrStore([2]int{q.Group, q.Slot}, true); !known && (q.Group < w.groups || q.Group >= firstWitness) {
				seated.Add(1)
			}
		})
		if refused.Load() {
			w.operate("replace", "--all", "--timeout", "15s")
		}
		return int(seated.Load()) == 5*w.groups+len(slices.Concat(w.rows("witness")...))
	})
	if !expect(p(4, 18, 34), settled, "a slot was still vacant after %q", after) {
		w.operate("status")
	}
}

// change replaces a machine, which may have died first. The old one then comes back on a snapshot.
func (e estate) change() {
	m := e.pick(false)
	if m.process != nil {
		m.signal(syscall.SIGKILL)
	}
	persist(p(109), "host", "add", m.ip)
	m.install(w.muster)
	m.join()
	sleep(1) // it cannot start again until it has joined
	if m.busy.Unlock(); w.rng.IntN(2) == 0 {
		persist(p(109), "rebalance")
	}
	m = e.pick(true)
	defer m.busy.Unlock()
	m.keepSnapshot()
	remove := []string{"host", "remove", m.ip}
	if m.doomed.Store(true); w.rng.IntN(2) == 0 { // its up may end once it has been removed
		m.signal(syscall.SIGKILL)
		remove = append(remove, "--gone")
	}
	persist(p(109, 132), remove...)
	m.member.Store(false)
	m.goBack()
	m.doomed.Store(true)
	countFault("replace a machine")
}

// anotherFolder is a second operator's, which needs no lock of the first.
func anotherFolder(name string) string {
	folder := filepath.Join(w.dir, name)
	must(os.Mkdir(folder, 0o700))
	for _, part := range []string{"fleet.toml", "routes.pub", "credentials", "operator", "bundle"} {
		copyOver(filepath.Join(folder, part), filepath.Join(w.folder, part), 0)
	}
	return folder
}

// offline runs a command where it reaches no host.
func offline(folder string, args ...string) error {
	cmd := exec.Command(w.muster, append(args, "--dir", folder)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	out, err := cmd.CombinedOutput()
	note("offline, muster %v: %v\n%s", args, err, out)
	return err
}

// splitBundle removes a user in a folder that is cut off, while another is added in the usual one.
// Once the two changes have been merged, every voter must have both.
func splitBundle(other string) {
	gone, kept := fmt.Sprint("gone", serials.Add(1)), fmt.Sprint("kept", serials.Add(1))
	addUser := func(name string) string {
		out, err := w.operate("user", "add", name, "--role", "read")
		return map[bool]string{true: shownPassword(out)}[err == nil]
	}
	gonePassword := addUser(gone)
	if _, err := w.operateIn(other, patience, "pull"); err != nil || gonePassword == "" || offline(other, "user", "remove", gone) != nil {
		return
	}
	keptPassword := addUser(kept)
	persistIn(other, p(101), "apply")
	answers := func(addr, user, password, want string) bool {
		c, r := login(addr, w.tls, user, password)
		if c != nil {
			c.close()
		}
		return word(r) == want
	}
	countFault("split the bundle")
	expect(p(92, 101), await(patience, func() bool {
		return !slices.ContainsFunc(w.homes()[0], func(addr string) bool {
			return !answers(addr, gone, gonePassword, "WRONGPASS") || keptPassword != "" && !answers(addr, kept, keptPassword, "")
		})
	}), "after a merge, a voter still had the user %s, or lacked %s", gone, kept)
}

// tryToRotatePassword may be refused, while a host is down or the lock is taken.
func tryToRotatePassword() {
	out, err := w.operate("user", "rotate", "app", "begin")
	if password := shownPassword(out); password != "" {
		if err != nil { // the bundle has split, but the change is kept
			persist(p(101), "apply")
		}
		sleep(2)
		w.setPassword("app", password)
		sleep(2)
	}
	w.operate("user", "rotate", "app", "finish")
}

func (e estate) cutPower() {
	running := those(e, func(m *machine) bool { return m.process != nil })
	for _, m := range running {
		m.signal(syscall.SIGKILL)
	}
	for _, m := range running {
		m.start()
		m.doomed.Store(!m.member.Load())
	}
	settleMachines("a power cut")
}

// changingMachines adds and removes machines, resizes, backs up and rotates, all at once and amid faults.
func changingMachines(seconds float64) {
	e := estate(startMachines(firstMachines))
	for _, ip := range hostRange("10.9.0.", firstMachines+1, allMachines) {
		w.host(ip)
		e = append(e, &machine{ip: ip})
	}
	wideLoad()
	together(func() { e.harm(); e.harm() }, func() { e.upgradeTo(w.muster, persist); persist(p(94), "rotate", "routes") })
	keys, second, third, size := []string{"routes", "hints", "certificates"}, anotherFolder("second"), anotherFolder("third"), 2
	defer meanwhile(1, func() { watchHomes() })()
	stop := meanwhile(3, e.change, tryToRotatePassword,
		func() { w.operate("rotate", draw(keys...)); sleep(7) },
		func() { splitBundle(third); sleep(7) },
		func() {
			if w.rng.IntN(4) > 0 {
				w.operateIn(second, patience, "pull")
			}
			takeBackup(second)
		},
		func() {
			size = 5 - size
			persist(p(104), "resize", "--groups", fmt.Sprint(size))
			persist(p(104), "move", "--key", keyIn(w.rng.IntN(2), "any"), "--to", fmt.Sprint(w.rng.IntN(size)))
		})
	for until := now() + seconds; now() < until; {
		e.harm()
	}
	stop()
	for _, what := range keys { // any may have been refused until now
		persist(p(94), "rotate", what)
	}
	w.operate("user", "rotate", "app", "finish")
	rotatePassword()
	e.finish()
}

func (e estate) finish() {
	drainLoad()
	e.cutPower()
	readBack()
	restoreBackup(func() {})
}
