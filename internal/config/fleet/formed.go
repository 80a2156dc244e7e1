package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/store/textfile"
)

// formedFile lists the groups that were formed from this folder. Five empty
// disks look the same in a new group and after a disaster, so only the
// operator's side can remember the difference.
const formedFile = "formed"

// Formed returns the groups that are on record as formed, in the file or in the bundle.
func (c *Config) Formed() (map[int]bool, error) {
	published, err := c.published(formedFile)
	if err != nil {
		return nil, err
	}
	return c.formedWith(published)
}

func (c *Config) formedWith(published []byte) (map[int]bool, error) {
	text, err := readIfAny(c.path(formedFile))
	if err != nil {
		return nil, err
	}
	formed := map[int]bool{}
	for field := range strings.FieldsSeq(string(text) + " " + string(published)) {
		group, err := strconv.Atoi(field)
		if err != nil || group < 0 {
			return nil, fmt.Errorf("%s has %q: it must list the numbers of the groups that were formed", c.path(formedFile), field)
		}
		formed[group] = true
	}
	return formed, nil
}

// RecordFormed adds groups to the record.
func (c *Config) RecordFormed(groups ...int) error {
	formed, err := c.formedWith(nil)
	if err != nil {
		return err
	}
	before := len(formed)
	for _, group := range groups {
		formed[group] = true
	}
	if len(formed) == before {
		return nil
	}
	return writeFiles(c.Dir, file{formedFile, formedText(formed), public})
}

// A host notes the groups of which it has had a voter, outside their data directories. That
// does not depend on the command that formed them, which may be killed before it has told anyone.
func servedFile(group int) string { return "served/" + GroupLabel(group) }

// HasServed reports whether RecordServed may have been called in this folder, for this fleet.
func (c *Config) HasServed(group int) bool {
	name, err := readIfAny(c.path(servedFile(group)))
	return err != nil || string(name) == c.Name
}

// RecordServed notes that a group has been formed, unless the folder is read-only, as a pod's is.
// It writes in place, since the folder may be an operator's, and be copied at any moment.
func (c *Config) RecordServed(group int) error {
	path := c.path(servedFile(group))
	err := os.MkdirAll(filepath.Dir(path), 0o700)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	note, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, secret)
	if err != nil {
		return err
	}
	_, err = note.WriteString(c.Name)
	return errors.Join(err, note.Truncate(int64(len(c.Name))), note.Sync(), note.Close(), syncDir(filepath.Dir(path)), syncDir(c.Dir))
}

// Made returns when `muster init` made the fleet, which is the date of its authorities, or else now.
func (c *Config) Made() (time.Time, error) {
	trust, err := textfile.Read(c.TrustPath())
	made := time.Now()
	for _, a := range parseAuthorities(trust) {
		if at := a.NotBefore.Add(backdating); at.Before(made) {
			made = at
		}
	}
	return made, err
}

func formedText(formed map[int]bool) (text []byte) {
	for _, group := range slices.Sorted(maps.Keys(formed)) {
		text = fmt.Appendln(text, group)
	}
	return text
}
