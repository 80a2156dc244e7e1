package storage_test

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// expectNoOlder checks a ScanLogs that began after floor was confirmed.
func expectNoOlder(t *testing.T, d *storage.Dir, floor model) {
	t.Helper()
	c, err := d.ScanLogs()
	switch {
	case err != nil || len(c.Damage) > 0:
		t.Errorf("damage %q, error %v", c.Damage, err)
	case c.Term < floor.term || floor.hasLog && (c.Log == nil || c.Log.Last.Compare(floor.last()) < 0):
		t.Errorf("found term %d and %+v after %v was confirmed", c.Term, c.Log, floor)
	}
}

// The writer is a coroutine that yields at every operation, and the reader's hook resumes it
// for a while, so their operations interleave in every way and the same way for a seed.
func TestReaderInterleavedWithWriter(t *testing.T) {
	for seed := range uint64(300) {
		disk, random := memfs.New(), rand.New(rand.NewPCG(seed, 1))
		var w *writer
		resume, stop := coroutine(func(yield func()) {
			w = newWriter(open(disk.Mount(func(memfs.Op, string) error { yield(); return nil }), "data", seed), seed)
			check(t, w.runRandom(60))
		})
		running := resume()
		reader := open(disk.Mount(func(memfs.Op, string) error {
			if random.IntN(12) == 0 {
				for range random.IntN(1 << random.IntN(7)) {
					running = resume()
				}
			}
			return nil
		}), "data", 0)
		for running && !t.Failed() {
			expectNoOlder(t, reader, w.saved)
		}
		if stop(); t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}

func TestReaderBesideWriter(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := newWriter(open(m, m.path("data"), 1), 1)
		defer w.close()
		var floor atomic.Pointer[model]
		var readers sync.WaitGroup
		defer readers.Wait()
		defer floor.Store(nil)
		floor.Store(&model{})
		readers.Go(func() {
			for d, f := open(m, m.path("data"), 2), floor.Load(); f != nil && !t.Failed(); f = floor.Load() {
				expectNoOlder(t, d, *f)
			}
		})
		for range 300 {
			check(t, w.runRandom(1))
			floor.Store(new(w.saved))
			if m.FS != storage.OS { // with no syncs to slow it, it would outrun any reader
				expect(t, w.dir, w.saved)
			}
		}
	})
}

// callSets returns a loop for each set of calls that a Writer allows at once, and what the directory holds after them.
func callSets(own *storage.Writer, rounds uint64) (loops []func() error, final func() model) {
	const term = 1
	var durable atomic.Uint64
	base := storage.EntryID{Term: term}
	repeat := func(call func() error) func() error {
		return func() (err error) {
			for i := uint64(0); i < rounds && err == nil; i++ {
				err = call()
			}
			return err
		}
	}
	loops = []func() error{
		repeat(func() error {
			index := durable.Load() + 1
			defer durable.Store(index)
			return own.Append(storage.Record{Term: term, Commit: index, Entries: entries(term, index, index)})
		}),
		repeat(func() error {
			base.Index = durable.Load()
			return own.Checkpoint(snapshot(base))
		}),
		repeat(func() error { _ = own.ReplaceManifest([]byte("amended")); return own.Check() }),
	}
	return loops, func() model {
		return model{manifest: "amended", term: term, commit: rounds, hasLog: true, base: base, entries: entries(term, base.Index+1, rounds)}
	}
}

func beginLog(t *testing.T, d *storage.Dir) *storage.Writer {
	own := must(d.Begin(nil))
	t.Cleanup(own.Close)
	check(t, own.Reset(snapshot(storage.EntryID{Term: 1}), storage.Record{Term: 1}))
	return own
}

func TestCallSetsAtOnce(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		d := open(m, m.path("data"), 1)
		loops, final := callSets(beginLog(t, d), 100)
		var running sync.WaitGroup
		for _, loop := range loops {
			running.Go(func() {
				if err := loop(); err != nil {
					t.Error(err)
				}
			})
		}
		running.Wait()
		expect(t, d, final())
	})
}

func TestCallSetsInterleaved(t *testing.T) {
	for seed := range uint64(300) {
		disk, random, pause := memfs.New(), rand.New(rand.NewPCG(seed, 2)), func() {}
		own := beginLog(t, open(disk.Mount(func(memfs.Op, string) error { pause(); return nil }), "data", seed))
		loops, final := callSets(own, 15)
		var resumes []func() bool
		for _, loop := range loops {
			resume, _ := coroutine(func(yield func()) {
				var mine func()
				mine = func() { yield(); pause = mine }
				pause = mine
				check(t, loop())
			})
			resumes = append(resumes, resume)
		}
		for len(resumes) > 0 {
			i, running := random.IntN(len(resumes)), true
			for n := random.IntN(1 << random.IntN(6)); n >= 0 && running; n-- {
				running = resumes[i]()
			}
			if !running {
				resumes = slices.Delete(resumes, i, i+1)
			}
		}
		disk.PowerCut("data", random)
		expect(t, open(disk, "data", 0), final())
	}
}

// coroutine returns a function that runs body until it next yields, and says if there is more.
func coroutine(body func(yield func())) (resume func() bool, stop func()) {
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		running := true
		body(func() { running = running && yield(struct{}{}) })
	})
	return func() bool { _, more := next(); return more }, stop
}

// Each time the reader finds zeros and looks further, the writer has filled them and gone on.
// Under a steady load that happens at every attempt, so it must not be a reason to start again.
func TestReaderOvertakenInTheZeros(t *testing.T) {
	disk, attempts := memfs.New(), 0
	w := withZerosAhead(t, disk)
	expectNoOlder(t, open(disk.Mount(func(op memfs.Op, path string) error {
		if op == memfs.List && path == "data" {
			attempts++
		} else if op == memfs.Read && strings.HasSuffix(path, ".open") {
			return w.run(w.promise, w.promise)
		}
		return nil
	}), "data", 2), w.saved)
	if attempts != 1 {
		t.Fatalf("it took %d attempts", attempts)
	}
}

// One process prunes while another is between any two steps of making its subdirectory.
func TestPruningNeverDamagesASubdirectoryThatIsBeingMade(t *testing.T) {
	for seed := range uint64(200) {
		disk, random := memfs.New(), rand.New(rand.NewPCG(seed, 1))
		resume, stop := coroutine(func(yield func()) {
			_, _ = open(disk.Mount(func(memfs.Op, string) error { yield(); return nil }), "data", 1).Begin(nil)
		})
		for range random.IntN(20) {
			resume()
		}
		pruning := false
		w := populate(t, open(disk.Mount(func(memfs.Op, string) error {
			for pruning && random.IntN(3) == 0 {
				resume()
			}
			return nil
		}), "data", 2))
		pruning = true
		check(t, w.own.Prune(false))
		for resume() {
		}
		stop()
		if expectNoOlder(t, open(disk, "data", 3), w.saved); t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
}
