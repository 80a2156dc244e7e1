package hostile

import (
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/rig"
	"example.com/muster/internal/rig/rigtest"
	"example.com/muster/internal/session"
)

const storeMiB = 128

// A group is five real voters to attack. It is replaced when an attack has filled
// its store, which would leave the next with nothing but OOM.
type group struct {
	*rig.Fleet
	t      testing.TB
	voters []*rig.Process
	// unjudged counts the attacks that met an election and a stalled machine at every try.
	unjudged int
}

func newGroup(t testing.TB) *group {
	if testing.Short() {
		t.Skip("the race detector, which runs the short tests, multiplies a voter's memory")
	}
	g := &group{t: t}
	t.Cleanup(func() {
		if g.unjudged > 0 && !t.Failed() {
			rigtest.Skip(t, fmt.Errorf("the machine is too busy to tell whether %d attacks cause elections", g.unjudged))
		}
	})
	g.boot()
	return g
}

func (g *group) boot() {
	if g.Fleet != nil {
		rig.Kill(g.voters...)
		os.RemoveAll(g.Config.Dir)
	}
	g.Fleet = rigtest.New(g.t, rig.Options{Settings: fleet.Settings{MaxStoreMiB: storeMiB}})
	g.voters = g.Boot()[0]
	g.PromotePreferred(g.voters) // or leadership would pass to it during an attack
	// Long keys make every listing with a pattern costly.
	g.withClient(func(c *client) error {
		c.setAll(100, func(i int) string { return numbered(i, session.MaxKey) }, "")
		return nil
	})
}

// withClient is WithLeader for a step that is given a connection, and is no attack.
func (g *group) withClient(step func(*client) error) {
	g.t.Helper()
	g.WithLeader(g.voters, func(leader *rig.Process) (err error) {
		defer func() { err = errors.Join(err, asSetback(recover())) }()
		c := dial(leader.Addr(), g.Patience)
		defer c.Close()
		return step(c)
	})
}

func (g *group) dial() *client { return dial(g.Leader(g.voters...).Addr(), g.Patience) }

func (g *group) elections() (n int) {
	for _, p := range g.voters {
		n += strings.Count(p.Log(), "elected leader")
	}
	return n
}

func number(text, after string) int {
	n, _ := strconv.Atoi(regexp.MustCompile(`(?m)^` + after + `\s*(\d+)`).FindStringSubmatch(text)[1])
	return n
}

// peakMiB returns the most memory that any voter has ever had resident.
func (g *group) peakMiB() (most int) {
	for _, p := range g.voters {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid()))
		if err != nil {
			g.t.Fatalf("%v has gone: %v", p, err)
		}
		most = max(most, number(string(status), "VmHWM:")>>10)
	}
	return most
}

// An outcome is what one attack did.
type outcome struct {
	attack    *attack
	gap       time.Duration // the longest between two of the bystander's writes
	stall     time.Duration // of the machine, by watchMachine
	elections int
	peakMiB   int
	err       error
}

// suffer runs an attack until it has lasted for some time, and the bystander has made some writes.
func (g *group) suffer(prepare func(*client) *attack, least time.Duration, writes int) (o outcome) {
	bystander := g.dial()
	if number(bystander.must("INFO", "memory"), "used_memory:") > storeMiB<<20/2 {
		bystander.Close()
		g.boot()
		bystander = g.dial()
	}
	defer bystander.Close()
	elections, stall := g.elections(), g.watchMachine()
	defer func() {
		if err := asSetback(recover()); err != nil {
			o.err = errors.Join(o.err, err)
			time.Sleep(time.Second) // for the election, if that was the cause
		}
		o.stall, o.elections, o.peakMiB = stall(), g.elections()-elections, g.peakMiB()
	}()

	// A touch is a write that even a full store takes.
	fence := bystander.replace("bystander", "")
	o.attack = prepare(bystander)
	stop := o.attack.launch(bystander.RemoteAddr().String(), g.Patience)
	defer func() { o.err = stop() }()
	for began, last := time.Now(), time.Now(); writes > 0 || time.Since(began) < least; writes-- {
		bystander.must("SESSION.TOUCH", "bystander", fence, "-1")
		o.gap, last = max(o.gap, time.Since(last)), time.Now()
		time.Sleep(time.Millisecond)
	}
	return o
}

// launch starts the attack. It connects again if its connection is closed, as by QUIT.
// Stopping it returns an error if a reply was malformed, or was a refusal that it had not agreed to.
func (a *attack) launch(addr string, patience time.Duration) (stop func() error) {
	var (
		running sync.WaitGroup
		stopped atomic.Bool
		wrong   error
	)
	connect := func() *client {
		c := dial(addr, patience)
		c.Conn.(*net.TCPConn).SetLinger(0)
		if a.unordered {
			c.must("CLIENT", "UNORDERED")
		}
		return c
	}
	var current atomic.Pointer[client]
	current.Store(connect())
	running.Go(func() {
		defer func() { recover() }() // from a setback, which the bystander will meet too
		for ; !stopped.Load(); current.Store(connect()) {
			c := current.Load()
			if a.deaf {
				c.flood(a.commands)
			} else {
				running.Go(func() { c.flood(a.commands) })
				wrong = errors.Join(wrong, a.listen(c))
			}
			c.Close()
		}
		current.Load().Close()
	})
	return func() error {
		stopped.Store(true)
		current.Load().Close()
		running.Wait()
		return wrong
	}
}

// listen reads replies until the connection ends, or one is wrong.
func (a *attack) listen(c *client) (err error) {
	var atoms []string
	for err == nil {
		atoms, err = c.read(atoms[:0])
		if !a.unordered && isError(atoms, "TRYAGAIN") {
			return fmt.Errorf("an ordered connection got %s", atoms[0])
		}
	}
	if errors.Is(err, errMalformed) {
		return err
	}
	return nil
}
