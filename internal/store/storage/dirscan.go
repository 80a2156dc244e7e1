package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// maxScanAttempts bounds the attempts to read a directory that keeps changing. A live writer
// renames a file at most every few milliseconds, and that spoils an attempt only while it is opening files.
const maxScanAttempts = 50

// On a slow disk those attempts could take many minutes, so after the first few they are bounded by time too.
const minScanAttempts, maxScanTime = 3, 10 * time.Second

// ErrChanging means that a name went away between being listed and being opened. Callers
// see it only if that has happened in every attempt.
var ErrChanging = errors.New("another process keeps changing it")

// ReadManifests returns the manifests and identities, and any damage to them. It reads no log.
func (d *Dir) ReadManifests() (Contents, error) { return d.scanUntilStable(false, nil) }

// ScanLogs verifies every checksum and returns what it found, holding one record in memory at a time.
// The log is at least as long as any that was confirmed before the call, unless there is Damage.
// Other processes may be writing, compacting and pruning meanwhile.
func (d *Dir) ScanLogs() (Contents, error) { return d.scanUntilStable(true, nil) }

// scanUntilStable reports damage only when two attempts in a row find the same. A race with a writer
// can make a file seem to be missing, but names are never reused, so not the same file twice.
func (d *Dir) scanUntilStable(logs bool, cache *ScanCache) (Contents, error) {
	var suspected []string
	began := d.Clock()
	for attempt := range maxScanAttempts {
		if attempt >= minScanAttempts && d.Clock()-began > maxScanTime {
			break
		}
		a := dirScan{logs: logs, cache: cache}
		switch err := a.directory(d); {
		case errors.Is(err, ErrChanging):
		case err != nil:
			return Contents{}, fmt.Errorf("reading %s: %w", d.path, err)
		case len(a.Damage) == 0 || slices.Equal(a.Damage, suspected):
			return a.Contents, nil
		}
		suspected = a.Damage
	}
	return Contents{}, fmt.Errorf("reading %s: %w", d.path, ErrChanging)
}

// A dirScan is one attempt to read a directory.
type dirScan struct {
	Contents
	logs  bool
	cache *ScanCache // may be nil
}

func (a *dirScan) directory(d *Dir) error {
	root, err := d.fs.Open(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer root.Close()
	names, err := root.List()
	for _, name := range names {
		if err == nil && (d.Aside == "" && isSubdir(name) || d.Aside == name) {
			err = a.subdirectory(d, root, name)
			if isCorrupt(err) {
				a.reportCorrupt(d, names, name, err)
				err = nil
			}
		}
	}
	// A subdirectory has been pruned, so another one has replaced it. This attempt may have
	// read that other one before it was complete, and must be repeated.
	if errors.Is(err, fs.ErrNotExist) {
		return ErrChanging
	}
	return err
}

func (a *dirScan) subdirectory(d *Dir, root Folder, name string) error {
	sub, err := d.openSubdir(root, name)
	if err != nil {
		return ignoreNotDir(err)
	}
	defer sub.close()
	manifest, err := sub.readManifest()
	if isDamage(err) {
		barred, unread := d.isBarred(name)
		a.Barred, err = a.Barred || barred, cmp.Or(corruption(root, name), unread, err)
	}
	if err != nil {
		return a.report(err)
	}
	if manifest.id != d.id {
		if !slices.Contains(a.Foreign, manifest.id) {
			a.Foreign = append(a.Foreign, manifest.id)
		}
		return nil
	}
	a.Manifests = append(a.Manifests, manifest.value)
	if !a.logs {
		return nil
	}

	scan := logScan{sub: sub, cache: a.cache}
	if err := scan.run(); err != nil {
		return err
	}
	a.Term = max(a.Term, scan.term)
	a.keepBestLog(scan.found, scan.damage != nil)
	return a.report(scan.damage)
}

// report records damage, and returns any other error.
func (a *dirScan) report(err error) error {
	if d, ok := errors.AsType[*damage](err); ok {
		a.Damage = append(a.Damage, d.Error())
		return nil
	}
	return err
}

// keepBestLog keeps the log that ends later. Between equals it prefers an undamaged one,
// and then the one with the higher commit index.
func (a *dirScan) keepBestLog(f *LogInfo, damaged bool) {
	if f == nil {
		return
	}
	f.Damaged = damaged
	var better bool
	switch best := a.Log; {
	case best == nil:
		better = true
	case f.Last != best.Last:
		better = f.Last.Compare(best.Last) > 0
	case damaged != best.Damaged:
		better = !damaged
	default:
		better = f.Commit > best.Commit
	}
	if better {
		a.Log = f
	}
}
