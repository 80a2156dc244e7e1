package fleet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
)

// lossPrefix begins the name of a [LossNote]. Each has a file of its own, so that a repair removes only those that it has seen.
const lossPrefix = "unrepaired-aliases-"

// A LossNote says that a recover may have lost writes in a group that it could not close to aliases.
// The group's roster says so too, but is lost if the group's disks are rolled back or emptied.
type LossNote struct {
	Group int
	name  string
}

// NoteLosses durably adds a note for each of some groups.
func (c *Config) NoteLosses(groups ...int) error {
	for _, group := range groups {
		text := fmt.Appendf(nil, "Group %d was recovered with --allow-wrong-aliases. `muster recover --all --aliases` removes this note.\n", group)
		if err := writeFiles(c.Dir, file{fmt.Sprint(lossPrefix, group, "-", rand.Text()), text, public}); err != nil {
			return err
		}
	}
	return nil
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
