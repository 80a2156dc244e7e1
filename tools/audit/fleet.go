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

	"github.com/pelletier/go-toml/v2"
)

// A fleet begins with two groups, each with clients of its own. A resize adds a third.
const groups, maxGroups, slots = 2, 3, 5

// hashTags has a hash tag for each group, until their hash slots, 3300 and 15495, are moved.
var hashTags = [groups]string{"{b}", "{a}"}

// A fleet is its groups, their clients, and the record of what those saw.
type fleet struct {
	plan
	*ledger
	*history
	security
	groups                 [maxGroups]*group
	witnesses              [pair]*group
	allHosts, witnessHosts []*host
	byAddr                 map[string]*host // by IP address and port
	names                  *directory
	// The hosted fleet has machines, and a host for each port on which one may run a voter.
	machines  []*machine
	endpoints []*host
	// relay is the follower through which a Go client last said that it goes.
	relay atomic.Pointer[host]
	// delivered has each delivery that a Go client's consumer was given.
	delivered sync.Map
	// turns is held by each fault, and exclusively by one that needs the other groups healthy.
	turns sync.RWMutex
	// witnessed is set once the witnesses have been started, and enrolled once every group needs their receipts.
	witnessed, enrolled atomic.Bool
	// subscribed is set once expiries would be reported. Until then no session has a TTL.
	subscribed atomic.Bool
	// lossy is set before saved writes are lost on purpose.
	lossy atomic.Bool
	// lossyFault is when a fleet suffered its fault beyond the limits, and was mended.
	lossyFault span
	// lossless is set by a fault beyond the limits that must lose no saved write, even if a group is recovered.
	lossless atomic.Bool
	losses   listedLosses
	// confirmations carry out the plans of recover and restore. seatings are the commands that can seat a refused process.
	confirmations, seatings activity
	// tagMoved is set once a fault has moved a hash tag to another group.
	tagMoved atomic.Bool
	// readOnly counts the faults during which the Go client must not write.
	readOnly atomic.Int32
	backups  []backup
	// abandoned ends when a group stays down, so that no client waits for it for ever.
	abandoned context.Context
	abandon   func()
}

var began = time.Now()

// now is the one clock of the record.
func now() time.Duration { return time.Since(began) }

func newFleet(p plan) *fleet {
	log.SetPrefix(p.Name + " ")
	f := &fleet{plan: p, ledger: newLedger(p.Name), history: &history{}, byAddr: map[string]*host{}}
	f.abandoned, f.abandon = context.WithCancel(context.Background())
	becomeRouter()
	f.names = newDirectory(p.Dir)
	for number := range 2 * maxGroups * slots {
		h := newHost(number)
		f.allHosts, f.byAddr[h.addr()] = append(f.allHosts, h), h
	}
	for number := range maxGroups {
		f.groups[number] = &group{fleet: f, number: number, rng: rand.New(rand.NewPCG(p.Seed, uint64(number)))}
	}
	if p.Hosted {
		f.foundMachines()
		return f
	}
	for number := range 2 * pair * slots {
		f.witnessHosts = append(f.witnessHosts, newHost(firstWitnessHost+number))
	}
	for i := range pair {
		f.witnesses[i] = &group{fleet: f, number: maxGroups + i, rng: rand.New(rand.NewPCG(p.Seed, uint64(maxGroups+i)))}
	}
	rollCall := map[bool]string{false: "auto", true: "manual"}[p.Manual]
	founder, witnessFlags := p.Muster, []string{"--witness-hosts", namesOf(f.witnessHosts[:pair*slots])}
	if f.upgrades() {
		founder, witnessFlags = p.Old, nil
	}
	run("", founder, append([]string{"init", "--dir", p.Dir, "--groups", fmt.Sprint(groups), "--roll-call", rollCall,
		"--hosts", namesOf(f.allHosts[:groups*slots]), "--client-tls", "off", "--client-password", "off"}, witnessFlags...)...)
	if p.Proxied || p.Spliced {
		f.shortenIDWindow()
	}
	must(os.Mkdir(filepath.Join(p.Dir, "disks"), 0o700))
	for _, g := range f.groups[:groups] {
		g.findHomes()
		for slot, h := range g.home {
			g.outdated[slot] = f.upgrades()
			g.launch(&process{slot: slot, host: h, disk: g.newDisk()}, 0)
		}
	}
	if !f.upgrades() {
		f.startWitnesses()
		f.enrolled.Store(true)
	}
	run("", founder, "form", "--dir", p.Dir)
	return f
}

// config is what the audit reads of fleet.toml.
type config struct {
	Name          string
	Groups        int
	Voters        [][]string
	WitnessVoters [][]string `toml:"witness_voters"`
}

func (f *fleet) config() (c config) {
	text, err := os.ReadFile(filepath.Join(f.Dir, "fleet.toml"))
	must(err)
	must(toml.Unmarshal(text, &c))
	return c
}

// addresses returns those in fleet.toml of each group in service.
func (f *fleet) addresses() [][]string {
	config := f.config()
	return config.Voters[:config.Groups]
}

func (g *group) findHomes() {
	rows, hosts := g.config().Voters, g.allHosts
	if g.isWitness() {
		rows, hosts = g.config().WitnessVoters, g.witnessHosts
	}
	for slot, addr := range rows[g.number%maxGroups] {
		name, port, _ := strings.Cut(addr, ":")
		at := slices.IndexFunc(hosts, func(h *host) bool { return h.name() == name })
		if g.home[slot], g.away[slot] = hosts[at], hosts[len(hosts)/2+at]; g.isWitness() {
			g.home[slot].port, g.away[slot].port = int(atoi(port)), int(atoi(port))
		}
	}
}

// audit runs the faults under load, restarts everything and reads it all back.
// Then it restores a backup from the midst of the faults, reads that, and checks the record.
func (f *fleet) audit() *ledger {
	if f.Proxied {
		return f.auditProxy()
	} else if f.Hosted {
		return f.auditMachines()
	}
	watchers, clients, operators := f.newCrew(), f.newCrew(), f.newCrew()
	f.eachGroup((*group).prepare)
	f.load(clients, watchers)
	for _, g := range f.groups[:groups] {
		if g.watch(watchers); !g.idle() {
			watchers.run(g.expectToHearOfLoss)
		}
	}
	watchers.run(func(ctx context.Context) {
		for !f.witnessed.Load() {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				return
			}
		}
		for _, w := range f.witnesses {
			w.watch(watchers)
		}
	})
	if !f.Sparse && !f.Beyond {
		f.harmWitnesses(operators)
	}
	if !f.Sparse {
		operators.repeat(2*time.Second, func() {
			if f.readOnly.Load() == 0 {
				watchers.run(f.awaitLossInSilence)
			}
		})
	}
	if f.Resizing {
		operators.run(func(ctx context.Context) { f.keepResizing(ctx, watchers) })
	} else if !f.Beyond && !f.Sparse {
		operators.repeat(15*time.Second, func() { f.takeBackup() })
	}
	checkSavedSince := func() {}
	if f.Beyond {
		checkSavedSince = f.writeAcrossRecovers(clients)
	}
	from := now()
	if f.upgrades() {
		f.upgrade()
	}
	f.eachGroup((*group).runFaults)
	operators.stop()
	clients.stop()
	seconds := (now() - from).Seconds()
	f.eachGroup(func(g *group) { g.inflict(lastRestart) })
	f.readBack()
	checkSavedSince()
	f.endOfRecord = now()
	if !f.Beyond {
		f.restoreBackup(func(g *group) { g.restart(g.few(g.victims())) }, func(g *group) { g.settle(g.Manual) })
	}
	watchers.stop()
	for _, g := range slices.Concat(f.groups[:], f.witnesses[:]) {
		g.kill(g.running...)
	}

	if f.Beyond {
		for group := range groups {
			if f.losses.mayCover(group, logEntry{index: 1}) {
				f.unsubscribed |= only(group)
			}
		}
		f.checkAroundLoss(f.ledger, f.lossyFault)
	}
	f.history.check(f.ledger)
	f.Counts["operations a second, faults included"] = int(float64(f.Counts["operations"]) / seconds)
	return f.ledger
}

// A crew is some goroutines that are stopped together.
type crew struct {
	ctx    context.Context
	cancel func()
	all    sync.WaitGroup
}

func (f *fleet) newCrew() *crew {
	ctx, cancel := context.WithCancel(f.abandoned)
	return &crew{ctx: ctx, cancel: cancel}
}

func (c *crew) run(do func(context.Context)) { c.all.Go(func() { do(c.ctx) }) }

// repeat calls do again and again, after a pause each time.
func (c *crew) repeat(pause time.Duration, do func()) {
	c.all.Go(func() {
		for {
			select {
			case <-time.After(pause):
				do()
			case <-c.ctx.Done():
				return
			}
		}
	})
}

func (c *crew) stop() { c.cancel(); c.all.Wait() }

func (f *fleet) eachGroup(do func(*group)) {
	var all sync.WaitGroup
	for _, g := range f.groups[:groups] {
		all.Go(func() { do(g) })
	}
	all.Wait()
}

// runFaults deals faults from a shuffled deck. The groups take it from opposite ends, so that
// a short run covers it.
func (g *group) runFaults() {
	if g.Beyond {
		if g.number == 0 {
			g.lossy.Store(true)
			time.Sleep(2 * time.Second)
			g.lossyFault.from = now()
			g.inflict(matching(beyondLimits, g.Only)[0])
			g.lossyFault.to = now()
			time.Sleep(2 * time.Second)
		}
		return
	}
	deck := withinLimits
	if g.Manual {
		deck = slices.Concat(deck, withinManualLimits)
	} else if g.Spliced && g.number == 0 {
		deck = splicedFaults
	} else if !g.Proxied && !g.Sparse {
		deck = slices.Concat(deck, exclusive)
	}
	deck = matching(deck, g.Only)
	rand.New(rand.NewPCG(g.Seed, groups)).Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	if g.number == 1 {
		slices.Reverse(deck)
	}
	for i, end := 0, now()+g.Duration; len(deck) > 0 && now() < end; i++ {
		if g.wait(time.Second, 4*time.Second); !g.inflict(deck[i%len(deck)]) {
			return
		}
	}
	for _, f := range g.stillDue(deck) {
		if g.number == 0 && !g.Proxied && !g.inflict(f) {
			return
		}
	}
	if g.Resizing || g.Sparse {
		return
	}
	for _, f := range matching(closing, g.Only) {
		if g.wait(time.Second, 4*time.Second); !g.inflict(f) {
			return
		}
	}
}

// operator runs one of the operator's commands on a group. It may fail: settle will try again.
func (g *group) operator(args ...string) (words []string) {
	words, _ = g.command(patience, slices.Concat(args, g.flags(), []string{"--timeout", "15s"})...)
	return words
}

// command runs muster, and kills it if it takes longer than limit. Its output goes to the group's log.
func (g *group) command(limit time.Duration, args ...string) (words []string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, g.Muster, args...)
	cmd.Env = append(os.Environ(), "MUSTER_DIR="+g.Dir)
	if limit >= patience { // it should have ended, so have it say where it is
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }, 5*time.Second
	}
	began := now()
	if slices.Contains(args, "--confirm") {
		defer g.confirmations.begin()()
	}
	if slices.Contains(args, "--confirm") || slices.Contains([]string{"replace", "host", "rebalance", "resize"}, args[0]) {
		defer g.seatings.begin()()
	}
	out, err := cmd.CombinedOutput()
	g.note("%s, after %v: %v\n%s", strings.Join(args, " "), now()-began, err, out)
	g.losses.read(string(out))
	return strings.Fields(string(out)), err
}

// confirmedSince reports whether an operator has carried out a plan of recover or restore since some time.
func (f *fleet) confirmedSince(at time.Duration) bool { return f.confirmations.since(at) }

// An activity is the operator's commands of some kind.
type activity struct{ running, endedAt atomic.Int64 }

func (a *activity) begin() (end func()) {
	a.running.Add(1)
	return func() {
		a.endedAt.Store(int64(now()))
		a.running.Add(-1)
	}
}

func (a *activity) since(at time.Duration) bool {
	return a.running.Load() > 0 || a.endedAt.Load() > int64(at)
}

// deadIn returns the flag that a command's output ends with, if it asks for some groups or voters to be named as dead.
func deadIn(words []string) []string {
	if n := len(words); n > 2 && words[n-2] == "--dead" {
		return words[n-2:]
	}
	return nil
}

// planIn returns the name of the plan that a command's output ends with, or "".
func planIn(words []string) string {
	if n := len(words); n > 2 && words[n-2] == "--confirm" {
		return words[n-1]
	}
	return ""
}
