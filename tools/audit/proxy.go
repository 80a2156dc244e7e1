package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The proxied fleet has no clients but plain Redis programs, which all go through one `muster proxy`.
// This file harms that proxy. programs.go has the programs, and check_proxy.go judges their record.

const (
	// shortWindow is the shortest that a fleet may have.
	shortWindow   = 30 * time.Second
	proxyPassword = "the proxy's own"
	// proxiedFaults are those that the voters meet, unless -only chooses others.
	proxiedFaults = "^(kill (one|three|at)|pause|cut|deafen|clone (two|a paused|a cut-off)|a storm)"
)

// A proxy is the one address that the programs know, and whatever process is there.
type proxy struct {
	*fleet
	host    *host
	cmd     *exec.Cmd
	cellsMu sync.Mutex
	cells   []*cell
}

// shortenIDWindow changes the fleet's files before any voter has started.
func (f *fleet) shortenIDWindow() {
	path := filepath.Join(f.Dir, "fleet.toml")
	text, err := os.ReadFile(path)
	must(err)
	line := fmt.Appendf(nil, "id_window_seconds = %.0f", shortWindow.Seconds())
	must(os.WriteFile(path, regexp.MustCompile(`(?m)^#? ?id_window_seconds = \d+`).ReplaceAll(text, line), 0o600))
	_, _ = f.groups[groups].command(patience, "apply") // it reaches nobody; auditProxy checks the result
}

func (f *fleet) auditProxy() *ledger {
	l := f.groups[0].newLink()
	if seconds := l.call("CLIENT", "IDWINDOW").number(); seconds != int64(shortWindow.Seconds()) {
		log.Panicf("the window of IDs is %d s", seconds)
	}
	l.close()
	p := &proxy{fleet: f, host: newHost(len(f.allHosts))}
	must(os.WriteFile(p.passwordFile(), []byte(proxyPassword), 0o600))
	p.start(time.Minute)
	p.createResidents()

	watchers, programs, operators := f.newCrew(), f.newCrew(), f.newCrew()
	p.runPrograms(programs)
	f.subscribed.Store(true)
	operators.run(func(ctx context.Context) { f.keepResizing(ctx, watchers) })
	operators.run(p.runFaults)
	f.eachGroup((*group).runFaults)
	operators.stop()
	watchers.stop()
	programs.stop()

	if f.abandoned.Err() == nil {
		p.restart(syscall.SIGTERM, time.Minute)
		p.readCellsBack()
		p.hangUpDuringFailover()
		p.shutDownUnderLoad()
		if p.Duration >= time.Minute {
			p.freezeWithARepeatOnItsWay()
		}
		p.loseWrites()
		p.checkCells()
	}
	return f.ledger
}

func (p *proxy) addr() string         { return p.host.ip() + ":6379" }
func (p *proxy) passwordFile() string { return filepath.Join(p.Dir, "proxy-password") }

// start runs a proxy that gives the fleet so long for a command, and waits until it listens.
func (p *proxy) start(timeout time.Duration) {
	out, err := os.OpenFile(filepath.Join(p.Dir, "proxy.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(err)
	defer out.Close()
	for end := now() + patience; now() < end; time.Sleep(200 * time.Millisecond) { // it exits if no voter answers
		fmt.Fprintf(out, "AUDIT %.3fs start, with a timeout of %v\n", now().Seconds(), timeout)
		p.cmd = exec.Command(p.Muster, "proxy", "--dir", p.Dir, "--listen", p.addr(), "--timeout", timeout.String(),
			"--password-file", p.passwordFile(), "--db", "0=cell:", "--db", "1=resident:", "--db", "2=fresh:")
		p.cmd.Stderr, p.cmd.SysProcAttr = out, &syscall.SysProcAttr{Setpgid: true}
		p.host.inside(func() { must(p.cmd.Start()) })
		for range 200 {
			if c := p.dial(0); c != nil {
				c.Close()
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
		p.end(syscall.SIGKILL)
	}
	log.Panic("the proxy does not start")
}

// end reports whether the proxy's exit was clean.
func (p *proxy) end(s syscall.Signal) bool {
	_ = p.cmd.Process.Signal(s)
	err := p.cmd.Wait()
	p.judge(proxyStays, p.cmd.ProcessState.ExitCode() <= 1, "the proxy ended at %v: %v", now(), err)
	return err == nil
}

func (p *proxy) restart(s syscall.Signal, timeout time.Duration) {
	p.end(s)
	p.start(timeout)
}

func (p *proxy) freeze(d time.Duration) {
	_ = p.cmd.Process.Signal(syscall.SIGSTOP)
	time.Sleep(d)
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
}

func (p *proxy) leaders() []*host {
	return slices.DeleteFunc(slices.Clone(p.allHosts), func(h *host) bool { return h.status().Role != "leader" })
}

// deafen loses the voters' replies to the proxy, which goes on sending.
func (p *proxy) deafen(to []*host) (heal func()) {
	if len(to) == 0 {
		return func() {}
	}
	return block("dropped", to, []*host{p.host})
}

// A short timeout makes commands fail in every way, and a long one leaves the window of IDs as their only limit.
func anyTimeout() time.Duration {
	return []time.Duration{200 * time.Millisecond, time.Second, 10 * time.Second}[rand.N(3)]
}

type proxyFault struct {
	name string
	run  func(*proxy)
}

var proxyFaults = []proxyFault{
	{"kill the proxy", func(p *proxy) { p.restart(syscall.SIGKILL, anyTimeout()) }},
	{"shut the proxy down", func(p *proxy) { p.restart(syscall.SIGTERM, anyTimeout()) }},
	{"freeze the proxy", func(p *proxy) { p.freeze(rand.N(2 * time.Second)) }},
	{"lose the leaders' replies to the proxy", func(p *proxy) {
		defer p.deafen(p.leaders())()
		time.Sleep(time.Second + rand.N(2*time.Second))
	}},
	{"lose all replies to the proxy", func(p *proxy) {
		defer p.deafen(p.allHosts)()
		time.Sleep(rand.N(2 * time.Second))
	}},
}

// longFreeze stops the proxy while it has writes that were applied and not answered. It wakes to broken
// connections, after their IDs have been forgotten, and before its own timeout.
var longFreeze = proxyFault{"freeze the proxy for longer than the window of IDs", func(p *proxy) {
	p.restart(syscall.SIGKILL, 2*time.Minute)
	time.Sleep(2 * time.Second)
	heal := p.deafen(p.allHosts)
	time.Sleep(rand.N(100 * time.Millisecond))
	reset := block("rejected", p.allHosts, []*host{p.host})
	time.AfterFunc(longestMemory-5*time.Second, func() { heal(); reset() })
	p.freeze(longestMemory)
}}

// runFaults deals the proxy's faults. A run that is long enough has a long freeze in every two minutes.
func (p *proxy) runFaults(ctx context.Context) {
	const freezeEvery = 2 * time.Minute
	end, nextFreeze := now()+p.Duration, now()+shortWindow
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(time.Second + rand.N(5*time.Second))
		f := proxyFaults[i%len(proxyFaults)]
		if now() > nextFreeze && now()+shortWindow < end {
			f, nextFreeze = longFreeze, now()+freezeEvery
		}
		p.count(f.name)
		f.run(p)
	}
}

func (p *proxy) count(fault string) {
	log.Print(fault)
	p.add(p.Faults, fault, 1)
	p.add(p.Counts, "faults", 1)
}

// The rest are tried one at a time on a calm fleet, where they have just one right outcome.

// increments returns one INCR for each of so many keys.
func increments(prefix string, keys int) (commands [][]string) {
	for i := range keys {
		commands = append(commands, []string{"INCR", fmt.Sprint(prefix, i)})
	}
	return commands
}

// hangUpDuringFailover sends writes while leaders are frozen, and reads no reply.
func (p *proxy) hangUpDuringFailover() {
	const keys, times = 20, 25
	p.count("hang up while the leaders are frozen")
	var thaws []func()
	for _, g := range p.groups[:groups] {
		thaws = append(thaws, frozen(g, leaderFirst(g.shuffled())[:1]))
	}
	commands, c := increments("hung up ", keys), p.mustDial(0)
	c.send(slices.Repeat(commands, times)...)
	c.Close()
	c = p.mustDial(0)
	defer c.Close()
	for _, words := range commands {
		var got string
		p.groups[0].await(func() bool { got = c.call("GET", words[1]).text(); return atoi(got) >= times })
		p.judge(proxyFinishes, got == fmt.Sprint(times), "%d increments of %q left %q", times, words[1], got)
	}
	for _, thaw := range thaws {
		thaw()
	}
	p.eachGroup(func(g *group) { g.settle(false) })
}

// shutDownUnderLoad requires that exactly the writes which were answered have been applied.
func (p *proxy) shutDownUnderLoad() {
	p.count("shut the proxy down, and count")
	commands, programs := increments("shutdown ", 32), p.newCrew()
	answers := make([]int64, len(commands))
	for i, words := range commands {
		c := p.mustDial(0)
		programs.run(func(context.Context) {
			defer c.Close()
			for open := true; open; {
				for _, r := range c.exchange(slices.Repeat([][]string{words}, 1+i)...) {
					answers[i], open = max(answers[i], r.number()), r.value != lost
				}
			}
		})
	}
	time.Sleep(time.Second)
	p.judge(proxyShutsDown, p.end(syscall.SIGTERM), "the proxy's exit at %v was not clean", now())
	programs.stop()
	p.start(time.Minute)
	c := p.mustDial(0)
	defer c.Close()
	for i, words := range commands {
		got := c.call("GET", words[1]).text()
		p.judge(proxyShutsDown, got == fmt.Sprint(answers[i]), "%q is %q after %d answers", words[1], got, answers[i])
	}
}

// freezeWithARepeatOnItsWay has writes applied, loses their replies, and then loses only large packets, such as
// their repeats. The frozen proxy cannot take those back, and its kernel goes on trying.
func (p *proxy) freezeWithARepeatOnItsWay() {
	const table = `table ip large {
		chain forward { type filter hook forward priority 0; ip saddr %s meta length > 900 drop; }
	}`
	p.count("freeze the proxy while its repeats are held up")
	p.restart(syscall.SIGTERM, 2*time.Minute)
	var pushes [][]string
	for i := range 16 {
		pushes = append(pushes, []string{"RPUSH", fmt.Sprint("repeated ", i), strings.Repeat("x", 1000)})
	}
	c := p.mustDial(0)
	defer c.Close()
	c.exchange(pushes...) // which connects to every leader
	heal := p.deafen(p.allHosts)
	c.send(pushes...)
	direct := p.groups[0].newLink()
	defer direct.close()
	for _, words := range pushes {
		p.groups[0].await(func() bool { return direct.call("LLEN", "cell:"+words[1]).number() == 2 })
	}
	run(fmt.Sprintf(table, p.host.ip()), "nft", "-f", "-")
	reset := block("rejected", p.allHosts, []*host{p.host})
	time.Sleep(time.Second)
	heal()
	reset()
	time.Sleep(2 * time.Second)
	_ = p.cmd.Process.Signal(syscall.SIGSTOP)
	p.add(p.Counts, "connections with repeats that were held up", p.undelivered())
	others := p.newCrew() // an idle group may remember IDs for longer
	for _, g := range p.groups[:groups] {
		l := g.newLink()
		others.repeat(time.Millisecond, func() { l.call("SET", fmt.Sprint(rand.N(100)), "busy") })
	}
	time.Sleep(longestMemory)
	run("", "nft", "delete", "table", "ip", "large")
	p.groups[0].await(func() bool { return p.undelivered() == 0 })
	time.Sleep(time.Second) // for the voters to read whatever has come
	others.stop()
	_ = p.cmd.Process.Signal(syscall.SIGCONT)

	c = p.mustDial(0)
	defer c.Close()
	for _, words := range pushes {
		n := c.call("LLEN", words[1]).number()
		p.judge(proxyOnce, n == 2, "two pushes to %q left %d elements", words[1], n)
	}
}

// undelivered counts the connections on which the proxy's kernel still has a kilobyte or more to send.
func (p *proxy) undelivered() (n int) {
	var table []byte
	var err error
	p.host.inside(func() { table, err = os.ReadFile("/proc/thread-self/net/tcp") })
	must(err)
	for line := range strings.Lines(string(table)) {
		var queued int
		_, _ = fmt.Sscanf(strings.Fields(line)[4], "%x:", &queued) // which fails for the heading
		n += int(oneIf(queued >= 1000))
	}
	return n
}

// loseWrites rolls a group back under readers. None may see the older state, and an idle one must be closed too.
func (p *proxy) loseWrites() {
	const readersOfEach = 30
	commands, programs, idle := increments("loss ", 32), p.newCrew(), p.mustDial(0)
	highest := make([]atomic.Int64, len(commands))
	writer := p.mustDial(0)
	programs.run(func(context.Context) {
		for open := true; open; {
			for i, r := range writer.exchange(commands...) {
				highest[i].Store(max(highest[i].Load(), r.number()))
				open = r.value != lost
			}
		}
	})
	var readers sync.WaitGroup
	for i := range readersOfEach * len(commands) {
		c, key := p.mustDial(0), i%len(commands)
		readers.Go(func() {
			for r := (reply{}); r.value != lost && programs.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				floor := highest[key].Load()
				r = c.call("GET", commands[key][1])
				if r.word() == "" {
					p.judge(proxyTells, atoi(r.text()) >= floor, "a reader saw %v after %d", r.value, floor)
				}
			}
		})
	}
	time.Sleep(time.Second)
	p.judge(proxyTells, idle.call("PING").text() == "PONG", "a connection was closed before any loss")
	p.lossy.Store(true)
	p.groups[0].inflict(beyondLimits[0])
	closed := p.groups[0].await(func() bool { return idle.call("PING").value == lost })
	p.judge(proxyTells, closed, "an idle connection is still open after a rollback")
	writer.Close()
	programs.stop()
	readers.Wait()
}
