package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"filippo.io/age"
)

// A backup is a folder, and the time in which it was taken.
type backup struct {
	from, to float64
	dir      string
}

var (
	backups []backup
	// backupKey encrypts the backups of a fleet whose hosts run muster up.
	backupKey = sync.OnceValue(func() *age.HybridIdentity {
		key, err := age.GenerateHybridIdentity()
		must(err)
		must(os.WriteFile(filepath.Join(w.dir, "backup.key"), []byte(key.String()), 0o600))
		return key
	})
)

// takeBackup may fail, since a group may be down, but a backup that succeeds must be whole.
func takeBackup(folder string) {
	b := backup{from: now(), dir: filepath.Join(w.dir, "backups", fmt.Sprint(w.serial.Add(1)))}
	must(os.MkdirAll(filepath.Dir(b.dir), 0o700))
	args := []string{"backup", "--to", b.dir, "--max-rate", "4", "--timeout", "10s", "--unencrypted"}
	if w.machines {
		args = append(args[:len(args)-1], "--recipient", backupKey().Recipient().String())
	}
	if _, err := w.operateIn(folder, patience, args...); err == nil {
		b.to = now()
		out, err := w.operate("verify", "--from", b.dir)
		expect(p(106), err == nil, "the backup from %.3fs does not verify: %s", b.from, out)
		add(&backups, b)
	}
}

// restoreBackup restores one of the backups, if any was taken, while harm runs and readers look for a half-restored group.
// It adds what it then reads to the record, as of the time of the backup.
func restoreBackup(harm func()) {
	if len(backups) == 0 {
		return
	}
	b := draw(backups...)
	args := []string{"restore", "--from", b.dir}
	if w.machines {
		args = append(args, "--identity", filepath.Join(w.dir, "backup.key"))
	}
	out, _ := w.operate(args...)
	expect(p(106, 118), !strings.Contains(out, "Undecided:") && !strings.Contains(out, "Delayed:"), "a backup is in doubt about an alias, or has no IDs: %s", out)
	if !expect(p(107), codeIn(out) != "", "restore made no plan: %s", out) {
		return
	}
	if strings.Contains(out, "--allow-unproved") { // the operator's key has been rotated since
		args = append(args, "--allow-unproved")
	}
	feedsAreOver.Store(true)
	stopConsuming()
	beginLoss(nil)
	c := newCaller("app")
	stop := meanwhile(0, func() {
		key := standingKey(2 * rand.N(standing/2))
		if r := c.insist(0.5, key, "GET", key); decided(r) {
			expect(p(107), r == "value", "a read during the restore got %v", r)
		}
	})
	together(harm, func() { persist(p(107), append(args, "--confirm", codeIn(out))...) })
	stop()
	if !w.machines {
		settle(p(4, 107), slices.Concat(w.seats...)...)
	}
	listByCommands(c)
	readAll(func(o Op) {
		if o.Via, o.From, o.Sent, o.To = "restored", b.from, b.from, b.to; o.Model != "cell" && o.Model != "document" {
			add(&rec.Ops, o)
		}
	})
}

// judgeRestored requires that a restored session has a version and a fence that it has never had.
// The search for an order then finds whether it is as it was at some instant of the backup.
func (v *verdict) judgeRestored(ops []*Op) {
	for _, r := range ops {
		if r.Via == "restored" && r.Model == "session" && r.Outcome == "ok" {
			v.rule(p(37, 107), !slices.ContainsFunc(ops, func(o *Op) bool {
				return o != r && (o.GotVersion >= r.GotVersion || o.GotFence >= r.GotFence)
			}), "%v was restored with an old version or fence", r)
		}
	}
}
