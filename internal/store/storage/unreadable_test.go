package storage_test

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// A process reads, reclaims and prunes, and each of its looks fails in turn: once, or at that path from then on.
func TestAFailedLookIsNeverTakenForNothing(t *testing.T) {
	for _, failure := range []error{syscall.EACCES, syscall.EIO, syscall.EMFILE} {
		for _, how := range []string{"once", "for good", "for good, with the old log set aside"} {
			for chosen, reached := 1, true; reached; chosen++ {
				disk, looks, spoiled := memfs.New(), 0, ""
				w := populate(t, open(disk, "data", 1))
				check(t, w.dir.Memo("marks").Write([]byte("remembered")))
				w.close()
				w.dir = open(disk.Mount(func(op memfs.Op, at string) error {
					if !slices.Contains(memfs.Looks, op) {
						return nil
					}
					looks++
					if look := string(op) + path.Base(at); looks == chosen || look == spoiled && how != "once" {
						spoiled = look
						return failure
					}
					return nil
				}), "data", 2)

				memo := w.dir.Memo("marks")
				memo.OnPrune(func(files [][]byte) error { return memo.Write(files[0]) })
				if files, err := memo.Read(); err == nil && !remembers(files, "remembered") {
					t.Fatalf("[false-answer] %s fails %s with %q, and the memo seems empty", spoiled, how, failure)
				}
				found, err := w.dir.ScanLogs()
				if err == nil && len(found.Damage) == 0 && (found.Log == nil || found.Log.Last != w.saved.last() || found.Term != w.saved.term) {
					t.Fatalf("[false-answer] %s fails %s with %q, and the scan finds %+v", spoiled, how, failure, found)
				}
				if w.run(w.begin, w.reset) == nil {
					_ = w.own.Reclaim(anyLogCovers)
					_ = w.own.Prune(strings.HasSuffix(how, "aside"))
				}
				after := open(disk, "data", 3)
				if !remembers(must(after.Memo("marks").Read()), "remembered") || must(after.ScanLogs()).Log == nil {
					t.Fatalf("[false-answer] %s fails %s with %q, and the memo or the log is lost", spoiled, how, failure)
				}
				reached = looks >= chosen
			}
		}
	}
}

func TestAMemoWhoseFirstWriteFailedSurvivesAPowerCutAfterTheNext(t *testing.T) {
	for seed := range uint64(20) {
		disk, failing := memfs.New(), false
		w := populate(t, open(disk.Mount(func(op memfs.Op, _ string) error {
			if failing && op == memfs.Write {
				failing = false
				return syscall.ENOSPC
			}
			return nil
		}), "data", 1))
		memo := w.dir.Memo("marks")
		failing = true
		_ = memo.Write([]byte("lost"))
		check(t, memo.Write([]byte("remembered")))
		disk.PowerCut("data", rand.New(rand.NewPCG(seed, 1)))
		if !remembers(must(memo.Read()), "remembered") {
			t.Fatalf("[false-receipt] seed %d: the memo is lost", seed)
		}
	}
}

func TestAFileWithANewTimeIsJudgedByItsBytes(t *testing.T) {
	for _, rotted := range []bool{false, true} {
		disk := memfs.New()
		w := populate(t, open(disk, "data", 1))
		const chunks = 8
		large := storage.Snapshot{At: w.saved.last(), Next: give(slices.Repeat([]string{strings.Repeat("x", 1<<20)}, chunks))}
		check(t, w.own.Reset(large, storage.Record{}))
		for _, file := range disk.Files("data") {
			check(t, disk.Touch(file))
		}
		if rotted {
			check(t, disk.FlipBit(filesEndingIn(disk, ".snapshot")[0], 8*(chunks<<20)))
		}
		w.dir.SegmentBytes = 1
		check(t, w.own.Append(storage.Record{Term: 1000}))
		check(t, w.own.Check()) // which must not read so much at once
		var err error
		for range 2 * chunks {
			err = w.own.Check()
		}
		if rotted != (err != nil) || rotted && !errors.Is(err, storage.ErrDisturbed) {
			t.Errorf("[durability] with a changed byte: %v, the check returns %v", rotted, err)
		}
	}
}

// A Check runs on the voter's loop, so a sync there would silence a voter whose disk is slow.
func TestACheckDuringAnAppendOnlyStats(t *testing.T) {
	var w *writer
	appending, checking := false, false
	w = withZerosAhead(t, memfs.New().Mount(func(op memfs.Op, _ string) error {
		if checking && op != memfs.Stat {
			t.Errorf("the check calls %s", op)
		}
		if appending && op == memfs.Sync {
			appending, checking = false, true
			check(t, w.own.Check())
			checking = false
		}
		return nil
	}))
	check(t, w.run(w.append))
	appending = true
	check(t, w.run(w.append))
}

// An old copy that is written over the files without cutting them short leaves the newest records. The next append then hides the new time.
func TestAnOldCopyOverTheStartOfABusyLogIsNoticed(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		disk := memfs.New()
		w := withZerosAhead(t, disk)
		for _, file := range disk.Files("data") {
			check(t, disk.Touch(file))
		}
		if segment := openSegment(disk, w); isOld {
			check(t, disk.FlipBit(segment, 8*must(disk.Stat(segment)).Size/4))
		}
		check(t, w.run(w.append))
		if err := w.own.Check(); isOld != errors.Is(err, storage.ErrDisturbed) || !isOld && err != nil {
			t.Errorf("[durability] with a changed byte: %v, the check returns %v", isOld, err)
		}
	}
}

func TestAHoleLateInABusyLogIsNoticedByTheFirstCheck(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	w.dir.SegmentBytes, w.dir.AheadBytes = 16<<20, 0
	for i := range uint64(8) {
		index := w.saved.last().Index + 1 + i
		r := storage.Record{Term: w.saved.term, Entries: entries(w.saved.term, index, index), Commit: w.saved.commit}
		r.Entries[0].Data = make([]byte, 1<<20)
		check(t, w.own.Append(r))
	}
	for _, file := range disk.Files("data") {
		check(t, disk.Touch(file))
	}
	segment := openSegment(disk, w)
	check(t, disk.FlipBit(segment, 8*must(disk.Stat(segment)).Size*2/3))
	if err := w.own.Check(); !errors.Is(err, storage.ErrDisturbed) {
		t.Errorf("[durability] the check returns %v", err)
	}
}
