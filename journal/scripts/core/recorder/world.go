//go:build ignore

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The program's own network namespace is the router and the clients' machine. Each host has another.
const routerIP = "10.77.255.1"

var (
	began          = time.Now()
	muster, top    string
	folder, secret string
	tlsConfig      *tls.Config
	web            *http.Client
	useLoops       bool

	worldMu sync.Mutex
	hosts   = map[string]*host{}
	homeIPs []string
	seats   []*seat
	living  = map[*process]bool{}
	rules   = map[int64][]string{}
	serial  atomic.Int64
	ports   atomic.Int64
)

type host struct {
	ip, dir string
	holder  *exec.Cmd
	link    string
}

type process struct {
	cmd    *exec.Cmd
	addr   string
	group  string
	doomed atomic.Bool
	ended  chan struct{}
}

// A seat is where one slot's process is meant to run. A fault holds its lock.
type seat struct {
	sync.Mutex
	group      string // g0, w1
	slot       int
	addr, disk string
	*process
}

func (s *seat) ip() string         { return ipOf(s.addr) }
func (s *seat) String() string     { return fmt.Sprintf("%s-s%d@%s", s.group, s.slot, s.addr) }
func (s *seat) isWitness() bool    { return s.group[0] == 'w' }
func ipOf(addr string) string      { ip, _, _ := strings.Cut(addr, ":"); return ip }
func now() float64                 { return time.Since(began).Seconds() }
func sleep(s float64)              { time.Sleep(time.Duration(s * 1e9)) }
func between(a, b float64) float64 { return a + (b-a)*rand.Float64() }
func pick[T any](l ...T) T         { return l[rand.N(len(l))] }
func chance(p float64) bool        { return rand.Float64() < p }
func shuffled[T any](l []T) []T {
	l = slices.Clone(l)
	rand.Shuffle(len(l), func(i, j int) { l[i], l[j] = l[j], l[i] })
	return l
}
func note(f string, a ...any) {
	fmt.Fprintf(os.Stderr, "%8.3f %s %s\n", now(), time.Now().Format("15:04:05.000"), fmt.Sprintf(f, a...))
}
func must(err error) {
	if err != nil {
		fmt.Println("could not set up:", err)
		os.Exit(2)
	}
}

func try(stdin string, args ...string) error {
	c := exec.Command(args[0], args[1:]...)
	c.Stdin = strings.NewReader(stdin)
	if out, err := c.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %v: %s", args, err, out)
	}
	return nil
}
func sh(stdin string, args ...string) { must(try(stdin, args...)) }

func await(seconds float64, done func() bool) bool {
	for until := now() + seconds; !done(); sleep(0.05) {
		if now() > until {
			return false
		}
	}
	return true
}

func each[T any](l []T, f func(T)) {
	var wg sync.WaitGroup
	for _, x := range l {
		wg.Go(func() { f(x) })
	}
	wg.Wait()
}

func (h *host) enter(args ...string) []string {
	return append([]string{"nsenter", "-t", strconv.Itoa(h.holder.Process.Pid), "-n"}, args...)
}

func (h *host) boot() {
	h.holder = exec.Command("sleep", "4000")
	h.holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must(h.holder.Start())
	h.link = fmt.Sprint("h", serial.Add(1))
	sh(fmt.Sprintf("link add name %[1]s type veth peer name eth0 netns %[2]d\nlink set %[1]s up\nroute replace %[3]s/32 dev %[1]s src %[4]s\n", h.link, h.holder.Process.Pid, h.ip, routerIP), "ip", "-batch", "-")
	sh(fmt.Sprintf("link set lo up\naddr add %s/32 dev eth0\nlink set eth0 up\nroute add default via %s dev eth0 onlink\n", h.ip, routerIP), h.enter("ip", "-batch", "-")...)
	if useLoops {
		must(retry(func() error { return try("", "mount", "-o", "loop,discard", h.dir+".img", h.dir) }))
	}
}

func retry(f func() error) (err error) {
	await(20, func() bool { err = f(); return err == nil })
	return err
}

var hostMu sync.Mutex

func hostAt(ip string) *host {
	hostMu.Lock()
	defer hostMu.Unlock()
	if hosts[ip] == nil {
		h := &host{ip: ip, dir: filepath.Join(top, "hosts", ip)}
		must(os.MkdirAll(h.dir, 0o700))
		if useLoops {
			sh("", "truncate", "-s", "16G", h.dir+".img")
			sh("", "mkfs.ext4", "-q", "-N", "8192", "-J", "size=16", h.dir+".img")
		}
		h.boot()
		hosts[ip] = h
	}
	return hosts[ip]
}

// powerOff ends the hosts' processes with no packet sent. With -loops, what they have not synced is lost.
func powerOff(ips []string) (powerOn func()) {
	note("power off %v", ips)
	ss := seatsOn(ips...)
	for _, s := range ss {
		s.signal(syscall.SIGSTOP)
	}
	each(ips, func(ip string) {
		h := hostAt(ip)
		if useLoops {
			sh("", "python3", "-c", "import fcntl,os,struct,sys;fcntl.ioctl(os.open(sys.argv[1],0),0x8004587D,struct.pack('I',2)) if os.path.ismount(sys.argv[1]) else sys.exit(1)", h.dir)
		}
		sh("", "ip", "link", "del", h.link)
	})
	kill(ss...)
	each(ips, func(ip string) {
		h := hostAt(ip)
		h.holder.Process.Kill()
		h.holder.Wait()
		if useLoops {
			must(retry(func() error { return try("", "umount", h.dir) }))
		}
	})
	return func() {
		note("power on %v", ips)
		each(ips, func(ip string) { sleep(between(0, 2)); hostAt(ip).boot(); start(seatsOn(ip)...) })
	}
}

var ruleMu sync.Mutex

func firewall(add ...string) (lift func()) {
	id := serial.Add(1)
	set := func(list []string) {
		ruleMu.Lock()
		defer ruleMu.Unlock()
		rules[id] = list
		body := ""
		for _, l := range rules {
			body += strings.Join(l, "\n") + "\n"
		}
		script := "flush ruleset\ntable ip f {\n"
		for _, hook := range []string{"forward", "input", "output"} {
			script += fmt.Sprintf("chain c%s {\ntype filter hook %[1]s priority 0;\n%s}\n", hook, body)
		}
		sh(script+"}\n", "nft", "-f", "-")
	}
	note("firewall %d: %q", id, add)
	set(add)
	return func() { set(nil); note("firewall %d lifted", id) }
}

func ipSet(l []string) string {
	l = slices.Clone(l)
	slices.Sort(l)
	return "{" + strings.Join(slices.Compact(l), ",") + "}"
}

func cutOff(side []string, fromClients bool) func() {
	spared := slices.Clone(side)
	if !fromClients {
		spared = append(spared, routerIP)
	}
	return firewall(fmt.Sprintf("ip saddr %s ip daddr != %s drop", ipSet(side), ipSet(spared)), fmt.Sprintf("ip daddr %s ip saddr != %s drop", ipSet(side), ipSet(spared)))
}

func operate(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 200*time.Second)
	defer cancel()
	note("muster %s ...", strings.Join(args, " "))
	if args[0] == "replace" || args[0] == "recover" {
		orders.Add(1)
		defer orders.Add(1)
	}
	out, err := exec.CommandContext(ctx, muster, append(args, "--dir", folder)...).CombinedOutput()
	note("muster %s: %v\n%s", strings.Join(args, " "), err, out)
	return string(out), err
}

func spawn(log, group, addr string, args ...string) *process {
	out, err := os.OpenFile(filepath.Join(top, log+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err)
	defer out.Close()
	p := &process{cmd: exec.Command(args[0], args[1:]...), addr: addr, group: group, ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	must(p.cmd.Start())
	worldMu.Lock()
	living[p] = group != ""
	worldMu.Unlock()
	go func() {
		err := p.cmd.Wait()
		worldMu.Lock()
		delete(living, p)
		worldMu.Unlock()
		expect("35", p.doomed.Load(), "%s at %s ended by itself: %v", log, addr, err)
		close(p.ended)
	}()
	return p
}

func (p *process) isOver() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) signal(s syscall.Signal) {
	if s == syscall.SIGKILL || s == syscall.SIGTERM {
		p.doomed.Store(true)
	}
	p.cmd.Process.Signal(s)
}

func (s *seat) flags() []string {
	return []string{map[bool]string{true: "--witness", false: "--group"}[s.isWitness()], s.group[1:], "--slot", strconv.Itoa(s.slot)}
}

func start(ss ...*seat) {
	for _, s := range ss {
		note("start %v on %s", s, filepath.Base(s.disk))
		_, port, _ := strings.Cut(s.addr, ":")
		args := append([]string{muster, "serve", "--dir", folder, "--data", s.disk, "--host", s.ip(), "--port", port}, s.flags()...)
		s.process = spawn(s.group, s.group, s.addr, hostAt(s.ip()).enter(args...)...)
		go watchReadiness(s.process)
		go readAt(s.process)
	}
}

func stop(sig syscall.Signal, ss ...*seat) {
	note("%v %v", sig, ss)
	for _, s := range ss {
		s.signal(sig)
	}
	for _, s := range ss {
		if !expect("354", await(40, s.isOver), "%v did not end in 40 s after %v", s, sig) {
			s.signal(syscall.SIGQUIT)
			<-s.ended
		}
	}
}
func kill(ss ...*seat) { stop(syscall.SIGKILL, ss...) }

func freeze(ss ...*seat) (thaw func()) {
	note("freeze %v", ss)
	var ps []*process
	for _, s := range ss {
		s.signal(syscall.SIGSTOP)
		ps = append(ps, s.process)
	}
	return func() {
		note("thaw %v", ss)
		for _, p := range ps {
			p.signal(syscall.SIGCONT)
		}
	}
}

func allSeats() []*seat { worldMu.Lock(); defer worldMu.Unlock(); return slices.Clone(seats) }
func seatsIf(f func(*seat) bool) []*seat {
	return slices.DeleteFunc(allSeats(), func(s *seat) bool { return !f(s) })
}
func seatsOf(g string) []*seat { return seatsIf(func(s *seat) bool { return s.group == g }) }
func seatsOn(ips ...string) []*seat {
	return seatsIf(func(s *seat) bool { return slices.Contains(ips, s.ip()) })
}
func ipsOf(ss []*seat) (l []string) {
	for _, s := range ss {
		l = append(l, s.ip())
	}
	return l
}

func dataAddrs() (l []string) {
	worldMu.Lock()
	defer worldMu.Unlock()
	for p, voter := range living {
		if voter && p.group[0] == 'g' {
			l = append(l, p.addr)
		}
	}
	return append(l, seats[0].addr)
}

func newDisk(ip string) string { return filepath.Join(hostAt(ip).dir, fmt.Sprint("d", serial.Add(1))) }

func copyDir(from, to string, flags ...string) string {
	copiesExist.Store(true)
	for range 30 {
		os.RemoveAll(to)
		if try("", append(append([]string{"cp", "-a", "--sparse=always"}, flags...), from, to)...) == nil {
			break
		}
	}
	return to
}

func backupOf(s *seat) string {
	return copyDir(s.disk, filepath.Join(top, fmt.Sprint("backup", serial.Add(1))))
}

// elsewhere returns a second seat for a slot, at an address that has never been used.
func elsewhere(s *seat, ip string) *seat {
	return &seat{group: s.group, slot: s.slot, addr: fmt.Sprintf("%s:%d", ip, 10000+3*ports.Add(1)), disk: newDisk(ip)}
}

func text(path string) string { b, _ := os.ReadFile(path); return string(b) }

// startNewSeats starts whatever fleet.toml has that does not run yet.
func startNewSeats() {
	for _, m := range regexp.MustCompile(`(?m)^\s*\[(".*)# (group|witness) (\d+)`).FindAllStringSubmatch(text(filepath.Join(folder, "fleet.toml")), -1) {
		inService := atoi(regexp.MustCompile(`(?m)^groups = (\d+)`).FindStringSubmatch(text(filepath.Join(folder, "fleet.toml")))[1])
		if g := m[2][:1] + m[3]; len(seatsOf(g)) == 0 && (g[0] == 'w' || atoi(m[3]) < inService) {
			for i, addr := range regexp.MustCompile(`[0-9.]+:\d+`).FindAllString(m[1], -1) {
				s := &seat{group: g, slot: i, addr: addr, disk: newDisk(ipOf(addr))}
				start(s)
				worldMu.Lock()
				seats = append(seats, s)
				worldMu.Unlock()
			}
		}
	}
}

func form(groups, nHosts int, flags ...string) {
	sh("link set lo up\naddr add "+routerIP+"/32 dev lo\n", "ip", "-batch", "-")
	must(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	for i := range nHosts {
		homeIPs = append(homeIPs, fmt.Sprint("10.77.0.", i+1))
		hostAt(homeIPs[i])
	}
	folder = filepath.Join(top, "fleet")
	dataIPs := strings.Join(homeIPs, ",")
	flags = append(flags, strings.Fields(os.Getenv("INIT"))...)
	if os.Getenv("SHARE") != "" {
		flags = append(flags, "--witnesses-share-hosts")
	} else if !slices.Contains(flags, "--witness-hosts") {
		flags = append(flags, "--witness-hosts", strings.Join(witnessIPs[:5], ","))
		homeIPs = append(homeIPs, witnessIPs[:5]...)
	}
	_, err := operate(append([]string{"init", "--groups", strconv.Itoa(groups), "--hosts", dataIPs}, flags...)...)
	must(err)
	secret = strings.Fields(text(filepath.Join(folder, "credentials", "passwords")))[0]
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM([]byte(text(filepath.Join(folder, "credentials", "ca.pem"))))
	tlsConfig = &tls.Config{RootCAs: pool, ServerName: regexp.MustCompile(`(?m)^name = "(.*)"`).FindStringSubmatch(text(filepath.Join(folder, "fleet.toml")))[1] + ".muster.internal"}
	web = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone()}}
	startNewSeats()
	_, err = operate("form")
	must(err)
}

func httpURL(scheme, addr, path string) string {
	ip, port, _ := strings.Cut(addr, ":")
	n, _ := strconv.Atoi(port)
	return fmt.Sprintf("%s://%s:%d%s", scheme, ip, n+2, path)
}

func probe(c *http.Client, addr string) bool {
	p := Probe{T0: now(), Addr: addr}
	r, err := c.Get(httpURL("http", addr, "/readyz"))
	if err != nil {
		return false
	}
	io.Copy(io.Discard, r.Body)
	r.Body.Close()
	if r.StatusCode != 200 {
		return false
	}
	h := r.Header
	p.T1, p.Slot, p.Boot = now(), h.Get("Muster-Group")+"/"+h.Get("Muster-Witness")+"/"+h.Get("Muster-Slot"), h.Get("Muster-Boot")
	fmt.Sscan(h.Get("Muster-Era")+" "+h.Get("Muster-Generation"), &p.Era, &p.Generation)
	add(&rec.Probes, p)
	return true
}
func ready(s *seat) bool { return probe(web, s.addr) }

var (
	probeGap    = 0.15
	orders      atomic.Int64 // it is odd during a replace or a recover
	copiesExist atomic.Bool
)

// watchReadiness is patient, so that a question waits at a frozen process until it wakes.
func watchReadiness(p *process) {
	c := &http.Client{Timeout: 60 * time.Second, Transport: &http.Transport{}}
	defer c.CloseIdleConnections()
	var refusal status
	for ordersThen := int64(0); !p.isOver(); sleep(probeGap) {
		if before := orders.Load(); probe(c, p.addr) {
			if refusal.State != "" && !p.isOver() {
				expect("113 189", orders.Load() > ordersThen, "%s was ready after it had said %v", p.addr, refusal)
			}
			refusal = status{}
		} else if st := statusOf(&seat{addr: p.addr}); st.State == "refused" && refusal.State == "" && !p.isOver() {
			refusal, ordersThen = st, before-before%2
			expect("113 189", copiesExist.Load(), "%s said %v, though no disk had been copied", p.addr, st)
		}
	}
}

type status struct{ State, Role, Reason string }

func statusOf(s *seat) (st status) {
	q, _ := http.NewRequest("GET", httpURL("https", s.addr, "/v1/status"), nil)
	q.SetBasicAuth("default", secret)
	if r, err := web.Do(q); err == nil {
		json.NewDecoder(r.Body).Decode(&st)
		r.Body.Close()
	}
	return st
}

// leaderFirst returns a group's seats in a random order, but for its leader.
func leaderFirst(g string) []*seat {
	ss := shuffled(seatsOf(g))
	found := make(chan int, 5)
	for i, s := range ss {
		go func() {
			if statusOf(s).Role == "leader" {
				found <- i
			}
		}()
	}
	select {
	case i := <-found:
		ss = slices.Clone(ss)
		ss[0], ss[i] = ss[i], ss[0]
	case <-time.After(500 * time.Millisecond):
	}
	return ss
}

func unready(ss []*seat) (l []*seat) {
	var mu sync.Mutex
	each(ss, func(s *seat) {
		if !ready(s) {
			mu.Lock()
			l = append(l, s)
			mu.Unlock()
		}
	})
	return l
}

func describe(ss []*seat) (t string) {
	for _, s := range ss {
		t += fmt.Sprintf("\n      %v: %v", s, statusOf(s))
	}
	return t
}

// settle requires that these all become ready, with no operator.
func settle(promises string, seconds float64, ss []*seat) bool {
	from := now()
	if await(seconds, func() bool { return len(unready(ss)) == 0 }) {
		note("settled in %.1f s", now()-from)
		return expect(promises, true, "")
	}
	return expect(promises, false, "not ready %.0f s after the faults:%s", seconds, describe(unready(ss)))
}
