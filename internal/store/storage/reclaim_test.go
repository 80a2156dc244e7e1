package storage_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/storage"
)

func anyLogCovers(_, _ storage.Copy) bool { return true }

func filesEndingIn(disk *memfs.Disk, suffix string) []string {
	return slices.DeleteFunc(disk.Files("data"), func(file string) bool { return !strings.HasSuffix(file, suffix) })
}

// threeAttempts leaves three logs. The worst has the highest term, and a memo.
func threeAttempts(t *testing.T, disk *memfs.Disk) (want model, manifests []string) {
	w := populate(t, open(disk, "data", 1))
	check(t, w.own.Append(storage.Record{Term: 1000}))
	check(t, w.dir.Memo("marks").Write([]byte("remembered")))
	manifests = append(manifests, w.saved.manifest)
	for range 2 {
		check(t, w.run(w.begin, w.reset))
		manifests = append(manifests, w.saved.manifest)
	}
	w.close()
	w.saved.term = 1000
	return w.saved, manifests
}

func TestReclaimingKeepsAllEvidenceThroughAPowerCutAtEveryOperation(t *testing.T) {
	for seed := range crashSeeds() {
		for chosen, reached := 1, true; reached; chosen++ {
			disk, op := memfs.New(), 0
			want, manifests := threeAttempts(t, disk)
			_ = open(disk.Mount(func(memfs.Op, string) error {
				if op++; op == chosen || op > chosen && seed%2 == 0 {
					return syscall.EIO
				}
				return nil
			}), "data", 2).Reclaim(anyLogCovers)
			reached = op >= chosen
			disk.PowerCut("data", rand.New(rand.NewPCG(seed, uint64(chosen))))

			d := open(disk, "data", 3)
			for range 2 {
				if term := must(d.ScanLogs()).Term; term != want.term {
					t.Fatalf("[lost-term] seed %d, operation %d: the highest term is %d", seed, chosen, term)
				}
				for _, want.manifest = range manifests {
					expect(t, d, want)
				}
				if memos := must(d.Memo("marks").Read()); !slices.ContainsFunc(memos, func(m []byte) bool { return string(m) == "remembered" }) {
					t.Fatalf("seed %d, operation %d: the memos are %q", seed, chosen, memos)
				}
				check(t, d.Reclaim(anyLogCovers))
			}
			if left := slices.Concat(filesEndingIn(disk, ".snapshot"), filesEndingIn(disk, ".spare")); len(left) != 1 || disk.Handles() != 0 {
				t.Fatalf("seed %d, operation %d: %q are left, and %d handles", seed, chosen, left, disk.Handles())
			}
		}
	}
}

// Two owners go on appending to logs that begin equal, while two other processes reclaim.
func TestProcessesThatReclaimAtOnceLoseNothingThatALiveOwnerConfirms(t *testing.T) {
	for seed := range uint64(1000) {
		disk, random := memfs.New(), rand.New(rand.NewPCG(seed, 2))
		at := storage.EntryID{Term: 1, Index: 3}
		confirmed := at
		var steps []func() bool
		for i := range uint64(2) {
			own := must(open(disk, "data", i).Begin([]byte("owner")))
			check(t, own.Reset(snapshot(at), storage.Record{Term: 1}))
			last, appends := at.Index, random.IntN(3)
			steps = append(steps, func() bool {
				if appends == 0 || random.IntN(10) > 0 {
					return false
				}
				appends, last = appends-1, last+1
				if own.Append(storage.Record{Term: 1, Entries: entries(1, last, last)}) == nil {
					confirmed.Index = max(confirmed.Index, last)
				}
				return false
			})
			resume, stop := coroutine(func(yield func()) {
				d := open(disk.Mount(func(memfs.Op, string) error { yield(); return nil }), "data", 10+i)
				for range 2 {
					_ = d.Reclaim(anyLogCovers)
				}
			})
			defer stop()
			steps = append(steps, resume)
		}
		for running := true; running; {
			running = false
			for _, step := range steps {
				for range 1 + random.IntN(1<<random.IntN(7)) {
					running = step() || running
				}
			}
		}
		disk.PowerCut("data", random)
		if expectNoOlder(t, open(disk, "data", 20), model{term: 1, hasLog: true, base: confirmed}); t.Failed() {
			t.Fatalf("[lost-write] seed %d", seed)
		}
	}
}

func TestALogIsNotReclaimedForARecordThatWasNeverSynced(t *testing.T) {
	for seed := range uint64(20) {
		disk, failing := memfs.New(), false
		at, next := storage.EntryID{Term: 1, Index: 3}, storage.Record{Term: 1, Entries: entries(1, 4, 4)}
		first := must(open(disk, "data", 1).Begin(nil))
		check(t, first.Reset(snapshot(at), next))
		second := must(open(disk.Mount(func(op memfs.Op, _ string) error {
			if failing && op == memfs.Sync {
				return syscall.EIO
			}
			return nil
		}), "data", 2).Begin(nil))
		check(t, second.Reset(snapshot(at), storage.Record{Term: 1}))
		failing = true
		if err := second.Append(storage.Record{Term: 1, Entries: entries(1, 4, 5)}); !errors.Is(err, syscall.EIO) {
			t.Fatal(err)
		}
		d := open(disk, "data", 3)
		check(t, d.Reclaim(anyLogCovers))
		// This disk stores the record at the next sync. Linux drops it instead.
		if left := filesEndingIn(disk, ".snapshot"); len(left) != 2 {
			t.Fatalf("[lost-write] only %q are left", left)
		}
		disk.PowerCut("data", rand.New(rand.NewPCG(seed, 3)))
		if expectNoOlder(t, d, model{term: 1, hasLog: true, base: storage.EntryID{Term: 1, Index: 4}}); t.Failed() {
			t.Fatalf("[lost-write] seed %d", seed)
		}
	}
}

func TestALogIsReclaimedThoughItsSuccessorHasFilledTheDiskToTheLastByte(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	check(t, w.run(slices.Repeat([]func() error{w.append}, 200)...))
	check(t, w.run(w.begin, func() error { return w.own.Reclaim(anyLogCovers) }, w.reset))
	disk.Limit("data", disk.Usage("data"))
	if err := w.dir.Reclaim(anyLogCovers); err != nil || len(filesEndingIn(disk, ".snapshot")) != 1 {
		t.Fatalf("[full] %q are left: %v", filesEndingIn(disk, ".snapshot"), err)
	}
	expect(t, w.dir, w.saved)
}

func TestAFileThatCannotBeDeletedDoesNotFailTheWriter(t *testing.T) {
	for _, refused := range []memfs.Op{memfs.Remove, memfs.Rename} {
		disk, refusing := memfs.New(), false
		w := populate(t, open(disk.Mount(func(op memfs.Op, _ string) error {
			if refusing && op == refused {
				return syscall.EACCES
			}
			return nil
		}), "data", 1))
		check(t, w.run(w.begin, w.reset))
		refusing = true
		check(t, w.own.Prune(false))
		refusing = false
		if !errors.Is(w.own.Undeleted(), syscall.EACCES) {
			t.Errorf("it reports %v", w.own.Undeleted())
		}
		check(t, w.run(w.append))
		expect(t, w.dir, w.saved)
	}
}

// interleave runs two calls on their own views of a disk. The first is paused before one of its
// operations until the second has ended. It reports whether the first had that many operations.
func interleave(disk *memfs.Disk, pauseAt int, prepare func(storage.FS) (first func()), second func()) bool {
	op, armed := 0, false
	first := prepare(disk.Mount(func(memfs.Op, string) error {
		if armed {
			if op++; op == pauseAt {
				second()
			}
		}
		return nil
	}))
	armed = true
	first()
	return op >= pauseAt
}

// A voter has just been seated beside its predecessor, whose log is as long. A third process prefers that log.
func TestAProcessThatPrunesAndOneThatReclaimsDoNotRemoveBothLogs(t *testing.T) {
	at := storage.EntryID{Term: 1, Index: 3}
	olderCovers := func(kept, _ storage.Copy) bool { return string(kept.Manifest) == "older" }
	for _, setAside := range []bool{false, true} {
		for pauseAt, reached := 1, true; reached; pauseAt++ {
			disk := memfs.New()
			begin := func(fs storage.FS, manifest string, seed uint64) *storage.Writer {
				own := must(open(fs, "data", seed).Begin([]byte(manifest)))
				check(t, own.Reset(snapshot(at), storage.Record{Term: 1}))
				return own
			}
			begin(disk, "older", 1)
			reached = interleave(disk, pauseAt, func(fs storage.FS) func() {
				own := begin(fs, "newer", 2)
				return func() { _ = own.Prune(setAside) }
			}, func() { _ = open(disk, "data", 3).Reclaim(olderCovers) })
			if expectNoOlder(t, open(disk, "data", 4), model{term: 1, hasLog: true, base: at}); t.Failed() {
				t.Fatalf("[lost-write] the pruning was paused at operation %d", pauseAt)
			}
		}
	}
}

func remembers(memos [][]byte, text string) bool {
	return slices.ContainsFunc(memos, func(m []byte) bool { return strings.HasPrefix(string(m), text) })
}

func TestAMemoThatIsWrittenWhileItsLogIsReclaimedIsKeptOrFails(t *testing.T) {
	for pauseAt, reached := 1, true; reached; pauseAt++ {
		disk := memfs.New()
		var err error
		reached = interleave(disk, pauseAt, func(fs storage.FS) func() {
			w := populate(t, open(fs, "data", 1))
			memo := w.dir.Memo("marks")
			check(t, errors.Join(memo.Write([]byte("first")), memo.Write([]byte("second"))))
			later := must(open(disk, "data", 2).Begin(nil))
			check(t, later.Reset(snapshot(storage.EntryID{Term: 1000, Index: 1000}), storage.Record{Term: 1000}))
			return func() { err = memo.Write([]byte("third")) }
		}, func() { check(t, open(disk, "data", 3).Reclaim(anyLogCovers)) })
		if err == nil && !remembers(must(open(disk, "data", 4).Memo("marks").Read()), "third") {
			t.Fatalf("[lost-mark] the write was paused at operation %d, and was confirmed", pauseAt)
		}
	}
}

func TestAReaderMissesNoEvidenceWhileAnotherProcessReclaims(t *testing.T) {
	for pauseAt, reached := 1, true; reached; pauseAt++ {
		disk := memfs.New()
		want, manifests := threeAttempts(t, disk)
		check(t, disk.Link("data", "linked"))
		read := func(d *storage.Dir) {
			found := must(d.ScanLogs())
			lacks := slices.ContainsFunc(manifests, func(m string) bool { return !remembers(found.Manifests, m) })
			if lacks || len(found.Damage) > 0 || found.Term != want.term || found.Log == nil || found.Log.Last != want.last() {
				t.Fatalf("[lost-write] paused at operation %d, it found %+v", pauseAt, found)
			}
			if !remembers(must(d.Memo("marks").Read()), "remembered") {
				t.Fatalf("[lost-mark] paused at operation %d, it found no memo", pauseAt)
			}
		}
		reached = interleave(disk, pauseAt, func(fs storage.FS) func() {
			return func() { read(open(fs, "data", 2)) }
		}, func() { check(t, open(disk, "data", 3).Reclaim(anyLogCovers)) })
		read(open(disk, "linked", 4))
	}
}

// A crash loop leaves hundreds of subdirectories, which the kernel lists a part at a time.
func TestALongListingMissesNoSubdirectoryThatIsBeingFenced(t *testing.T) {
	const count = 600
	folder := must(storage.OS.Open(t.TempDir()))
	defer folder.Close()
	for i := range count {
		check(t, folder.Mkdir(fmt.Sprintf("ffffffff%08x", i)))
	}
	for i := 0; i < count && !t.Failed(); i += 4 {
		var renaming sync.WaitGroup
		renaming.Go(func() {
			for n := i; n < i+4; n++ {
				_ = folder.Rename(fmt.Sprintf("ffffffff%08x", n), fmt.Sprintf("00000000%08x", n))
			}
		})
		seen := map[string]bool{}
		for _, name := range must(folder.List()) {
			seen[name[8:]] = true
		}
		if renaming.Wait(); len(seen) != count {
			t.Errorf("[lost-term] it lists %d of %d", len(seen), count)
		}
	}
}

func TestTwoProcessesThatPreferDifferentLogsDoNotReclaimBoth(t *testing.T) {
	at := storage.EntryID{Term: 1, Index: 3}
	keeping := func(manifest string) storage.Covers {
		return func(kept, _ storage.Copy) bool { return string(kept.Manifest) == manifest }
	}
	for pauseAt, reached := 1, true; reached; pauseAt++ {
		disk := memfs.New()
		for seed, manifest := range []string{"one", "other"} {
			check(t, must(open(disk, "data", uint64(seed)).Begin([]byte(manifest))).Reset(snapshot(at), storage.Record{Term: 1}))
		}
		reached = interleave(disk, pauseAt, func(fs storage.FS) func() {
			return func() { _ = open(fs, "data", 2).Reclaim(keeping("one")) }
		}, func() { _ = open(disk, "data", 3).Reclaim(keeping("other")) })
		if expectNoOlder(t, open(disk, "data", 4), model{term: 1, hasLog: true, base: at}); t.Failed() {
			t.Fatalf("[lost-write] the first was paused at operation %d", pauseAt)
		}
	}
}

// A process is killed when it has hidden a subdirectory, but has not yet synced the new name.
func TestAPowerCutBringsBackNoSubdirectoryThatAnotherProcessHasEmptied(t *testing.T) {
	for seed := range uint64(50) {
		disk := memfs.New()
		want, _ := threeAttempts(t, disk)
		_ = open(disk.Mount(func(memfs.Op, string) error {
			if slices.ContainsFunc(disk.Files("data"), func(file string) bool { return strings.Contains(file, ".gone/") }) {
				return syscall.EIO
			}
			return nil
		}), "data", 2).Reclaim(anyLogCovers)
		check(t, open(disk, "data", 3).Reclaim(func(_, _ storage.Copy) bool { return false }))
		disk.PowerCut("data", rand.New(rand.NewPCG(seed, 4)))
		if expectNoOlder(t, open(disk, "data", 4), want); t.Failed() {
			t.Fatalf("[damage] seed %d", seed)
		}
	}
}

// A joiner does what a process does to its directory, until it is killed. It adds to floor all that it is told is stored.
type joiner struct {
	t      *testing.T
	dir    *storage.Dir
	name   string
	random *rand.Rand
	prunes bool
	floor  *confirmed
}

type confirmed struct {
	last, term       uint64
	manifests, memos []string
}

// expectIn checks a scan that began after all of c had been confirmed.
func (c confirmed) expectIn(t *testing.T, found storage.Contents) {
	if len(found.Damage) > 0 || found.Term < c.term || found.Log == nil || found.Log.Last.Index < c.last {
		t.Errorf("term %d and entry %d were confirmed, but it found damage %q, term %d and %+v", c.term, c.last, found.Damage, found.Term, found.Log)
	}
	for _, manifest := range c.manifests {
		if !slices.ContainsFunc(found.Manifests, func(m []byte) bool { return string(m) == manifest }) {
			t.Errorf("the manifest of %s is lost", manifest)
		}
	}
}

func (j *joiner) run() {
	r, floor := j.random, j.floor
	if j.prunes {
		floor = &confirmed{} // pruning is meant to drop evidence, so only the first log's entries must stay
	}
	if r.IntN(3) == 0 {
		_ = j.dir.Reclaim(anyLogCovers)
	}
	own, err := j.dir.Begin([]byte(j.name))
	if err != nil {
		return
	}
	defer own.Close()
	floor.manifests = append(floor.manifests, j.name)
	before := *j.floor
	found, err := j.dir.ScanLogs()
	if err != nil {
		return
	}
	if before.expectIn(j.t, found); found.Log == nil {
		return
	}
	last, term, memo := found.Log.Last.Index, found.Term, j.dir.Memo(j.name)
	reset := func() error {
		_ = own.Reclaim(anyLogCovers)
		return own.Reset(snapshot(storage.EntryID{Term: 1, Index: last}), storage.Record{Term: term})
	}
	for err = reset(); err == nil; {
		floor.last, floor.term = max(floor.last, last), max(floor.term, term)
		switch r.IntN(9) {
		case 0:
			return
		case 1:
			err = reset()
		case 2:
			err = own.Checkpoint(snapshot(storage.EntryID{Term: 1, Index: last}))
		case 3:
			term++
			err = own.Append(storage.Record{Term: term})
		case 4:
			if text := fmt.Sprint(j.name, " ", r.Uint64()); memo.Write([]byte(text)) == nil {
				floor.memos = append(slices.DeleteFunc(floor.memos, func(m string) bool { return strings.HasPrefix(m, j.name+" ") }), text)
			}
		case 5:
			if j.prunes {
				err = own.Prune(false)
			}
		default:
			last++
			err = own.Append(storage.Record{Term: term, Entries: entries(1, last, last)})
		}
	}
}

func TestThreeProcessesThatJoinAndAreKilledLoseNothingInAPowerCut(t *testing.T) {
	for seed := range 50 * crashSeeds() {
		disk, random := memfs.New(), rand.New(rand.NewPCG(seed, 5))
		floor := &confirmed{last: 3, term: 1}
		check(t, must(open(disk, "data", 0).Begin(nil)).Reset(snapshot(storage.EntryID{Term: 1, Index: 3}), storage.Record{Term: 1}))
		pruning, cut, started := seed%2 == 0, false, uint64(0)
		var resumes []func() bool
		var stops []func()
		for range 3 {
			resume, stop := coroutine(func(yield func()) {
				for !cut {
					started++
					left := random.IntN(600)
					j := joiner{t: t, name: fmt.Sprint("process", started), random: random, prunes: pruning, floor: floor}
					j.dir = open(disk.Mount(func(memfs.Op, string) error {
						if yield(); cut || left == 0 {
							return syscall.EIO
						}
						left--
						return nil
					}), "data", started)
					j.run()
				}
			})
			resumes, stops = append(resumes, resume), append(stops, stop)
		}
		for range random.IntN(100) {
			resume := resumes[random.IntN(3)]
			for range 1 + random.IntN(1<<random.IntN(9)) {
				resume()
			}
		}
		cut = true
		for _, stop := range stops {
			stop()
		}
		disk.PowerCut("data", random)

		d := open(disk, "data", started+1)
		floor.expectIn(t, must(d.ScanLogs()))
		for _, text := range floor.memos {
			if name, _, _ := strings.Cut(text, " "); !remembers(must(d.Memo(name).Read()), text) {
				t.Errorf("the memo %q is lost", text)
			}
		}
		if t.Failed() {
			t.Fatalf("[lost-write] seed %d", seed)
		}
	}
}

func TestRoomIsKeptForARestartOnAFullDisk(t *testing.T) {
	disk, at := memfs.New(), storage.EntryID{Term: 1, Index: 3}
	for seed := range uint64(3) {
		d := open(disk, "data", seed)
		d.RestartBytes = 1 << 20
		d.FreeRestartRoom()
		check(t, d.Reclaim(anyLogCovers))
		own, err := d.Begin([]byte("manifest"))
		check(t, err)
		check(t, own.Reset(snapshot(at), storage.Record{Term: 1}))
		check(t, own.Prune(false))
		own.Close()
		disk.Limit("data", disk.Usage("data"))
	}
}

func TestNoLogIsGivenUpForACopyThatHasYetToReachTheDevice(t *testing.T) {
	for seed := range uint64(20) {
		disk, at := memfs.New(), storage.EntryID{Term: 1, Index: 3}
		for i, dir := range []string{"data", "backup"} {
			own := must(open(disk, dir, uint64(i)).Begin(nil))
			check(t, own.Reset(snapshot(at), storage.Record{Term: 1, Entries: entries(1, 4, 4+uint64(i))}))
			own.Close()
		}
		root := must(disk.Open("data"))
		for _, file := range disk.Files("backup") { // as cp does it, with no sync
			subdir := path.Base(path.Dir(file))
			_ = root.Mkdir(subdir)
			must(must(must(root.Folder(subdir)).Create(path.Base(file))).Write(must(disk.ReadFile(file))))
		}
		check(t, open(disk, "data", 2).Reclaim(anyLogCovers))
		left := filesEndingIn(disk, ".snapshot")
		disk.PowerCut("data", rand.New(rand.NewPCG(seed, 0)))
		if c := must(open(disk, "data", 3).ScanLogs()); len(left) != 1 || c.Log == nil || c.Log.Last.Index < 4 {
			t.Fatalf("[lost-write] seed %d: %q were left, and the damage is %v", seed, left, c.Damage)
		}
	}
}

func TestOpenBugAnotherProgramTakesTheRoomThatWasKeptForARestart(t *testing.T) {
	disk := memfs.New()
	start := func(seed uint64, meanwhile func()) error {
		d := open(disk, "data", seed)
		d.RestartBytes = 1 << 20
		d.FreeRestartRoom()
		check(t, d.Reclaim(anyLogCovers))
		meanwhile()
		own, err := d.Begin([]byte("manifest"))
		if err != nil {
			return err
		}
		defer own.Close()
		check(t, own.Reset(snapshot(storage.EntryID{Term: 1, Index: 3}), storage.Record{Term: 1}))
		return own.Prune(false)
	}
	fill := func() { disk.Limit("data", disk.Usage("data")) }
	check(t, start(0, func() {}))
	fill()
	err := start(1, fill)
	openbug.Shows(t, errors.Is(err, syscall.ENOSPC), "a restart that has freed its room gets %v", err)
}
