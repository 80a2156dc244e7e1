package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// An operator's bundle and the files beside it are replaced one by one. If a command dies in between, the files
// that it has left look like an operator's edits, which commands refuse and `muster apply` publishes. So it first
// records what it will write, and the next command finishes that. A host needs no record, since its files are never edits.

// unpackingFile holds an [unpacking] for as long as that is unfinished.
const unpackingFile = "bundle.unpacking"

// An unpacking is what remains to be written once the folder has a bundle.
type unpacking struct {
	BundleID string        `json:"bundle_id"`
	Files    []replacement `json:"files"`
}

type replacement struct {
	Name string      `json:"name"`
	Data []byte      `json:"data"`
	Mode fs.FileMode `json:"mode"`
	// Replaces is the digest of the file as it was. One that has changed since is left alone.
	Replaces string `json:"replaces"`
}

// digestOf takes a file that is missing for an empty one.
func (c *Config) digestOf(name string) (string, error) {
	text, err := readIfAny(c.path(name))
	return fmt.Sprintf("%x", sha256.Sum256(text)), unreadable(err)
}

// writeResumably is writeFiles for a bundle and the files that come with it.
func (c *Config) writeResumably(bundleID string, files ...file) error {
	u := unpacking{BundleID: bundleID}
	for _, f := range files {
		if f.name != bundleFile {
			digest, _ := c.digestOf(f.name) // install has made sure that any which may hold an edit can be read
			u.Files = append(u.Files, replacement{f.name, f.data, f.mode, digest})
		}
	}
	if len(u.Files) == 0 {
		return writeFiles(c.Dir, files...)
	}
	if err := writeFiles(c.Dir, slices.Insert(files, 0, file{unpackingFile, binfmt.JSON(u), secret})...); err != nil {
		return err
	}
	return c.endUnpacking()
}

func (c *Config) endUnpacking() error {
	if err := os.Remove(c.path(unpackingFile)); err != nil {
		return err
	}
	return syncDir(c.Dir)
}

// FinishUnpacking writes the files that a command left unwritten when it died. It takes no lock if there are none.
func (c *Config) FinishUnpacking(ctx context.Context) error {
	if _, err := os.Stat(c.path(unpackingFile)); err != nil {
		return unlessAbsent(err)
	}
	unlock, err := c.lockBundle(ctx, "unpacking the bundle")
	if err == nil {
		unlock()
	}
	return err
}

// lockBundle is for whoever changes the bundle or its files. It finishes the last holder's change.
func (c *Config) lockBundle(ctx context.Context, command string) (unlock func(), err error) {
	unlock, err = c.lock(ctx, bundleLockFile, command)
	if err != nil {
		return nil, err
	}
	if err := c.resumeUnpacking(); err != nil {
		unlock()
		return nil, fmt.Errorf("finishing an earlier command's change to %s: %w", c.Dir, err)
	}
	return unlock, nil
}

// resumeUnpacking writes nothing if the record is damaged, or is of another bundle than the folder's.
func (c *Config) resumeUnpacking() error {
	text, err := os.ReadFile(c.path(unpackingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	b, err := c.readHead(bundleFile)
	if err != nil {
		return err
	}
	var u unpacking
	if json.Unmarshal(text, &u) != nil || b == nil || b.ID() != u.BundleID {
		return c.endUnpacking()
	}
	var files []file
	for _, r := range u.Files {
		if digest, err := c.digestOf(r.Name); err != nil {
			return err
		} else if digest == r.Replaces {
			files = append(files, file{r.Name, r.Data, r.Mode})
		}
	}
	if err := writeFiles(c.Dir, files...); err != nil {
		return err
	}
	return c.endUnpacking()
}
