package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

// formedFile lists the groups that were formed from this folder. Five empty
// disks look the same in a new group and after a disaster, so only the
// operator's side can remember the difference.
const formedFile = "formed"

// Formed returns the groups that are on record as formed, in the file or in the bundle.
func (c *Config) Formed() (map[int]bool, error) { return c.formedWith(c.published(formedFile)) }

func (c *Config) formedWith(published []byte) (map[int]bool, error) {
	text, err := os.ReadFile(c.path(formedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
func servedFile(group int) string { return fmt.Sprint("served/g", group) }

// HasServed reports whether RecordServed has been called in this folder, for this fleet.
func (c *Config) HasServed(group int) bool {
	name, err := os.ReadFile(c.path(servedFile(group)))
	return err == nil && string(name) == c.Name
}

// RecordServed notes that a group has been formed, if the folder is a host's.
func (c *Config) RecordServed(group int) error {
	if c.JoinedAs() == "" {
		return nil
	}
	return writeFiles(c.Dir, file{servedFile(group), []byte(c.Name), public})
}

func formedText(formed map[int]bool) (text []byte) {
	for _, group := range slices.Sorted(maps.Keys(formed)) {
		text = fmt.Appendln(text, group)
	}
	return text
}
