package fleet

import (
	"errors"
	"io/fs"
	"os"
)

// repairOwedFile says that a repair of aliases has stopped in this folder, for want of a group that was down.
const repairOwedFile = "repair-owed"

// NoteRepairOwed asks the folder's `muster up` to resume a repair of aliases.
func (c *Config) NoteRepairOwed() error {
	return writeFiles(c.Dir, file{repairOwedFile, []byte("`muster up` repairs the aliases once every group serves, and removes this note.\n"), public})
}

// OwesRepair reports whether there is such a note.
func (c *Config) OwesRepair() bool {
	_, err := os.Stat(c.path(repairOwedFile))
	return !errors.Is(err, fs.ErrNotExist) // a needless repair does no harm
}

// ForgetRepairOwed removes it. The caller holds [Config.LockForRepair].
func (c *Config) ForgetRepairOwed() error { return os.RemoveAll(c.path(repairOwedFile)) }
