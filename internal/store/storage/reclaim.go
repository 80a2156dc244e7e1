package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// An attempt to join a group may write a whole copy of the data, and only a seated voter prunes. So
// before it writes a copy, a process reclaims the room that earlier attempts have left in use:
//
//   - drafts, spares, files that a newer snapshot has made obsolete, and half-removed subdirectories;
//   - each log that another log covers. Its subdirectory gives way to a stub, which has the same
//     manifest, memos and highest term, so that a scan finds the same evidence as before.
//
// The owner of any of these may be alive, and another process may be reclaiming too. So a log is first
// fenced: its subdirectory gets a new name, under which scans still read it, but after which its owner
// can confirm no write. Only then is it judged. A fenced log never covers another, and the one that does
// must still have its name after the fencing. So two logs are never each removed for the sake of the other.
// Prune follows the same rule, with its own log as the one that is kept.

// fencedPrefix begins the name of a fenced subdirectory, which is otherwise an ordinary name.
const fencedPrefix = "00000000"

func fencedName(name string) string { return fencedPrefix + name[len(fencedPrefix):] }

// A Copy is an undamaged log, with the manifest of its subdirectory.
type Copy struct {
	Manifest []byte
	*LogInfo
}

// Covers reports whether the log kept makes another one needless.
type Covers func(kept, other Copy) bool

// Reclaim frees room in the subdirectories that were there before Begin made this one. It goes on
// past errors, and they do not disturb the Writer. It must not overlap Prune.
func (o *Writer) Reclaim(covers Covers) (problems error) {
	_ = o.do("reclaiming room", func() error { // the next call will report a Writer that has stopped
		problems = o.reclaim(covers)
		// This log may grow beside an older one until the disk is full, and the older one could then never be replaced by a stub.
		o.reserve(min(reserveBytes, o.earlierBytes/16))
		return nil
	})
	return problems
}

// Reclaim is [Writer.Reclaim] for a process that may have no room for a subdirectory of its own.
func (d *Dir) Reclaim(covers Covers) error {
	o, err := d.newWriter()
	if err != nil {
		return err
	}
	defer o.release()
	if err := o.list(); err != nil {
		return err
	}
	// Whoever hid a subdirectory may have died before it synced the name. A power cut must not bring one back emptied.
	if err := o.root.Sync(); err != nil {
		return err
	}
	return o.reclaim(covers)
}

// reserveName is that of a spare, so the next process to reclaim removes it first.
const reserveName, reserveBytes = "0000-00000000" + openSuffix + spareSuffix, 64 << 10

// reserve keeps room for the next process, if there is any.
func (o *Writer) reserve(size int64) {
	if size == 0 {
		return
	}
	file, err := o.folder.Create(reserveName)
	if err != nil {
		return // it has one already, or is about to find that it has no room
	}
	defer file.Close()
	if file.Zero(0, size) != nil {
		_ = o.folder.Remove(reserveName)
	}
}

// An attempt is a subdirectory in which somebody has begun to write a log.
type attempt struct {
	name     string
	manifest []byte
	term     uint64
	log      *LogInfo // nil if its first snapshot was never finished
	damaged  bool
}

func (o *Writer) reclaim(covers Covers) error {
	var problems []error
	note := func(name string, err error) {
		if err := ignoreNotDir(err); err != nil && !errors.Is(err, fs.ErrNotExist) && !isDamage(err) {
			problems = append(problems, fmt.Errorf("reclaiming room in %s/%s: %w", o.dir.path, name, err))
		}
	}
	var finished, unfinished []string
	o.earlierBytes = 0
	for _, name := range o.earlier {
		if isLeftover(name) && strings.HasSuffix(name, goneSuffix) {
			note(name, o.removeFolder(name))
		} else if isSubdir(name) {
			snapshots, segments, err := o.removeScraps(name)
			note(name, err)
			for _, file := range slices.Concat(snapshots, segments) {
				info, _ := o.dir.fs.Stat(filepath.Join(o.dir.path, name, file.String()))
				o.earlierBytes += info.Size
			}
			if len(snapshots) > 0 {
				finished = append(finished, name)
			} else if len(segments) > 0 && segments[0].series == 0 && segments[len(segments)-1].series > 0 {
				unfinished = append(unfinished, name)
			}
		}
	}
	for _, name := range unfinished {
		note(name, o.replaceWithStub(name, nil, covers, nil))
	}
	if len(finished) < 2 {
		return errors.Join(problems...) // as in any ordinary restart, so the log is not read again
	}

	var logs []*attempt
	cache := &ScanCache{} // logs that were kept share most of their files
	for _, name := range finished {
		a, err := o.readAttempt(name, cache)
		note(name, err)
		if err == nil && !a.damaged && a.log != nil {
			logs = append(logs, a)
		}
	}
	slices.SortStableFunc(logs, func(a, b *attempt) int { // the worst first, and of equals the largest
		return cmp.Or(a.log.Last.Compare(b.log.Last), cmp.Compare(a.log.Commit, b.log.Commit), cmp.Compare(b.log.Bytes, a.log.Bytes))
	})
	for _, a := range slices.Clone(logs) {
		for _, kept := range slices.Backward(logs) {
			if kept != a && kept.covers(a, covers) {
				note(a.name, o.replaceWithStub(a.name, kept, covers, cache))
				logs = slices.DeleteFunc(logs, func(other *attempt) bool { return other == a })
				break
			}
		}
	}
	return errors.Join(problems...)
}

// covers does not count on a log's last record, whose sync may have failed.
func (a *attempt) covers(other *attempt, covers Covers) bool {
	durable := *a.log
	durable.Last = a.log.synced
	return !strings.HasPrefix(a.name, fencedPrefix) && durable.Last.Compare(other.log.Last) >= 0 &&
		covers(Copy{a.manifest, &durable}, Copy{other.manifest, other.log})
}

// removeScraps removes the files of a subdirectory that no scan reads, and returns the names of the log's
// files as it found them. A live owner does without a spare, and fails if it loses any other of these.
func (o *Writer) removeScraps(name string) (snapshots, segments []fileName, err error) {
	sub, err := o.dir.openSubdir(o.root, name)
	if err != nil {
		return nil, nil, err
	}
	defer sub.close()
	if manifest, err := sub.readManifest(); err != nil || manifest.id != o.dir.id {
		return nil, nil, err
	}
	listed, err := sub.folder.List()
	if err != nil {
		return nil, nil, err
	}
	snapshots, segments = sortFiles(listed)
	obsolete := sub.obsoleteFiles(snapshots, segments)
	for _, file := range listed {
		stem := strings.TrimSuffix(strings.TrimSuffix(file, spareSuffix), newSuffix)
		if n, ok := parseFileName(stem); ok && (stem != file || slices.Contains(obsolete, n)) {
			if failed := o.dir.remove(sub.folder, file, true); !goneOrInUse(failed) {
				err = failed
			}
		}
	}
	return snapshots, segments, err
}

// obsoleteFiles returns those that the owner was about to give up when it stopped, having just named a snapshot.
func (s *subdir) obsoleteFiles(snapshots, segments []fileName) []fileName {
	if len(snapshots) < 2 {
		return nil
	}
	newest := snapshots[len(snapshots)-1]
	r, err := s.openLogFile(newest)
	if err != nil {
		return nil
	}
	head, err := readSnapshotHead(r)
	if err != nil || s.folder.Sync() != nil {
		return nil
	}
	needed := func(n fileName) bool { return n.compare(fileName{series: newest.series, number: head.first}) >= 0 }
	return slices.Concat(snapshots[:len(snapshots)-1], slices.DeleteFunc(slices.Clone(segments), needed))
}

// readAttempt verifies a subdirectory of this identity.
func (o *Writer) readAttempt(name string, cache *ScanCache) (*attempt, error) {
	if err := o.stopped(); err != nil {
		return nil, err
	}
	scan := dirScan{logs: true, cache: cache}
	if err := scan.subdirectory(o.dir, o.root, name); err != nil {
		return nil, err
	}
	if len(scan.Damage) > 0 || len(scan.Manifests) == 0 {
		return &attempt{name: name, damaged: true}, nil
	}
	return &attempt{name: name, manifest: scan.Manifests[0], term: scan.Term, log: scan.Log}, nil
}

// fence durably renames a subdirectory, and returns its new name.
func (o *Writer) fence(name string) (string, error) {
	fenced := fencedName(name)
	if fenced != name {
		if err := o.root.Rename(name, fenced); err != nil {
			return name, err
		}
	}
	return fenced, o.root.Sync()
}

// replaceWithStub fences a subdirectory, and replaces it if it then has no log, or one that kept covers.
func (o *Writer) replaceWithStub(name string, kept *attempt, covers Covers, cache *ScanCache) error {
	if err := o.stopped(); err != nil {
		return err
	}
	fenced, err := o.fence(name)
	if err != nil {
		return err
	}
	a, err := o.readAttempt(fenced, cache)
	if err != nil || a.damaged || a.log != nil && (kept == nil || !kept.covers(a, covers)) {
		return err
	}
	if a.log != nil {
		if err := o.syncSubdir(kept); err != nil {
			return err
		}
	}
	if err := o.writeStub(a); err != nil {
		return err
	}
	gone, err := o.hideSubdir(fenced, goneSuffix)
	if err != nil {
		return err
	}
	return o.removeFolder(gone)
}

// syncSubdir fails if the subdirectory has lost its name. Its owner may have died before it synced its files' names,
// and nothing may have synced the files themselves if they are an operator's fresh copy.
func (o *Writer) syncSubdir(a *attempt) error {
	folder, err := o.root.Folder(a.name)
	if err != nil {
		return err
	}
	defer folder.Close()
	names, err := folder.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, ofLog := parseFileName(name); !ofLog && name != manifestName {
			continue
		}
		file, err := folder.Open(name)
		if err != nil {
			return err
		}
		err = file.Sync()
		file.Close()
		if err != nil {
			return err
		}
	}
	return folder.Sync()
}

// writeStub durably makes a subdirectory with all that an attempt has but its log. Prune will remove it.
func (o *Writer) writeStub(a *attempt) error {
	from, err := o.root.Folder(a.name)
	if err != nil {
		return err
	}
	defer from.Close()
	stub, err := o.dir.newWriter()
	if err != nil {
		return err
	}
	stub.root = o.root
	defer func() {
		stub.root = nil
		stub.release()
	}()
	if err := stub.makeSubdir(a.manifest, Record{Term: a.term}); err != nil {
		return err
	}
	if err := copyMemos(from, stub.folder); err != nil {
		stub.discard()
		return err
	}
	o.earlier = append(o.earlier, stub.name)
	return nil
}
