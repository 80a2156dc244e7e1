package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A machine runs muster up, and so one voter of each group.
type machine struct {
	*process
	ip, dir string
	// binary, if set, is its own copy, which an upgrade replaces.
	binary string
	// snapshot is an earlier copy of its folder, with the bundle and the voters' data.
	snapshot string
	// busy is held by whoever stops, starts or harms it, where several may.
	busy   sync.Mutex
	member atomic.Bool
}

func (m *machine) start(args ...string) {
	m.process = w.spawnIn(w.host(m.ip), "up-"+m.ip, cmp.Or(m.binary, w.muster), append([]string{"up", "--dir", m.dir}, args...)...)
}

// signal reaches every process in the machine's network namespace, all of which this scenario has started.
func (m *machine) signal(s syscall.Signal) {
	note("%v: machine %s", s, m.ip)
	m.process.signal(s)
	own, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", w.host(m.ip)))
	links, _ := filepath.Glob("/proc/[0-9]*/ns/net")
	for _, link := range links {
		pid, _ := strconv.Atoi(strings.Split(link, "/")[2])
		if target, _ := os.Readlink(link); target == own && pid != w.host(m.ip) {
			syscall.Kill(pid, s)
		}
	}
	if s == syscall.SIGKILL {
		<-m.ended
	}
}

// join starts it with an empty disk.
func (m *machine) join() {
	m.dir, m.snapshot = filepath.Join(w.dir, m.ip), ""
	if w.ext4 {
		m.dir = w.diskAt(m.ip)
	}
	must(os.RemoveAll(m.dir))
	must(os.Mkdir(m.dir, 0o700))
	m.member.Store(true)
	m.start("--join", filepath.Join(w.folder, "hosts", m.ip+".join"))
}

// install puts a new copy of a binary in the place of the one that runs.
func (m *machine) install(binary string) {
	m.binary = filepath.Join(w.dir, "binaries", m.ip)
	run("", "install", "-D", binary, m.binary+".new")
	must(os.Rename(m.binary+".new", m.binary))
}

func startMachines(n int) (machines []*machine) {
	for _, ip := range slices.Concat(w.firstHosts(n), map[bool][]string{true: witnessHosts}[w.apart || w.crossed]) {
		m := &machine{ip: ip}
		if w.wide {
			m.install(w.muster)
		}
		m.join()
		machines = append(machines, m)
	}
	for g, row := range w.homes() {
		for _, addr := range row {
			w.watch(g, addr)
		}
	}
	w.mustOperate("form")
	insist(p(101), "apply")
	insist(p(101), "user", "list")
	insist(p(109), "restart", "--watch=1s") // voters read the window of IDs when they start
	rotating.Store(true)
	return machines
}

// withoutFiles closes the HTTP ports, the witnesses' too, to and from a machine, so that it hears of no change to the fleet's files.
func withoutFiles(ip string) (heal func()) {
	return w.filter(fmt.Sprintf("ip saddr %s tcp dport { 6993, 6996, 7002, 7005, 7008 } drop", ip), fmt.Sprintf("ip daddr %s tcp dport { 6993, 6996, 7002, 7005, 7008 } drop", ip))
}

// hintsBehind rotates hints.key while the machine that leads group 0 does not get the fleet's files.
func hintsBehind(float64) {
	startMachines(5)
	lightLoad(0.1)
	for g := range 4 {
		every(0.02, func() { useAlias(g) })
	}
	for range 2 {
		leader := ""
		await(patience, func() bool {
			return slices.ContainsFunc(w.homes()[0], func(addr string) bool { leader = ipOf(addr); return statusOf(addr).Role == "leader" })
		})
		heal := withoutFiles(leader)
		w.operate("rotate", "hints") // to refuse would be right too
		sleep(15)
		heal()
		insist(p(101), "apply")
	}
	stopLoad()
	readBack()
}

// vouchForSharedHosts follows a crash of three hosts that had served alone, which looks like their restore.
// The witnesses on them must latch, and nothing may be served until one plan, which lists no loss, has been confirmed.
func vouchForSharedHosts() {
	const why = "three shared hosts had served alone, and crashed"
	var voters []*voter
	for g, row := range w.homes()[:w.groups] {
		for _, addr := range row {
			voters = append(voters, &voter{group: g, addr: addr})
		}
	}
	lift := ban(p(5, 466), why, voters...)
	for _, row := range w.rows("witness") {
		latched := await(patience, func() bool {
			return !slices.ContainsFunc(row, func(addr string) bool { return !isLatchedBySharing(addr) })
		})
		expect(p(5, 466), latched, "a witness did not latch, though %s:%s", why, describe(row))
	}
	command := []string{"recover", "--all", "--not-restored", "--timeout", "20s"}
	plan, _ := w.operate(command...)
	lift()
	if expect(p(28, 466), codeIn(plan) != "" && len(plansIn(plan)) == 0, "the plan was not one that loses nothing:\n%s", plan) {
		once(p(466), append(command, "--confirm", codeIn(plan))...)
	}
}

// hosts has an operator rotate every credential, change users and resize, while machines fail.
func hosts(seconds float64) {
	machines := startMachines(5)
	fullLoad()
	stolen := filepath.Join(w.dir, "stolen")
	run("", "cp", "-a", w.folder, stolen)

	var done atomic.Bool
	var operator sync.WaitGroup
	steps, until := w.rng.Perm(len(operations)), now()+seconds
	operator.Go(func() {
		defer done.Store(true)
		for i := 0; i < len(steps) || now() < until; i++ {
			operations[steps[i%len(steps)]]()
		}
	})
	allServe := func() bool { return allReady(slices.Concat(w.homes()[:2]...)) }
	for !done.Load() && now() < until {
		w.rng.Shuffle(5, func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
		n, kind := 1+w.rng.IntN(2), w.rng.IntN(5)
		countFault([]string{"kill machines", "cut the power of all machines", "pause machines", "cut off machines", "keep the fleet's files from machines"}[kind])
		if kind == 1 {
			n = 5
		}
		var undo []func()
		for _, m := range machines[:n] {
			switch kind {
			case 0, 1:
				m.signal(syscall.SIGKILL)
				undo = append(undo, func() { m.start() })
			case 2:
				m.signal(syscall.SIGSTOP)
				undo = append(undo, func() { m.signal(syscall.SIGCONT) })
			case 3:
				undo = append(undo, w.part([]string{m.ip}, nil, "drop"))
			case 4: // its voters go on serving, with the old users
				undo = append(undo, withoutFiles(m.ip))
			}
		}
		sleep(w.between(1, 6))
		for _, f := range undo {
			f()
		}
		if !await(patience, allServe) {
			expect(p(4, 34, 94), false, "not all voters were ready after a fault:%s", describe(slices.Concat(w.homes()...)))
			break
		}
		expect(p(4, 34, 94), true, "")
		sleep(w.between(2, 6))
	}
	operator.Wait()

	// One machine is dead and one frozen through a whole change of authority and keys. The others may then restart too.
	machines[0].signal(syscall.SIGKILL)
	machines[1].signal(syscall.SIGSTOP)
	rotateAuthority("--unchecked")
	for _, what := range []string{"hints", "operator", "certificates"} {
		insist(p(94), "rotate", what, "--unchecked")
	}
	expect(p(13, 94), served(0, patience) && served(1, patience), "three machines did not serve after a rotation")
	way := draw("go on", "shut down", "crash")
	countFault("three machines " + way + " after a rotation")
	if way != "go on" {
		inEach(machines[2:], func(m *machine) {
			m.signal(map[string]syscall.Signal{"shut down": syscall.SIGTERM, "crash": syscall.SIGKILL}[way])
			<-m.ended
		})
		inEach(machines[2:], func(m *machine) { m.start() })
	}
	machines[0].start()
	machines[1].signal(syscall.SIGCONT)
	if way == "crash" {
		vouchForSharedHosts()
	}
	ok := await(patience, allServe)
	expect(p(4, 94, 101), ok, "the machines that had missed a rotation did not come back:%s", describe(slices.Concat(w.homes()[:2]...)))
	insist(p(94), "move", "--finish")

	// A slot's old certificate must not get it, even with the newest disk and a dead incumbent.
	m := machines[0]
	m.signal(syscall.SIGKILL)
	slot := slices.IndexFunc(w.homes()[0], func(addr string) bool { return ipOf(addr) == m.ip })

	folder := w.folder
	w.folder = stolen
	thief := w.start(0, slot, "10.9.1.1:7000", w.copyDisk(filepath.Join(m.dir, "data", fmt.Sprint("g0-s", slot))))
	w.folder = folder
	lift := ban(p(95), "its certificate was from the old authority", thief)
	sleep(5)
	lift()
	kill(thief)
	m.start()

	stopLoad()
	awaitEvents()
	for _, m := range machines {
		m.signal(syscall.SIGKILL)
	}
	for _, m := range machines {
		m.start()
	}
	expect(p(4, 20, 94), await(patience, allServe), "the fleet did not come back from a power cut")
	readBack()
	_, err := w.operate("status", "--wait", "60s")
	expect(p(101, 111), err == nil, "the fleet served, but status --wait failed")
}
