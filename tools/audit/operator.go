package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// These are the operator's long tasks: resizes, backups and restores.

// insist kills a command twice at random, and then repeats it until it succeeds.
func (f *fleet) insist(args ...string) {
	g := f.groups[groups] // for its log
	for attempt, end := 0, now()+3*patience; f.abandoned.Err() == nil; attempt++ {
		limit := patience
		if attempt < 2 {
			limit = rand.N(1500 * time.Millisecond)
		}
		words, err := g.command(limit, args...)
		if err == nil || now() > end {
			if f.add(f.Counts, "operator: "+args[0], 1); !f.judge(finishes, err == nil, "%v ended at %v with %v", args, now(), words) {
				f.abandon()
			}
			return
		}
		f.add(f.Counts, "operator: "+args[0]+", killed or failed", 1)
		if plan := planIn(words[:max(0, slices.Index(words, "muster:"))]); plan != "" { // a restore that was killed as it ended needs a new plan
			args[len(args)-1] = plan
		}
		if f.Secured && slices.Contains(words, "merges") { // it advises this after a split of the bundle
			_, _ = g.command(patience, "apply")
		}
		time.Sleep(rand.N(time.Second))
	}
}

// keepResizing adds the third group, moves the busiest hash slots about while that group
// suffers faults too, and retires it. It comes back on its old disks or on empty ones.
func (f *fleet) keepResizing(ctx context.Context, watchers *crew) {
	third, deck := f.groups[groups], matching(withinLimits, f.Only)
	for !f.subscribed.Load() && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	for disks := make([]string, slots); ctx.Err() == nil; {
		helpers := f.newCrew()
		helpers.run(func(ctx context.Context) {
			for len(f.addresses()) < maxGroups && ctx.Err() == nil {
				time.Sleep(50 * time.Millisecond)
			}
			if third.home[0] == nil && ctx.Err() == nil {
				third.findHomes()
				third.watch(watchers)
			}
			for slot := 0; slot < slots && ctx.Err() == nil; slot++ {
				if disks[slot] == "" {
					disks[slot] = third.newDisk()
				}
				third.start(slot, third.home[slot], disks[slot])
			}
		})
		f.insist("resize", "--groups", fmt.Sprint(maxGroups), "--hosts", namesOf(f.allHosts[groups*slots:maxGroups*slots]))
		helpers.stop()

		helpers = f.newCrew()
		if len(deck) > 0 && f.abandoned.Err() == nil && third.settle(false) {
			helpers.repeat(time.Second, func() { third.inflict(deck[third.rng.IntN(len(deck))]) })
		}
		for i := 0; i < 4 && ctx.Err() == nil; i++ {
			f.insist("move", "--key", hashTags[i%groups], "--to", fmt.Sprint(rand.N(maxGroups)))
		}
		f.takeBackup()
		if helpers.stop(); ctx.Err() != nil {
			return
		}

		f.insist("resize", "--groups", fmt.Sprint(groups))
		for _, p := range third.running {
			disks[p.slot] = p.disk
		}
		third.end(syscall.SIGTERM, third.running...)
		for _, disk := range disks[:[]int{0, 2, slots}[rand.N(3)]] {
			must(os.RemoveAll(disk))
		}
	}
}

// A backup is a folder, and the time in which it was taken.
type backup struct {
	span
	dir string
}

// takeBackup may fail, since a group may be down, but a backup that succeeds must be whole.
func (f *fleet) takeBackup(flags ...string) {
	g, b := f.groups[groups], backup{span{from: now()}, filepath.Join(f.Dir, "disks", fmt.Sprint("backup", serials.Add(1)))}
	args := slices.Concat([]string{"backup", "--to", b.dir, "--max-rate", "4", "--timeout", "10s"}, flags, f.backupFlags)
	if _, err := g.command(patience, args...); err != nil {
		f.add(f.Counts, "operator: backup, failed", 1)
		return
	}
	b.to = now()
	words, err := g.command(patience, "verify", "--from", b.dir)
	f.judge(backedUp, err == nil, "the backup of %v does not verify: %v", b.span, words)
	f.add(f.Counts, "operator: backup", 1)
	f.backups = append(f.backups, b)
}

// restoreBackup restores one of the backups, while leaders are killed and readers look for a
// half-restored group. It adds what it then reads to the record, as of the time of the backup.
func (f *fleet) restoreBackup(harm, settle func(*group)) {
	if len(f.backups) == 0 || f.abandoned.Err() != nil {
		return
	}
	b := f.backups[rand.N(len(f.backups))]
	args := append([]string{"restore", "--from", b.dir}, f.restoreFlags...)
	words, _ := f.groups[groups].command(patience, args...)
	hesitates := slices.Contains(words, "Undecided:") || slices.Contains(words, "Delayed:")
	f.judge(backedUp, !hesitates, "the backup of %v is in doubt about an alias, or has no IDs: %v", b.span, words)
	if !f.judge(finishes, planIn(words) != "", "%v made no plan: %v", args, words) {
		return
	}
	f.lossy.Store(true)
	meanwhile := f.newCrew()
	for _, g := range f.groups[:groups] {
		l := g.newLink()
		meanwhile.repeat(time.Millisecond, func() {
			if a := l.exchange([]string{"GET", fmt.Sprint(g.hashTag(), "cold", rand.N(coldSessions))})[0]; a.final() {
				f.judge(backedUp, a.text() == "value", "%v: a read during the restore got %v", a.span, a.value)
			}
		})
		meanwhile.run(func(context.Context) {
			g.wait(0, time.Second)
			harm(g)
		})
	}
	f.insist(append(args, "--confirm", planIn(words))...)
	meanwhile.stop()
	f.eachGroup(settle)
	f.readAll(func(o op) {
		if o.span, o.sent, o.host, o.restored = b.span, b.from, noHost, true; !canExpire(int(o.key)) {
			keep(f.history, &f.ops[o.key], o)
		}
	})
	time.Sleep(time.Second) // for the Go clients to meet the older state
}
