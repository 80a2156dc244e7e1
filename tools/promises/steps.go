package main

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// These are the steps that the faults of a wide scenario are made of. They suit a witness too.

// A copier returns a disk on which a copy can start.
type copier func(disk string) string

func quickly(disk string) string { return w.copyDisk(disk) }
func linked(disk string) string  { return w.copyDisk(disk, "-l") }
func shared(disk string) string  { return disk }
func slowly(disk string) string  { return copyOver(w.newDisk(), disk, 0.025) }

// copyOver rests after each MiB, and writes over files in place, without cutting them short.
// Like a backup program it passes over errors, since a live voter's files come and go.
func copyOver(to, from string, rest float64) string {
	filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		name := to + strings.TrimPrefix(path, from)
		if err != nil || entry.IsDir() {
			os.MkdirAll(name, 0o700)
			return nil
		}
		source, err := os.Open(path)
		if err != nil {
			return nil
		}
		defer source.Close()
		target, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
		for ; err == nil; sleep(rest) {
			_, err = io.CopyN(target, source, 1<<20)
		}
		target.Close()
		return nil
	})
	return to
}

func backUp(vs []*voter, how copier) []string {
	disks := make([]string, len(vs))
	inEach(vs, func(v *voter) { disks[slices.Index(vs, v)] = how(v.disk) })
	return disks
}

// rot writes over a few bytes in each file of a disk whose name has this ending.
func rot(disk, ending string, offset int64) {
	names, _ := filepath.Glob(filepath.Join(disk, "*", "*"+ending))
	for _, name := range names {
		if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil {
			f.WriteAt([]byte("rotten"), offset)
			f.Close()
		}
	}
}

func swapDisks(a, b *voter) {
	aside := w.newDisk()
	if os.Rename(a.disk, aside) == nil && os.Rename(b.disk, a.disk) == nil { // unless a live voter has made its directory again
		os.Rename(aside, b.disk)
	}
}

// A silencer keeps voters from being heard by the rest of their group.
type silencer func(vs []*voter) (undo func())

func frozen(vs []*voter) func()   { return freeze(vs...) }
func dropped(vs []*voter) func()  { return isolate(vs, "drop") }
func rejected(vs []*voter) func() { return isolate(vs, rejecting...) }

// frozenWhole is a pause of the whole machine, whose kernel accepts no peer either. So a copy does not wait for it.
func frozenWhole(vs []*voter) func() {
	open, thaw := closePeerPorts(vs), freeze(vs...)
	return func() { open(); thaw() }
}

// closePeerPorts drops each new connection to some voters' peer ports.
func closePeerPorts(vs []*voter) (open func()) {
	var rules []string
	for _, x := range vs {
		port := atoi(x.addr[strings.LastIndex(x.addr, ":")+1:])
		rules = append(rules, fmt.Sprintf("ip daddr %s tcp dport %d tcp flags syn drop", x.ip(), port+1))
	}
	return w.filter(rules...)
}

// isolate parts some voters from all other places of their own group. They still reach everybody else.
func isolate(side []*voter, actions ...string) (heal func()) {
	var rest, rules []string
	for _, v := range side[0].peers() {
		for _, addr := range v.places() {
			rest = append(rest, ipOf(addr))
		}
	}
	here, there := set(ips(side)), set(without(rest, ips(side)...))
	for _, action := range actions {
		rules = append(rules, fmt.Sprintf("ip saddr %s ip daddr %s %s", here, there, action), fmt.Sprintf("ip saddr %s ip daddr %s %s", there, here, action))
	}
	return w.filter(rules...)
}

// hide cuts some voters off from some clients.
func hide(vs []*voter, clients ...string) (heal func()) {
	return w.filter(dropping(ips(vs), clients), dropping(clients, ips(vs)))
}

func cloneAll(vs []*voter, disks []string) (copies []*voter) {
	for i, v := range vs {
		copies = append(copies, clone(v, disks[i]))
	}
	return copies
}

func reviveAway(vs ...*voter) {
	for _, v := range vs {
		v.addr = w.away(v)
	}
	revive(vs...)
}

// expectGroupLatch requires that a group says recovery-required after start has run, and serves nothing anywhere.
func expectGroupLatch(why string, v []*voter, start func()) {
	defer banGroup(p(5, 21, 26, 411), why, v)()
	start()
	expectState(p(5, 21, 26, 411), "recovery-required", why, v...)
	sleep(w.between(1, 2))
}

// awaitSlots waits until each slot has a ready process, with an operator only if aided, and returns those.
func awaitSlots(running []*voter, aided bool) (seated []*voter) {
	if aided {
		aid(running)
	}
	whole, why := await(patience, func() bool { seated = holders(running); return len(seated) == 5 }), ""
	if !whole {
		why = describe(addrs(running))
	}
	expect(p(4, 34), whole, "some slot of %s had no ready process:%s", running[0].groupName(), why)
	return seated
}

// endRivalry stops whichever of two processes has lost its slot, but only once the group has shown that it lives with them:
// new clients must be served, and a voter of another slot must find its way back among them.
func endRivalry(v, copies []*voter, aided bool) {
	running := slices.Concat(v, copies)
	seated := awaitSlots(running, aided)
	if !v[0].witness && !w.isIdle(v[0].group) {
		expect(p(36), await(patience, func() bool { return servesNewClients(v) }), "a new client of %s was stranded", v[0].groupName())
	}
	uncontested := those(seated, func(x *voter) bool {
		return !slices.ContainsFunc(copies, func(c *voter) bool { return c.slot == x.slot })
	})
	if len(seated) == 5 && len(uncontested) > 0 {
		restart(uncontested[:1])
		seated = awaitSlots(running, aided)
	}
	for _, x := range seated {
		seat(x)
	}
	kill(without(running, v[0].peers()...)...)
}

// byOperator lets an operator help after a fault. afterRollCall does so only where roll calls are manual.
func byOperator(run func([]*voter)) func([]*voter) {
	return func(v []*voter) { run(v); aid(v[0].peers()) }
}

func afterRollCall(run func([]*voter)) func([]*voter) {
	return func(v []*voter) {
		if run(v); isManual() {
			aid(v[0].peers())
		}
	}
}

// named returns the faults of a deck that have these names.
func named(deck []fault, names ...string) (faults []fault) {
	for _, name := range names {
		faults = append(faults, deck[slices.IndexFunc(deck, func(f fault) bool { return f.name == name })])
	}
	return faults
}

func matching(deck []fault, pattern string) []fault {
	return those(deck, func(f fault) bool { return regexp.MustCompile(pattern).MatchString(f.name) })
}
