package peer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/bounded"
)

// maxBootList bounds the boot keys that a [BootList] remembers.
const maxBootList = 4096

// A BootList is the boot keys of the processes that have run in one pod, each after the last had ended.
//
// Its file is on the pod's node, and is locked for as long as a process runs. So the kernel that grants the lock says that every
// earlier writer is dead, as one that grants a port says that its listener is. A copy of the file has a lock of its
// own, so each entry is a hash of a boot key together with a place, and means nothing anywhere else.
// A lost or damaged entry only withholds evidence.
type BootList struct {
	place string
	ended []byte // the entries of earlier processes

	mu      sync.Mutex
	file    *os.File
	entries []byte
}

// OpenBootList fails if another process has the file open. No two copies of the file may be opened under one place's name.
func OpenBootList(path, place string) (*BootList, error) {
	if place == "" || strings.Contains(place, "$(") { // Kubernetes leaves a missing variable's name, which every pod would share
		return nil, fmt.Errorf("%q does not name one pod on one node", place)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("locking %s: %w", path, err), file.Close())
	}
	ended, err := bounded.ReadAtMost(file, maxBootList*sha256.Size)
	if err != nil && !errors.Is(err, bounded.ErrTooLong) { // to forget a process only makes its successor wait
		return nil, errors.Join(err, file.Close())
	}
	ended = ended[:len(ended)-len(ended)%sha256.Size]
	return &BootList{place: place, ended: ended, file: file, entries: slices.Clone(ended)}, nil
}

// Close lets a successor say that this process has ended, so the voter must have stopped for good.
func (l *BootList) Close() error { return l.file.Close() }

func (l *BootList) entry(boot roster.BootKey) []byte {
	sum := sha256.Sum256(append(boot[:], l.place...))
	return sum[:]
}

// add records one of this process's boot keys. It blocks.
func (l *BootList) add(boot roster.BootKey) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, l.entry(boot)...)
	l.entries = l.entries[max(0, len(l.entries)-maxBootList*sha256.Size):]
	_, err := l.file.WriteAt(l.entries, 0)
	return errors.Join(err, l.file.Sync())
}

// hasEnded reports whether a boot key was that of an earlier process. A nil BootList knows of none.
func (l *BootList) hasEnded(boot roster.BootKey) bool {
	return l != nil && bytes.Contains(l.ended, l.entry(boot))
}
