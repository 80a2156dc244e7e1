package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// keep goes on from the log in the directory, with a record that may overwrite its uncommitted entries.
func (w *writer) keep() error {
	c, err := w.dir.ScanLogs()
	if err != nil || len(c.Damage) > 0 {
		return errors.Join(err, errors.New("the scan failed"))
	}
	return w.keepFound(c.Log)
}

func (w *writer) keepFound(f *storage.LogInfo) error {
	term, first := w.saved.term+1, w.between(w.saved.commit+1, w.saved.last().Index+1)
	r := storage.Record{Term: term, Commit: first, Entries: entries(term, first, first+1)}
	w.tried, w.ownsLog = w.saved.with(r), true
	return w.own.Keep(f, r)
}

func (w *writer) prune() error { return w.own.Prune(false) }

func (w *writer) liveThroughRestarts() error {
	return w.run(w.begin, w.reset, w.cycle, w.append, w.append, w.append, w.begin, w.keep, w.append,
		w.begin, w.keep, w.prune, w.cycle, w.begin, w.keep, w.prune, w.cycle, w.reset)
}

func TestKeptLogsSurviveAFaultAtEveryOperation(t *testing.T) {
	for name, fails := range map[string]func(op, chosen int) bool{
		"a crash":   func(op, chosen int) bool { return op >= chosen },
		"one error": func(op, chosen int) bool { return op == chosen },
	} {
		for seed := range crashSeeds()/10 + 1 {
			for chosen, op := 1, 1; op >= chosen-1; chosen++ {
				disk := memfs.New()
				op = 0
				w := newWriter(open(disk.Mount(func(memfs.Op, string) error {
					op++
					if fails(op, chosen) {
						return syscall.EIO
					}
					return nil
				}), "data", seed), seed)
				if err := w.liveThroughRestarts(); err != nil && op < chosen {
					t.Fatalf("%s, seed %d: %v", name, seed, err)
				}
				w.close()
				if open := disk.Handles(); open != 0 {
					t.Fatalf("%s at operation %d leaves %d handles open", name, chosen, open)
				}
				expect(t, open(disk, "data", 1000), w.saved, w.tried)
				disk.PowerCut("data", rand.New(rand.NewPCG(seed, uint64(chosen))))
				expect(t, open(disk, "data", 1000), w.saved, w.tried)
			}
		}
	}
}

func TestKeptFilesAreCheckedAndReusedLikeAnyOthers(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := populate(t, open(m, m.path("data"), 1))
		for range 3 {
			check(t, w.run(w.begin, w.keep, w.prune))
			for range 3 {
				check(t, w.own.Check())
				expect(t, w.dir, w.saved)
				check(t, w.run(w.cycle))
			}
		}
	})
}

// At one operation of Keep, the owner gives up every file and reuses it. Keep must refuse, or have a whole log.
func TestALiveOwnerCannotHarmALogThatIsKept(t *testing.T) {
	outcomes := map[bool]int{}
	for chosen, op := 1, 1; op >= chosen-1; chosen++ {
		disk := memfs.New()
		owner := populate(t, open(disk, "data", 1))
		check(t, owner.run(owner.cycle, owner.append, owner.append, owner.append))
		op = -1 << 30
		heir := newWriter(open(disk.Mount(func(memfs.Op, string) error {
			op++
			if op == chosen {
				check(t, owner.run(owner.cycle, owner.cycle, owner.cycle))
			}
			return nil
		}), "data", 2), 2)
		heir.saved, heir.tried = owner.saved, owner.saved
		check(t, heir.run(heir.begin))
		found := must(heir.dir.ScanLogs()).Log
		op = 0
		err := heir.run(func() error { return heir.keepFound(found) })
		refused, ops := errors.Is(err, storage.ErrNotKept), op
		op = -1 << 30
		if refused {
			err = heir.run(heir.reset)
		}
		check(t, err)
		outcomes[refused]++
		check(t, heir.run(heir.own.Check, heir.prune))
		expect(t, heir.dir, heir.saved)
		op = ops
	}
	if outcomes[true] == 0 || outcomes[false] == 0 {
		t.Errorf("refusals and successes: %v", outcomes)
	}
}

// lateLinks is a file system on which the kernel has looked a file up, and links it only after something else has happened.
type lateLinks struct {
	*memfs.Disk
	meanwhile func()
}

type folder = storage.Folder

type lateFolder struct {
	folder
	lateLinks lateLinks
}

func (l lateLinks) Make(path string) (storage.Folder, error) {
	f, err := l.Disk.Make(path)
	return lateFolder{f, l}, err
}

func (f lateFolder) Link(from, to string) error {
	disk := f.lateLinks.Disk
	inode := must(disk.Stat("data/" + from)).Inode
	f.lateLinks.meanwhile()
	for _, file := range disk.Files("data") {
		if must(disk.Stat(file)).Inode == inode {
			return f.folder.Link(strings.TrimPrefix(file, "data/"), to)
		}
	}
	return syscall.ENOENT
}

func TestAFileThatItsOwnerIsAboutToReuseIsNotKept(t *testing.T) {
	disk := memfs.New()
	var owner *writer
	var armed bool
	resume, stop := coroutine(func(yield func()) {
		owner = newWriter(open(disk.Mount(func(op memfs.Op, path string) error {
			if armed && op == memfs.Write && strings.HasSuffix(path, "00000002.snapshot.new") {
				armed = false
				yield() // it has found that its first snapshot has no other link
			}
			return nil
		}), "data", 1), 1)
		check(t, owner.run(owner.begin, owner.reset))
		yield()
		armed = true
		check(t, owner.run(owner.checkpoint, owner.checkpoint))
	})
	defer stop()
	resume()
	heir := newWriter(open(lateLinks{disk, func() { resume() }}, "data", 2), 2)
	heir.saved, heir.tried = owner.saved, owner.saved
	if err := heir.run(heir.begin, heir.keep); !errors.Is(err, storage.ErrNotKept) {
		t.Errorf("[kept] Keep returned %v", err)
	}
	resume()
}

func TestKeepMakesAFreshCopyDurable(t *testing.T) {
	for seed := range uint64(10) {
		disk := memfs.New()
		w := populate(t, open(disk, "data", 1))
		subdir := must(disk.Open(w.own.Path()))
		for _, name := range must(subdir.List()) { // as cp leaves them: in the page cache
			data := must(disk.ReadFile(w.own.Path() + "/" + name))
			check(t, subdir.Remove(name))
			must(must(subdir.Create(name)).Write(data))
		}
		check(t, w.run(w.begin, w.keep, w.prune))
		disk.PowerCut("data", rand.New(rand.NewPCG(seed, 0)))
		if c := must(w.dir.ScanLogs()); len(c.Damage) > 0 {
			t.Fatalf("[self-harm] %q", c.Damage)
		}
		expect(t, w.dir, w.saved)
	}
}

func TestWithoutHardLinksTheLogCanStillBeReplaced(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk.Mount(func(op memfs.Op, _ string) error {
		if op == memfs.Link {
			return syscall.EPERM
		}
		return nil
	}), "data", 1))
	if err := w.run(w.begin, w.keep); !errors.Is(err, storage.ErrNotKept) {
		t.Fatalf("Keep returned %v", err)
	}
	check(t, w.run(w.reset, w.prune))
	expect(t, w.dir, w.saved)
}

func TestTheLossOfAnyKeptFileIsDamage(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	check(t, w.run(w.begin, w.keep, w.prune))
	for i, file := range needed(disk.Files("data")) {
		copied := fmt.Sprint("copy", i)
		check(t, disk.Copy("data", copied))
		disk.RemoveAll(copied + strings.TrimPrefix(file, "data"))
		if c := must(open(disk, copied, 2).ScanLogs()); len(c.Damage) == 0 {
			t.Errorf("without %s there is no damage", file)
		}
	}
}

// sink builds a model from what a scan and Read give it.
type sink struct {
	model
	chunks []string
}

func newSink(f *storage.LogInfo) storage.Sink { return &sink{model: model{hasLog: true, base: f.Base}} }

func (s *sink) Chunk(chunk []byte) storage.Step {
	return storage.Step{Take: func() error { s.chunks = append(s.chunks, string(chunk)); return nil }}
}

func (s *sink) Record(r storage.Record) storage.Step {
	return storage.Step{Take: func() error { s.model = s.with(r); return nil }}
}

func TestARescanFindsWhatAFreshScanDoes(t *testing.T) {
	resumed := 0
	for seed := range uint64(200) {
		w := newWriter(open(memfs.New(), "data", seed), seed)
		check(t, w.run(w.begin, w.reset, w.cycle, w.append, w.append, w.append))
		cache := &storage.ScanCache{NewSink: newSink}
		var c storage.Contents
		for range 1 + seed%8 {
			check(t, w.runRandom(1))
			if w.random.IntN(4) == 0 {
				check(t, w.run(w.begin, w.keep))
			}
			c = must(w.dir.Rescan(cache))
			if got := must(load(w.dir, c)); len(c.Damage) > 0 || got.String() != w.saved.String() {
				t.Fatalf("seed %d: found %q and\n%v\nwant\n%v", seed, c.Damage, got, w.saved)
			}
		}
		if got, isLoaded := c.Log.TakeSink().(*sink); isLoaded {
			resumed++
			if !slices.Equal(got.chunks, stateAt(w.saved.base)) || describe(got.entries) != describe(w.saved.entries) {
				t.Fatalf("seed %d: the sink has %q and\n%v\nwant\n%v", seed, got.chunks, got.model, w.saved)
			}
		}
		check(t, w.run(w.begin, func() error { return w.keepFound(c.Log) }, w.prune))
		expect(t, w.dir, w.saved)
	}
	if resumed < 50 {
		t.Errorf("only %d loads were resumed", resumed)
	}
}

func TestARescanReadsAFileThatHasBeenWrittenTo(t *testing.T) {
	disk := memfs.New()
	w, cache := populate(t, open(disk, "data", 1)), &storage.ScanCache{}
	for _, file := range needed(disk.Files("data")) {
		must(w.dir.Rescan(cache))
		sound := must(disk.ReadFile(file))
		spoilt := slices.Clone(sound)
		spoilt[len(storage.Reframe(sound, storage.Bodies(sound)))-1] ^= 1
		check(t, disk.WriteFile(file, spoilt))
		if got, want := must(w.dir.Rescan(cache)), must(w.dir.ScanLogs()); !slices.Equal(got.Damage, want.Damage) {
			t.Errorf("[stale-scan] %s: damage %q, want %q", file, got.Damage, want.Damage)
		}
		check(t, disk.WriteFile(file, sound))
	}
}

// Two logs share their first files. The sink has been given the one that then falls behind.
func TestALoadIsNotResumedOnAnotherLog(t *testing.T) {
	disk := memfs.New()
	owner := populate(t, open(disk, "data", 1))
	heir := newWriter(open(disk, "data", 2), 2)
	heir.saved, heir.tried = owner.saved, owner.saved
	check(t, heir.run(heir.begin))
	found := must(heir.dir.ScanLogs()).Log
	check(t, owner.run(slices.Repeat([]func() error{owner.append}, 8)...))
	cache := &storage.ScanCache{NewSink: newSink}
	must(owner.dir.Rescan(cache))
	heir.saved.term = owner.saved.term
	check(t, heir.keepFound(found))
	if must(owner.dir.Rescan(cache)).Log.TakeSink() != nil {
		t.Error("[stale-scan] the sink has entries that the best log lacks")
	}
}

// A small group's whole log may be in its open segment. Its roll call should not have to wait while that is loaded.
func TestScansLoadTheOpenSegmentAsItGrows(t *testing.T) {
	w := newWriter(open(memfs.New(), "data", 1), 1)
	w.dir.SegmentBytes = 1 << 20
	check(t, w.run(w.begin, w.reset))
	cache := &storage.ScanCache{NewSink: newSink}
	var logs []*storage.LogInfo
	for range 3 {
		check(t, w.run(w.append, w.append))
		logs = append(logs, must(w.dir.Rescan(cache)).Log)
	}
	if logs[1].IsLoaded() {
		t.Error("[stale-scan] the sink is offered for a log that it has gone beyond")
	}
	if got, ok := logs[2].TakeSink().(*sink); !ok || describe(got.entries) != describe(w.saved.entries) {
		t.Errorf("the sink is %v, and the log\n%v", got, w.saved)
	}
}

// A copy has the salts of its original, so each may have another sound record at the same place.
func TestALoadIsGivenUpIfTheOpenSegmentHasOtherRecords(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	w.dir.SegmentBytes = 1 << 20
	check(t, w.own.Append(storage.Record{Term: 1000}))
	check(t, w.own.Append(storage.Record{Term: 2000}))
	cache := &storage.ScanCache{NewSink: newSink}
	if !must(w.dir.Rescan(cache)).Log.IsLoaded() {
		t.Fatal("it was not loaded")
	}
	for _, file := range disk.Files("data") {
		if strings.HasSuffix(file, ".open") {
			sound := must(disk.ReadFile(file))
			bodies := storage.Bodies(sound)
			bodies[len(bodies)-2][0] ^= 1 // its term
			check(t, disk.WriteFile(file, storage.Reframe(sound, bodies)))
		}
	}
	if c := must(w.dir.Rescan(cache)); len(c.Damage) > 0 || c.Log.IsLoaded() {
		t.Errorf("[stale-scan] damage %q; the sink is offered: %v", c.Damage, c.Log.IsLoaded())
	}
}

// A crash just after a checkpoint leaves two snapshots. The next process then deletes what the newer has made obsolete.
func TestReclaimingAfterACrashLeavesAKeptLogWhole(t *testing.T) {
	for seed := range crashSeeds()/10 + 1 {
		for chosen, op := 1, 1; op >= chosen-1; chosen++ {
			disk := memfs.New()
			op = -1 << 30
			w := populate(t, open(disk.Mount(func(memfs.Op, string) error {
				op++
				if op >= chosen {
					return syscall.EIO
				}
				return nil
			}), "data", seed))
			check(t, w.run(w.cycle, w.begin, w.keep, w.prune))
			op = 0
			_ = w.run(w.checkpoint, w.append, w.checkpoint, w.cycle, w.reset) // until the crash
			w.close()
			salts := func() int {
				return len(slices.DeleteFunc(disk.Files("data"), func(f string) bool { return !strings.HasSuffix(f, ".salts") }))
			}
			before, d := salts(), open(disk, "data", 1000)
			check(t, d.Reclaim(anyLogCovers))
			if c := must(d.ScanLogs()); len(c.Damage) > 0 || salts() != before {
				t.Fatalf("[self-harm] a crash at operation %d leaves %d of %d files of salts, and the damage %q", chosen, salts(), before, c.Damage)
			}
			expect(t, d, w.saved, w.tried)
		}
	}
}

func TestAFileThatIsOnlyInThePageCacheIsNotKept(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	for _, path := range disk.Files("data") {
		if strings.Contains(path, "snap") {
			check(t, disk.FailWriteback(path))
		}
	}
	check(t, w.run(w.begin))
	if err := w.keep(); !errors.Is(err, storage.ErrNotKept) {
		t.Fatalf("keeping it gave %v", err)
	}
	check(t, w.run(w.reset, w.prune))
	disk.PowerCut("data", rand.New(rand.NewPCG(1, 1)))
	expect(t, open(disk, "data", 1000), w.saved)
}

func TestAFileIsReadBackOnlyIfTheScanMayHaveReadThePageCache(t *testing.T) {
	for _, onlyCached := range []bool{false, true} {
		disk := memfs.New()
		w := populate(t, open(disk, "data", 1))
		w.close()
		for _, path := range disk.Files("data") {
			if onlyCached && strings.HasSuffix(path, ".snapshot") {
				check(t, disk.FailWriteback(path))
			}
		}
		readsBack := false
		w.dir = open(disk.Mount(func(op memfs.Op, path string) error {
			readsBack = readsBack || op == memfs.Read && strings.HasSuffix(path, ".snapshot.new")
			return nil
		}), "data", 2)
		check(t, w.run(w.begin))
		err := w.keepFound(must(w.dir.Rescan(&storage.ScanCache{NewSink: newSink})).Log)
		if readsBack != onlyCached || (err != nil) != onlyCached {
			t.Errorf("[durability] its snapshot is only cached: %v. It is read back: %v. Keeping it gave %v", onlyCached, readsBack, err)
		}
	}
}

func TestARealFileIsColdOnlyWhileNoneOfItIsCached(t *testing.T) {
	folder := must(storage.OS.Open(t.TempDir()))
	defer folder.Close()
	file := must(folder.Create("file"))
	defer file.Close()
	must(file.WriteAt([]byte("after a hole, which is not cached"), 1<<20))
	check(t, file.Sync())
	if file.IsCold() {
		t.Error("it is cold, though its last page has just been written")
	}
}

// A choosySink refuses chunks or records before it is given them.
type choosySink struct {
	storage.Sink
	ofChunks, ofRecords error
}

func (s choosySink) Chunk(chunk []byte) storage.Step {
	if s.ofChunks != nil {
		return storage.Refusal(s.ofChunks)
	}
	return s.Sink.Chunk(chunk)
}

func (s choosySink) Record(r storage.Record) storage.Step {
	if s.ofRecords != nil {
		return storage.Refusal(s.ofRecords)
	}
	return s.Sink.Record(r)
}

func TestASinkIsNotGivenWhatItHasRefused(t *testing.T) {
	w, refusal := populate(t, open(memfs.New(), "data", 1)), errors.New("malformed")
	check(t, w.run(slices.Repeat([]func() error{w.append}, 20)...))
	for _, c := range []choosySink{{}, {ofChunks: refusal}, {ofRecords: refusal}} {
		log := must(w.dir.Rescan(&storage.ScanCache{NewSink: func(f *storage.LogInfo) storage.Sink {
			c.Sink = newSink(f)
			return c
		}})).Log
		if accepts := c.ofChunks == nil && c.ofRecords == nil; log.IsLoaded() != accepts || (len(c.Sink.(*sink).entries) > 0) != accepts {
			t.Errorf("a sink that answers %v and %v has %d entries, and can be resumed: %v", c.ofChunks, c.ofRecords, len(c.Sink.(*sink).entries), log.IsLoaded())
		}
	}
}

// The device is shared, and what is read back at once delays the other voters' syncs.
func TestKeepGivesWayBetweenItsReads(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	check(t, w.run(w.cycle, w.append, w.append, w.append))
	w.close()
	var unpaced, most, reads int
	readsBack := false
	w.dir = open(disk.Mount(func(op memfs.Op, path string) error {
		if readsBack && op == memfs.Read && strings.HasSuffix(path, ".snapshot.new") {
			unpaced, reads = unpaced+1, reads+1
			most = max(most, unpaced)
		}
		return nil
	}), "data", 2)
	w.dir.StepBytes, w.dir.Pace = 8, func(int64, bool) { unpaced = 0 }
	check(t, w.run(w.begin))
	readsBack = true
	check(t, w.run(w.keep))
	if reads < 2 || most > 1 {
		t.Errorf("of %d reads of the snapshot, %d followed each other with no pause", reads, most)
	}
}
