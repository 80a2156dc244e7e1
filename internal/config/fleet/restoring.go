package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"example.com/muster/internal/store/binfmt"
)

// restoringFile exists from before a restore changes anything until it has opened every group.
const restoringFile = "restore.json"

// A Restoring is the record of an unfinished restore, from which the command resumes it.
type Restoring struct {
	// ID is random, and the groups that have been emptied for this restore know it.
	ID string `json:"id"`
	// Plan is the name under which it was confirmed, and Backup is the backup's ID.
	Plan   string `json:"plan"`
	Backup string `json:"backup"`
	// Map and Stamps say which map of hash slots, and which state of each group, the confirmation was for.
	Map    string   `json:"map,omitzero"`
	Stamps []string `json:"stamps,omitempty"`
	// Floor is set once every group has been emptied. For one ID it never changes.
	Floor uint64 `json:"floor,omitzero"`
	// Opening is set once every group is loaded. From then on any of them may have
	// saved new writes, so resuming empties none.
	Opening bool `json:"opening,omitzero"`
}

// Restoring returns the unfinished restore, or nil if there is none.
func (c *Config) Restoring() (*Restoring, error) {
	text, err := os.ReadFile(c.path(restoringFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := new(Restoring)
	if json.Unmarshal(text, r) != nil || r.ID == "" {
		return nil, fmt.Errorf("%s is damaged: delete it, and run `muster restore` from the beginning", c.path(restoringFile))
	}
	return r, nil
}

// RecordRestoring durably replaces the record.
func (c *Config) RecordRestoring(r *Restoring) error {
	return writeFiles(c.Dir, file{restoringFile, binfmt.JSONFile(r), public})
}

// RecordRestored durably deletes the record.
func (c *Config) RecordRestored() error {
	if err := os.Remove(c.path(restoringFile)); err != nil {
		return err
	}
	return writeFiles(c.Dir)
}
