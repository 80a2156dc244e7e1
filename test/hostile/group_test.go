//go:build full

package hostile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/users"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

const storeMiB = 128

// A group is five real voters to attack. It is replaced when an attack has filled
// its store, which would leave the next with nothing but OOM.
type group struct {
	*rig.Fleet
	t      testing.TB
	voters []*rig.Process
	// logins has the name and password of each user that a crowd may use.
	logins [][]string
	// attackTime is the least for which expectHarmless lets an attack go on.
	attackTime time.Duration
	// unjudged counts the attacks that met an election and a stalled machine at every try.
	unjudged int
	stalls   *rigtest.Stalls
	// promoted is a time from just before the preferred voter was seen to lead.
	promoted time.Time
}

func newGroup(t testing.TB) *group {
	if testing.Short() {
		t.Skip("the race detector, which runs the short tests, multiplies a voter's memory")
	}
	g := &group{t: t, stalls: rigtest.WatchStalls(t)}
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
	g.logins = nil
	for i := range maxUsers {
		name, password := fmt.Sprint("attacker", i), rand.Text()
		g.logins = append(g.logins, []string{name, password})
		err := g.Config.ChangeUsers(g.t.Context(), "user add", func(list *users.List) error {
			list.Add(users.User{Name: name, Role: "write", Hashes: []users.Hash{users.HashOf(password)}})
			return nil
		})
		if err != nil {
			g.t.Fatal(err)
		}
	}
	g.voters = g.Boot()[0]
	g.promoted = time.Now()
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
		most = max(most, int(p.MemoryKiB("VmHWM")>>10))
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
func (g *group) suffer(prepare func(*client) *attack, least time.Duration, count int) (o outcome) {
	inspector := g.dial()
	used := number(inspector.must("INFO", "memory"), "used_memory:")
	inspector.Close()
	if used > storeMiB<<20/2 {
		g.boot()
	}
	// An earlier stall can cause an election at once, or a handover seconds later, and this attack would be blamed.
	for try := 0; try < 3 && g.stalls.Since(g.promoted) > 0; try++ {
		g.boot()
	}
	// Counting begins before the leader is found, so that no election can depose it uncounted.
	elections, stall := g.elections(), g.watchMachine()
	bystander := g.dial()
	defer bystander.Close()
	defer func() {
		if err := asSetback(recover()); err != nil {
			o.err = errors.Join(o.err, err)
			time.Sleep(time.Second) // for the election, if that was the cause
			g.Leader(g.voters...)   // which must wait for the end of a stall
		}
		o.stall, o.elections, o.peakMiB = stall(), g.elections()-elections, g.peakMiB()
	}()

	// A touch is a write that even a full store takes.
	fence := bystander.replace("bystander", "")
	o.attack = prepare(bystander)
	w := writes{Addr: bystander.RemoteAddr().String(), Fence: fence, Count: count, Least: least, Patience: g.Patience}
	write := func() time.Duration { return w.make(bystander) }
	if o.attack.crowd.conns > 0 {
		write = w.inAnotherProcess(g.t)
	}
	stop := o.attack.launch(g, w.Addr)
	defer func() { o.err = stop() }()
	o.gap = write()
	return o
}
