package datadir

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/tuning/timers"
)

func processOn(fs storage.FS) *Dir {
	clock := &timers.Clock{Read: func() time.Duration { return 0 }, Random: mathrand.New(mathrand.NewPCG(1, 1))}
	return &Dir{
		Disk: storage.Open(fs, "data", storage.Identity{}, rand.Reader), Random: rand.Reader, Timer: clock.NewOutage(),
		SawRoster: func(*roster.Roster) error { return nil },
	}
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// foundedBy returns a replica that has been through some foundings, each by an operator or not.
func foundedBy(operator ...bool) *replica.Replica {
	var voters roster.BySlot[roster.Occupant]
	for slot := range roster.DataSlots {
		voters[slot].Slot = slot
	}
	r := replica.New(0)
	for i, byOperator := range operator {
		r.Found(roster.FoundingID{1}, uint64(5+i), byOperator, voters, time.Unix(1, 0))
	}
	return r
}

// leaveLog writes a subdirectory as a process that has since been killed.
func leaveLog(t *testing.T, disk *memfs.Disk, m Manifest, r *replica.Replica) {
	t.Helper()
	d := processOn(disk)
	defer d.Close()
	succeed(t, d.Begin(m))
	snapshot, view := r.WholeSnapshot(nil)
	defer view.Close()
	succeed(t, d.Own.Reset(snapshot, storage.Record{Term: r.Applied.Term, Commit: r.Applied.Index}))
}

func countLogs(disk *memfs.Disk) int {
	return len(slices.DeleteFunc(disk.Files("data"), func(file string) bool { return !strings.HasSuffix(file, ".snapshot") }))
}

// Each operation fails in turn, and another process reclaims just before it does.
func TestASalvageThatFailsDoesNotTakeTheOnlyLogWithIt(t *testing.T) {
	for chosen, reached := 1, true; reached; chosen++ {
		disk, op := memfs.New(), 0
		own := Manifest{Seals: []roster.Seal{{1}}}
		leaveLog(t, disk, own, foundedBy(true))
		d := processOn(disk.Mount(func(memfs.Op, string) error {
			if op++; op != chosen {
				return nil
			}
			_ = processOn(disk).Reclaim()
			return syscall.EIO
		}))
		memory := foundedBy(true, false)
		err := d.WriteSalvage(&Salvage{Replica: memory, Manifest: own, Stored: memory.Applied}, 1000)
		if reached = op >= chosen; err != nil {
			d.Discard() // as a claimant does
		}
		found, scanned := processOn(disk).Disk.Rescan(nil)
		if scanned != nil || found.Log == nil {
			t.Fatalf("[lost-write] operation %d: no log is left after %v (%v)", chosen, err, scanned)
		}
		if countLogs(disk) > 1 && slices.ContainsFunc(found.Manifests, func(m []byte) bool { return strings.Contains(string(m), "trial") }) {
			t.Fatalf("operation %d: a trial is left after %v, and takes room", chosen, err)
		}
	}
}
