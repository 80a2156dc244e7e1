package storage

import (
	"errors"
	"io"
)

// ErrShared means that a file has a hard link.
var ErrShared = errors.New("the file has another name")

// FS is all that storage asks of a file system. Errors match fs.ErrNotExist and the like.
type FS interface {
	// Open returns a handle on the directory at path.
	Open(path string) (Folder, error)
	// Make is Open, but first creates the directory and its parents, durably.
	Make(path string) (Folder, error)
	// Stat describes whatever is at path now.
	Stat(path string) (Info, error)
}

// Folder is a handle on a directory, and stays valid if the directory is renamed.
// Creating, renaming or removing a file in it is durable only after Sync.
type Folder interface {
	// List returns the names in the directory, sorted.
	List() ([]string, error)
	Mkdir(name string) error
	Folder(name string) (Folder, error)
	// Create makes a file for writing and reading, and fails if the name is taken.
	Create(name string) (File, error)
	// Reuse opens a file to be written again from its start. It fails with ErrShared if the file
	// has another name, here or anywhere.
	Reuse(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// Rename replaces any file called to.
	Rename(from, to string) error
	// Link gives a file another name. Both are paths below this directory.
	Link(from, to string) error
	// Remove removes a file or an empty directory.
	Remove(name string) error
	// RemoveGradually is Remove for a large file. If that was its last name, it then frees the space
	// a step at a time, calling pause before each. A reader who has it open sees it shrink.
	RemoveGradually(name string, step int64, pause func()) error
	Sync() error
	Close()
}

// File is an open file.
type File interface {
	io.ReaderAt
	// Write continues where the last Write ended.
	io.Writer
	// WriteAt does not move that point.
	io.WriterAt
	// Zero writes actual zeros over a range, not a hole. It does not move the point where Write continues.
	Zero(from, to int64) error
	// Allocate asks for the blocks of the file's first bytes now, so that they lie together. It changes neither its size nor its contents.
	Allocate(bytes int64)
	// Flush sends what was written to the device. It makes nothing durable. It waits
	// for what the last Flush sent, and if wait is set, for what it has sent itself.
	Flush(wait bool) error
	// Sync makes the contents durable, but not the name.
	Sync() error
	// Uncache has later reads of what has been synced, or has failed to be, come from the device.
	// It includes EndReadAhead.
	Uncache() error
	// EndReadAhead has reads through this handle ask the device for no more than they need.
	// The kernel may otherwise put 16 MiB at once before the syncs of every voter on the disk.
	EndReadAhead()
	// IsCold reports whether none of the file is in the page cache, so that all that is read from now on is what the device has.
	IsCold() bool
	Stat() (Info, error)
	Close()
}

// Info identifies a file and its state. It changes when the file is replaced or written,
// but not when it is renamed or linked to.
type Info struct {
	Device, Inode uint64
	Size          int64
	Modified      int64
}
