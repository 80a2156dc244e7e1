package backups

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/storage"
)

// A Discard is the plan to delete the logs that voters have set aside. Each may be the only copy of some writes.
type Discard struct {
	// ID changes whenever the list does.
	ID   string
	logs []asideLog
}

type asideLog struct {
	path    string
	bytes   int64
	written time.Time
}

// PlanDiscard finds those at any depth in a directory. It changes nothing, and the voters may be running.
func PlanDiscard(dir string) (*Discard, error) {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return nil, err
	}
	d, id := new(Discard), sha256.New()
	err = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		switch {
		case path != dir && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)): // a voter has pruned it, or it is lost+found
			return nil
		case err != nil || !e.IsDir() || !storage.IsUnread(e.Name()):
			return err
		}
		log, err := measure(path)
		if err != nil {
			return err
		}
		d.logs = append(d.logs, log)
		fmt.Fprintln(id, path)
		return fs.SkipDir
	})
	d.ID = fmt.Sprintf("%.6x", id.Sum(nil))
	return d, err
}

func measure(path string) (asideLog, error) {
	log := asideLog{path: path}
	files, err := os.ReadDir(path)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			log.bytes += info.Size()
			if info.ModTime().After(log.written) {
				log.written = info.ModTime()
			}
		}
	}
	return log, err
}

// Logs returns how many it would delete.
func (d *Discard) Logs() int { return len(d.logs) }

// Print writes what it would delete.
func (d *Discard) Print(p admin.Printer) {
	p.Table(func(p admin.Printer) {
		p.Printf("SIZE\tLAST WRITTEN\tLOG\n")
		for _, log := range d.logs {
			p.Printf("%s\t%s\t%s\n", admin.Size(log.bytes), log.written.UTC().Format(time.RFC3339), log.path)
		}
	})
	p.Printf("%s whatever writes only these have. `muster salvage --data LOG` saves one.\n\n", p.Alarm("Will be lost:"))
}

// CarryOut deletes all that it can.
func (d *Discard) CarryOut() (err error) {
	for _, log := range d.logs {
		err = errors.Join(err, os.RemoveAll(log.path))
	}
	return err
}
