package datadir

import (
	"flag"
	mathrand "math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

var runs = flag.Int("runs", 300, "how many random runs to make of processes that share a directory")

// interleave runs processes on one disk, switching between them at random operations. Some operations
// fail, and some processes die. Half the runs end in a power cut.
func interleave(disk *memfs.Disk, random *mathrand.Rand, processes ...func(*Dir)) {
	turns, yielded := make([]chan struct{}, len(processes)), make(chan bool)
	for i, run := range processes {
		turn, failsAt, diesAt, op := make(chan struct{}), random.IntN(200), random.IntN(300), 0
		failure := []error{syscall.EIO, syscall.ENOSPC, syscall.EPERM}[random.IntN(3)]
		turns[i] = turn
		go func() {
			<-turn
			run(processOn(disk.Mount(func(memfs.Op, string) error {
				op++
				if op >= diesAt {
					return syscall.EIO
				}
				if random.IntN(25) == 0 {
					yielded <- false
					<-turn
				}
				if op == failsAt {
					return failure
				}
				return nil
			})))
			yielded <- true
		}()
	}
	for len(turns) > 0 {
		i := random.IntN(len(turns))
		turns[i] <- struct{}{}
		if ended := <-yielded; ended {
			turns = slices.Delete(turns, i, i+1)
		}
	}
	if random.IntN(2) == 0 {
		disk.PowerCut("data", random)
	}
}

func reclaiming(d *Dir) { _ = d.Reclaim() }

// joining does on the disk what a process does from its promise or its admission until it has been seated.
func joining(m Manifest, r *replica.Replica) func(*Dir) {
	return func(d *Dir) {
		defer d.Close()
		if d.Begin(m) != nil {
			return
		}
		_ = d.Reclaimer()()
		snapshot, view := r.WholeSnapshot(nil)
		defer view.Close()
		if d.Own.Reset(snapshot, storage.Record{Term: r.Applied.Term, Commit: r.Applied.Index}) != nil ||
			d.Amend(func(m *Manifest) { m.Seated = true }) != nil || d.Pruner(r.Roster, r.Applied)() != nil || !d.HasSetAside() {
			return
		}
		_ = d.Amend(func(m *Manifest) { m.SetAside, m.UnlessContinued = false, false })
	}
}

// holds reports whether a sound log that ends at this entry is in the directory, or has been set aside there.
func holds(disk *memfs.Disk, last storage.EntryID) bool {
	return slices.ContainsFunc(disk.Files("data"), func(file string) bool {
		if !strings.HasSuffix(file, ".snapshot") {
			return false
		}
		subdir := path.Dir(file)
		if strings.HasSuffix(subdir, ".gone") {
			return false
		}
		defer disk.RemoveAll("alone")
		_ = disk.Copy(subdir, "alone/0123456789abcdef")
		found, err := storage.Open(disk, "alone", storage.Identity{}, nil).ScanLogs()
		return err == nil && found.Log != nil && !found.Log.Damaged && found.Log.Last == last
	})
}

func TestASalvageBesideOtherProcessesLeavesALog(t *testing.T) {
	for seed := range uint64(*runs) {
		random, disk := mathrand.New(mathrand.NewPCG(seed, 1)), memfs.New()
		own := Manifest{Seals: []roster.Seal{{1}}, SetAside: seed%3 == 0}
		stored, memory := foundedBy(true), foundedBy(true, false)
		leaveLog(t, disk, own, stored)
		salvaging := func(d *Dir) {
			s := &Salvage{Replica: memory, Manifest: own, Stored: []storage.EntryID{stored.Applied, memory.Applied, memory.Applied}[random.IntN(3)]}
			d.WasFull = random.IntN(2) == 0
			for range 2 {
				if d.WriteSalvage(s, 1000) == nil {
					break
				}
				d.Discard()
			}
			d.Close()
		}
		for range 2 {
			interleave(disk, random, salvaging, reclaiming, reclaiming, joining(own, foundedBy(true, false)))
			found, err := processOn(disk).Disk.Rescan(nil)
			if err != nil || found.Log == nil || len(found.Damage) > 0 {
				t.Fatalf("[lost-write] seed %d: a log is left: %v; damage: %v; error: %v", seed, found.Log != nil, found.Damage, err)
			}
		}
	}
}

func TestInterruptedRestoresKeepTheLogThatTheyGiveUp(t *testing.T) {
	for seed := range uint64(*runs) {
		random, disk := mathrand.New(mathrand.NewPCG(seed, 2)), memfs.New()
		old := foundedBy(true, false)
		leaveLog(t, disk, Manifest{SetAside: seed%2 == 0, UnlessContinued: seed%4 == 0, Seated: seed%3 > 0}, old)
		restored := func() *replica.Replica { return foundedBy(true, false, true) }
		rejoining := func(d *Dir) {
			found, err := d.Disk.Rescan(nil)
			if err != nil || found.Log == nil || found.Log.Last != restored().Applied {
				return
			}
			joining(Manifest{SetAside: maySetAllAside(d.Disk)}, restored())(d)
		}
		for range 3 {
			interleave(disk, random, joining(Manifest{SetAside: true}, restored()), reclaiming, rejoining)
			interleave(disk, random, rejoining, reclaiming)
			if !holds(disk, old.Applied) {
				t.Fatalf("[lost-write] seed %d: only these are left: %v", seed, disk.Files("data"))
			}
		}
	}
}

func unableToRename(disk *memfs.Disk, subdir string) *Dir {
	return processOn(disk.Mount(func(op memfs.Op, name string) error {
		if op == memfs.Rename && name == subdir {
			return syscall.EPERM
		}
		return nil
	}))
}

func TestRestartsSetNoMoreLogsAsideWhileOneCannotBeRenamed(t *testing.T) {
	disk, old := memfs.New(), foundedBy(true)
	leaveLog(t, disk, Manifest{Seated: true}, old)
	subdir := path.Dir(disk.Files("data")[0])
	eras := []bool{true, true}
	joining(Manifest{SetAside: true}, foundedBy(eras...))(unableToRename(disk, subdir))
	for range 3 {
		eras = append(eras, false)
		next := unableToRename(disk, subdir)
		joining(Manifest{SetAside: maySetAllAside(next.Disk)}, foundedBy(eras...))(next)
	}
	if countLogs(disk) != 2 || !holds(disk, old.Applied) {
		t.Fatalf("the restarts have left %v", disk.Files("data"))
	}
	joining(Manifest{SetAside: true}, foundedBy(append(eras, true)...))(unableToRename(disk, subdir))
	if !holds(disk, foundedBy(eras...).Applied) {
		t.Errorf("[lost-write] a second restore has left only %v", disk.Files("data"))
	}
}

func TestOpenBugLogsThatWereSetAsideAreNeverDeleted(t *testing.T) {
	disk, eras := memfs.New(), []bool{}
	for range 10 {
		eras = append(eras, true)
		joining(Manifest{SetAside: true}, foundedBy(eras...))(processOn(disk))
	}
	reclaiming(processOn(disk))
	openbug.Shows(t, countLogs(disk) == 10, "a voter that lacks room keeps the logs of all ten restores")
}

// The restore may not rename the old subdirectory. Then its permissions are mended, and the voter is restarted.
func TestALogThatCouldNotBeSetAsideIsNotDeletedLater(t *testing.T) {
	disk, old, restored := memfs.New(), foundedBy(true), foundedBy(true, true)
	leaveLog(t, disk, Manifest{Seated: true}, old)
	joining(Manifest{SetAside: true}, restored)(unableToRename(disk, path.Dir(disk.Files("data")[0])))
	if countLogs(disk) != 2 {
		t.Fatalf("the restore has left %v", disk.Files("data"))
	}
	next := processOn(disk)
	joining(Manifest{SetAside: maySetAllAside(next.Disk)}, restored)(next)
	if !holds(disk, old.Applied) || maySetAllAside(next.Disk) {
		t.Errorf("[lost-write] the old log is gone, or the order still stands: %v", disk.Files("data"))
	}
}

// One process dies at each of its operations in turn. After the power cut, another removes what that one had hidden.
func TestAPowerCutDuringPruningGivesNoSubdirectoryTwoNames(t *testing.T) {
	for chosen, reached := 1, true; reached; chosen++ {
		for seed := range uint64(8) {
			disk, op := memfs.New(), 0
			leaveLog(t, disk, Manifest{}, foundedBy(true))
			joining(Manifest{Trial: true}, foundedBy(true, false))(processOn(disk.Mount(func(memfs.Op, string) error {
				op++
				if op >= chosen {
					return syscall.EIO
				}
				return nil
			})))
			reached = op >= chosen
			disk.PowerCut("data", mathrand.New(mathrand.NewPCG(seed, uint64(chosen))))
			reclaiming(processOn(disk))
			if found, err := processOn(disk).Disk.Rescan(nil); err != nil || len(found.Damage) > 0 {
				t.Fatalf("[refused] operation %d, seed %d: damage: %v; error: %v", chosen, seed, found.Damage, err)
			}
		}
	}
}
