package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/backup"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

var everyHashSlot = []keyspace.Range{{Last: keyspace.HashSlots - 1}}

// Salvage saves the log from which each stopped group would be recovered. It changes nothing, and leaves the groups that serve alone.
func Salvage(ctx context.Context, c *admin.Client, o BackupOptions) (*backup.Backup, error) {
	key, err := c.Config.OperatorKey()
	if err != nil {
		return nil, err
	}
	found := recovery.ExamineStopped(ctx, c)
	for _, f := range found {
		if f.Err != nil {
			return nil, fmt.Errorf("group %d: %w", f.Group.Number, f.Err)
		} else if len(f.Survey.Sides) > 0 {
			return nil, fmt.Errorf("the disks of group %d hold several histories: see `%s`, and read a disk of the one to keep with --data",
				f.Group.Number, c.RecoverCommand(f.Group.Number))
		}
	}
	found = slices.DeleteFunc(found, func(f rescue.Finding) bool {
		return f.Survey.Serving || f.Survey.Slots[f.Survey.Winner].Last.Index == 0
	})
	if len(found) == 0 {
		return nil, errors.New("no latched group has a log: start its voters, or read their disks with --data")
	}
	return o.salvage(c.Config.Name, func(w *backup.Writer) error {
		w.SignWith(key)
		for _, f := range found {
			cut, pieces, err := recovery.OpenCopy(ctx, c, f.Group.Number, f.Survey, everyHashSlot)
			if err != nil {
				return err
			}
			if err := addCopy(ctx, w, backup.Part{Group: f.Group.Number, HashSlots: cut.HashSlots, Last: cut.Last, Descent: cut.Descent, Level: cut.Level}, pieces); err != nil {
				return err
			}
		}
		return nil
	})
}

// SalvageDisks saves, for each group in some data directories, the longest log, if all are of one era. It needs no fleet, and writes nothing to those.
// It says what it has left unread. Unless slot is nil, it reads only the logs of that slot.
func SalvageDisks(ctx context.Context, p admin.Printer, paths []string, slot *int, o BackupOptions) (*backup.Backup, error) {
	var logs []storedLog
	for _, path := range paths {
		found, err := logsIn(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		found = slices.DeleteFunc(found, func(l storedLog) bool { return slot != nil && l.Slot != *slot })
		if len(found) == 0 {
			return nil, fmt.Errorf("%s has no log of slot %d", path, *slot)
		}
		printUnread(p, path, found)
		logs = append(logs, found...)
	}
	slices.SortFunc(logs, func(a, b storedLog) int { return cmp.Or(a.Group-b.Group, b.log.Last.Compare(a.log.Last)) })
	if i := slices.IndexFunc(logs, func(l storedLog) bool { return l.Fleet != logs[0].Fleet }); i >= 0 {
		return nil, fmt.Errorf("those disks are of two fleets, %s and %s", logs[0].Fleet, logs[i].Fleet)
	}
	return o.salvage(logs[0].Fleet, func(w *backup.Writer) error {
		var latest keyspace.Lineage
		for i, l := range logs {
			state, err := replica.Load(l.disk, l.log, 0)
			if err != nil {
				return fmt.Errorf("%v: %w", l.Identity, err)
			}
			state.WholeLog()
			if i == 0 || logs[i-1].Group != l.Group {
				latest, err = state.Lineage(l.Group), addLog(ctx, w, l.Group, state)
			} else if !latest.Extends(state.Lineage(l.Group)) {
				err = errForked(logs, l.Group)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// errForked leaves the choice to a recover, which reads the records, and shows what each copy has.
func errForked(logs []storedLog, group int) error {
	var commands string
	var sources [][2]string
	for _, l := range logs {
		source := [2]string{admin.ShellWord(l.path)}
		if slices.ContainsFunc(logs, func(other storedLog) bool { return other.path == l.path && other.Slot != l.Slot }) {
			source[1] = fmt.Sprint(" --slot ", l.Slot)
		}
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
			commands += fmt.Sprintf("\n  muster salvage --data %s --to FOLDER-%d%s", source[0], len(sources), source[1])
		}
	}
	return fmt.Errorf("no log of group %d on those disks is known to contain the others within one era, and a later era may be a trial's. "+
		"Save each by itself, and give all the folders to `muster recover`:%s", group, commands)
}

// A storedLog is the best that one voter has in a directory.
type storedLog struct {
	storage.Identity
	path string
	disk *storage.Dir
	log  *storage.LogInfo
}

// openDisk takes a data directory, or a log that was set aside in one.
func openDisk(path string, id storage.Identity) *storage.Dir {
	parent, name := filepath.Split(filepath.Clean(path))
	if !storage.IsAside(name) {
		return storage.Open(storage.OS, path, id, nil)
	}
	disk := storage.Open(storage.OS, filepath.Clean(parent), id, nil)
	disk.Aside = name
	return disk
}

// printUnread writes what a data directory may have beyond its logs.
func printUnread(p admin.Printer, path string, found []storedLog) {
	for _, l := range found {
		if l.log.Damaged {
			p.Printf("%s %s may have had writes after entry %d. Read another voter's disk too.\n", p.Alarm("Damaged:"), path, l.log.Last.Index)
		}
	}
	entries, _ := os.ReadDir(path) // it has just been read
	for _, e := range entries {
		if !storage.IsAside(e.Name()) {
			continue
		}
		aside := filepath.Join(path, e.Name())
		if logs, err := logsIn(aside); err == nil {
			p.Printf("%s a log to entry %d of term %d was set aside. To save it too, run this again with another --to, and only --data %s\n",
				p.Alarm("Not read:"), logs[0].log.Last.Index, logs[0].log.Last.Term, admin.ShellWord(aside))
		}
	}
}

// logsIn returns at least one, or an error.
func logsIn(path string) (logs []storedLog, _ error) {
	all, err := openDisk(path, storage.Identity{}).ReadManifests()
	if err != nil {
		return nil, err
	}
	for _, id := range slices.DeleteFunc(all.Foreign, func(id storage.Identity) bool { return witness.Is(id.Group) }) {
		disk := openDisk(path, id)
		found, err := disk.ScanLogs()
		if err != nil {
			return nil, err
		} else if found.Log != nil {
			logs = append(logs, storedLog{id, path, disk, found.Log})
		}
	}
	if len(logs) == 0 {
		return nil, errors.New("it has no log of a data group: give --data the directory that `muster serve` used for one voter")
	}
	return logs, nil
}

func addLog(ctx context.Context, w *backup.Writer, group int, state *replica.Replica) error {
	part := backup.Part{Group: group, HashSlots: state.Sessions.Claims(group), Last: state.Applied, Descent: state.Descent(group), Level: state.Sessions.Level()}
	export := state.Sessions.ExportCopy(part.HashSlots)
	pieces, sink := io.Pipe()
	go func() {
		defer export.Close()
		sink.CloseWithError(backup.WriteExport(sink, export, func() {}))
	}()
	return addCopy(ctx, w, part, pieces)
}

func addCopy(ctx context.Context, w *backup.Writer, part backup.Part, pieces io.ReadCloser) error {
	defer pieces.Close()
	part.CutAt = time.Now().UTC()
	if err := w.Add(part, part.Group, pieces, func(int, int) error { return ctx.Err() }); err != nil {
		return fmt.Errorf("group %d: %w", part.Group, err)
	}
	return nil
}

func (o BackupOptions) salvage(fleet string, addParts func(*backup.Writer) error) (*backup.Backup, error) {
	w, err := o.create(fleet)
	if err != nil {
		return nil, err
	}
	defer w.Discard()
	w.MakeSalvage()
	if err := addParts(w); err != nil {
		return nil, err
	}
	return w.Finish()
}

// PrintSalvage writes what a salvage's manifest says.
func PrintSalvage(p admin.Printer, b *backup.Backup) {
	p.Printf("The salvage in %s has these logs of %s:\n", b.Dir, b.Fleet)
	for _, part := range b.Parts {
		p.Printf("  Group %d, to entry %d of term %d, with %s.\n", part.Group, part.Last.Index, part.Last.Term, admin.Count(part.Sessions, "session"))
	}
	p.Printf("  Its checksum is %s. %s\n", b.ID, describeEncryption(b))
	printSigner(p, b)
}
