package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A slot's home and away hosts share one name, as its pods would.
func (h *host) name() string {
	if h.number >= firstWitnessHost {
		return fmt.Sprintf("witness%d.audit", (h.number-firstWitnessHost)%(pair*slots))
	}
	return fmt.Sprintf("voter%d.audit", h.number%(maxGroups*slots))
}

func namesOf(hosts []*host) string {
	var names []string
	for _, h := range hosts {
		names = append(names, h.name())
	}
	return strings.Join(names, ",")
}

// A directory says where names lead: to the newest running process that has been published
// under each. The voters and the operator read it as /etc/hosts. They cache that for five
// seconds, so what they know is often out of date.
type directory struct {
	mu        sync.Mutex
	file      *os.File
	published []*process // oldest first
}

func newDirectory(dir string) *directory {
	must(os.MkdirAll(dir, 0o700))
	file, err := os.Create(filepath.Join(dir, "names"))
	must(err)
	must(syscall.Mount(file.Name(), "/etc/hosts", "", syscall.MS_BIND, ""))
	return &directory{file: file}
}

// A lag is how long after a process's start its name leads to it.
type lag = time.Duration

const never lag = 24 * time.Hour

// anyLag does not use a group's rng, so that a seed deals the same faults whatever it draws.
func anyLag() lag { return max(0, rand.N(4*time.Second)-2*time.Second) }

// publish makes a name lead to a process, from a while after its start until it ends.
func (d *directory) publish(p *process, after lag) {
	select {
	case <-time.After(after):
		d.change(func() { d.published = append(d.published, p) })
		<-p.exited
		d.change(func() { d.published = without(d.published, []*process{p}) })
	case <-p.exited:
	}
}

// change rewrites the file in one write of a fixed size, so that no reader finds it cut short.
func (d *directory) change(do func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
	var text string
	for _, p := range d.published {
		if d.newest(p.host.name()) == p.host {
			text += p.host.ip() + " " + p.host.name() + "\n"
		}
	}
	_, err := fmt.Fprintf(io.NewOffsetWriter(d.file, 0), "%-1023s\n", text)
	must(err)
}

func (d *directory) newest(name string) *host {
	for _, p := range slices.Backward(d.published) {
		if p.host.name() == name {
			return p.host
		}
	}
	return nil
}

// resolve returns the host that a client reaches at an address, or nil.
func (f *fleet) resolve(addr string) *host {
	if h := f.byAddr[addr]; h != nil {
		return h
	}
	f.names.mu.Lock()
	defer f.names.mu.Unlock()
	return f.names.newest(strings.TrimSuffix(addr, ":7000"))
}

// servesNewClients reports whether a client that starts from any name that resolves, and goes
// only where it is sent, gets an answer.
func (g *group) servesNewClients() bool {
	redirects := slots
	if g.Resizing {
		redirects *= 2 // the key may be in another group
	}
	return !slices.ContainsFunc(g.home[:], func(home *host) bool {
		to := g.resolve(home.name())
		return to != nil && !g.servesFrom(to, redirects)
	})
}

func (g *group) servesFrom(h *host, redirects int) bool {
	l := &link{group: g, to: h, pinned: true}
	a := l.exchange([]string{"GET", hashTags[g.number%groups] + "new client"})[0]
	l.close()
	if next := g.resolve(a.movedTo()); next != nil && redirects > 0 {
		return g.servesFrom(next, redirects-1)
	}
	return a.word() == ""
}

// These faults are about names and addresses.

// relocate kills voters and starts them on the same disks at new IP addresses.
func relocate(least, most int) func(*group, []*process) {
	return func(g *group, v []*process) {
		dead := v[:least+g.rng.IntN(most-least+1)]
		g.kill(dead...)
		g.reviveAway(dead...)
	}
}

// relocateWithNotice kills two and stops the rest in good order. Each is alone on
// its host, so nothing there can confirm a death, and a third would latch the group.
func relocateWithNotice(g *group, v []*process) {
	dead := v[:3+g.rng.IntN(3)]
	g.kill(dead[:2]...)
	g.end(syscall.SIGTERM, dead[2:]...)
	g.reviveAway(dead...)
}

func (g *group) reviveAway(dead ...*process) {
	for _, p := range dead {
		g.start(p.slot, g.away[p.slot], p.disk)
	}
}

// moveFromSilentHosts is a power cut after which the old hosts return last.
func moveFromSilentHosts(g *group, v []*process) {
	defer dropped(g, v)()
	g.kill(v...)
	g.expectLatch(latches, func() { g.reviveAway(v...) })
}

// cloneWildcard gives two live processes the same bound address. Their name leads to neither
// as they start, so they cannot learn a better one from it.
func cloneWildcard(g *group, v []*process) {
	p := v[0]
	g.end(syscall.SIGTERM, p)
	g.launch(&process{slot: p.slot, host: p.host, disk: p.disk, wildcard: true}, time.Second)
	g.settle(false)
	g.launch(&process{slot: p.slot, host: g.away[p.slot], disk: quickly(p.disk, g.newDisk()), wildcard: true}, time.Second)
	g.wait(2*time.Second, 4*time.Second)
}

// moveBesideSuperseded has a voter find its group while a superseded process bears a name in it.
func moveBesideSuperseded(g *group, v []*process) {
	supersede(frozen, quickly)(g, v)
	g.kill(v[1])
	first := g.start(v[1].slot, g.away[v[1].slot], v[1].disk)
	g.wait(0, 500*time.Millisecond)
	g.kill(first)
	g.revive(v[1])
}
