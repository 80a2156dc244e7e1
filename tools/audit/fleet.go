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
	"time"

	"github.com/pelletier/go-toml/v2"
)

const groups, slots = 2, 5

// hashTags has a hash tag for each group: their hash slots are 3300 and 15495.
var hashTags = [groups]string{"{b}", "{a}"}

// A fleet is two groups, their clients, and the record of what those saw.
type fleet struct {
	plan
	*ledger
	*history
	groups [groups]*group
	byAddr map[string]*host // by IP address and port
	names  *directory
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
	var hosts []*host
	var homes []string
	for number := range 2 * groups * slots {
		h := newHost(number)
		hosts, homes, f.byAddr[h.addr()] = append(hosts, h), append(homes, h.name()), h
	}
	rollCall := map[bool]string{false: "auto", true: "manual"}[p.Manual]
	run("", p.Muster, "init", "--dir", p.Dir, "--groups", fmt.Sprint(groups), "--roll-call", rollCall,
		"--hosts", strings.Join(homes[:groups*slots], ","), "--client-tls", "off", "--client-password", "off")

	var config struct{ Voters [groups][slots]string }
	text, err := os.ReadFile(filepath.Join(p.Dir, "fleet.toml"))
	must(err)
	must(toml.Unmarshal(text, &config))
	must(os.Mkdir(filepath.Join(p.Dir, "disks"), 0o700))
	for number := range groups {
		g := &group{fleet: f, number: number, dice: rand.New(rand.NewPCG(p.Seed, uint64(number)))}
		for slot, addr := range config.Voters[number] {
			g.home[slot] = hosts[slices.Index(homes, strings.TrimSuffix(addr, ":7000"))]
			g.away[slot] = hosts[groups*slots+g.home[slot].number]
			g.launch(&process{slot: slot, host: g.home[slot], disk: g.newDisk()}, 0)
		}
		f.groups[number] = g
	}
	run("", p.Muster, "form", "--dir", p.Dir)
	return f
}

// audit runs the faults under load, restarts everything, reads it all back, and checks the record.
func (f *fleet) audit() *ledger {
	var watchers, clients sync.WaitGroup
	watching, stopWatching := context.WithCancel(f.abandoned)
	loading, stopLoading := context.WithCancel(f.abandoned)
	f.eachGroup((*group).prepare)
	for _, g := range f.groups {
		g.watch(watching, &watchers)
		g.load(loading, &clients)
	}
	from := now()
	f.eachGroup((*group).torment)
	stopLoading()
	clients.Wait()
	seconds := (now() - from).Seconds()
	f.eachGroup(func(g *group) {
		if g.inflict(lastRestart) {
			g.readBack()
		}
	})
	stopWatching()
	watchers.Wait()
	f.eachGroup(func(g *group) { g.kill(g.running...) })

	f.history.check(f.ledger)
	f.Counts["operations a second, faults included"] = int(float64(f.Counts["operations"]) / seconds)
	return f.ledger
}

func (f *fleet) eachGroup(do func(*group)) {
	var all sync.WaitGroup
	for _, g := range f.groups {
		all.Go(func() { do(g) })
	}
	all.Wait()
}

// torment deals faults from a shuffled deck. The groups take it from opposite ends, so that
// a short run covers it.
func (g *group) torment() {
	if g.Beyond {
		if time.Sleep(2 * time.Second); g.number == 0 && g.inflict(matching(beyondLimits, g.Only)[0]) {
			time.Sleep(2 * time.Second)
		}
		return
	}
	deck := withinLimits
	if g.Manual {
		deck = slices.Concat(deck, withinManualLimits)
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
	for _, f := range matching(closing, g.Only) {
		if g.wait(time.Second, 4*time.Second); !g.inflict(f) {
			return
		}
	}
}

// operator runs one of the operator's commands on a group. It may fail: settle will try again.
func (g *group) operator(args ...string) (words []string) {
	cmd := exec.Command(g.Muster, append(args, "--dir", g.Dir, "--group", fmt.Sprint(g.number), "--timeout", "15s")...)
	out, err := cmd.CombinedOutput()
	g.note("%s: %v\n%s", strings.Join(args, " "), err, out)
	return strings.Fields(string(out))
}
