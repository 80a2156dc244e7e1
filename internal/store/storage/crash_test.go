package storage_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/lab/tier"
)

const crashSteps = 40

func crashSeeds() uint64 {
	if tier.Quick() {
		return 2
	}
	return 20
}

// atEveryOperation runs a writer again and again, failing its first operation, then its second,
// and so on until it gets to the end.
func atEveryOperation(t *testing.T, fails func(op, chosen int) bool, after func(*memfs.Disk, *writer, *rand.Rand)) {
	for seed := range crashSeeds() {
		for chosen, reached := 1, true; reached; chosen++ {
			disk, op := memfs.New(), 0
			w := newWriter(open(disk.Mount(func(memfs.Op, string) error {
				if op++; fails(op, chosen) {
					return syscall.EIO
				}
				return nil
			}), "data", seed), seed)
			_ = w.runRandom(crashSteps)
			reached = op >= chosen
			func() {
				defer func() {
					if t.Failed() {
						t.Logf("seed %d, operation %d", seed, chosen)
					}
				}()
				after(disk, w, rand.New(rand.NewPCG(seed, uint64(chosen))))
			}()
		}
	}
}

func TestPowerCutAtEveryOperation(t *testing.T) {
	dead := func(op, chosen int) bool { return op >= chosen }
	atEveryOperation(t, dead, func(disk *memfs.Disk, w *writer, random *rand.Rand) {
		d := open(disk, "data", 1000)
		expect(t, d, w.saved, w.tried) // as after kill -9
		disk.PowerCut("data", random)
		expect(t, d, w.saved, w.tried)

		heir := newWriter(d, 0)
		heir.saved, heir.tried = w.tried, w.tried
		check(t, heir.run(heir.begin, heir.reset))
		check(t, heir.own.Prune(false))
		expect(t, d, heir.saved)
		for _, file := range disk.Files("data") {
			if !strings.HasPrefix(file, heir.own.Path()) && !strings.Contains(file, ".aside/") {
				t.Fatalf("%s was left behind", file)
			}
		}
	})
}

func TestErrorAtEveryOperation(t *testing.T) {
	once := func(op, chosen int) bool { return op == chosen }
	atEveryOperation(t, once, func(disk *memfs.Disk, w *writer, random *rand.Rand) {
		w.close()
		if open := disk.Handles(); open != 0 {
			t.Fatalf("%d handles are still open", open)
		}
		expectNoDrafts(t, disk)
		disk.PowerCut("data", random)
		expect(t, open(disk, "data", 1000), w.saved, w.tried)
	})
}

func expectNoDrafts(t *testing.T, disk *memfs.Disk) {
	t.Helper()
	for _, file := range disk.Files("data") {
		if strings.Contains(file, ".new") {
			t.Fatalf("%s was left behind", file)
		}
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	var failure error
	w := populate(t, open(memfs.New().Mount(func(op memfs.Op, _ string) (err error) {
		if op == memfs.Sync {
			err, failure = failure, nil
		}
		return err
	}), "data", 1))
	failure = syscall.EIO
	for i, call := range []func() error{w.append, w.append, w.amend, w.checkpoint, w.reset, w.own.Check} {
		if err := call(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("call %d returned %v", i, err)
		}
	}
}

func TestDiskFullAtEveryByte(t *testing.T) {
	for limit := range int64(1500) {
		disk := memfs.New()
		disk.Limit("data", limit)
		w := newWriter(open(disk, "data", 1), uint64(limit))
		if err := w.runRandom(10000); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("with %d bytes: %v", limit, err)
		}
		expectNoDrafts(t, disk)
		expect(t, w.dir, w.saved, w.tried)

		disk.Limit("data", memfs.NoLimit)
		w.saved = w.tried
		check(t, w.run(w.begin, w.reset, w.append))
		expect(t, w.dir, w.saved)
	}
}

func TestDiscardGivesBackTheSpaceOfAFailedAttempt(t *testing.T) {
	disk := memfs.New()
	old := populate(t, open(disk, "data", 1))
	used := disk.Usage("data")
	disk.Limit("data", used+200)
	w := newWriter(open(disk, "data", 2), 2)
	for range 3 {
		check(t, w.run(w.begin))
		if err := w.reset(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		w.own.Discard()
	}
	if disk.Usage("data") != used {
		t.Fatalf("left %q", disk.Files("data"))
	}
	expect(t, old.dir, old.saved)
}
