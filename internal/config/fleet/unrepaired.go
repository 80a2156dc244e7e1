package fleet

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"strings"
)

// lossPrefix begins the name of a [LossNote]. Each has a file of its own, so that a repair removes only those that it has seen.
const lossPrefix = "unrepaired-aliases-"

// A LossNote says that release 939c3e24's `recover --allow-wrong-aliases` may have lost writes in a group that it could not close to aliases.
// The group's roster says so too, but is lost if the group's disks are rolled back or emptied.
type LossNote struct {
	Group int
	name  string
}

// LossNotes returns the notes that no repair of all aliases has removed.
func (c *Config) LossNotes() (notes []LossNote, _ error) {
	entries, err := os.ReadDir(c.Dir)
	for _, entry := range entries {
		rest, isNote := strings.CutPrefix(entry.Name(), lossPrefix)
		number, _, _ := strings.Cut(rest, "-")
		if group, err := strconv.Atoi(number); isNote && err == nil {
			notes = append(notes, LossNote{group, entry.Name()})
		}
	}
	return notes, err
}

// RemoveLossNotes follows a repair of all aliases that began after the notes were read.
func (c *Config) RemoveLossNotes(notes []LossNote) error {
	for _, note := range notes {
		if err := os.Remove(c.path(note.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
