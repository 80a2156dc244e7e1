package fleet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	lockFile       = "lock"
	backupLockFile = "lock.backup"
	repairLockFile = "lock.repair"
	// bundleLockFile is held only while files are written, so that a long resize cannot hold up a user's removal.
	bundleLockFile = "lock.bundle"
	// queueFile is locked, shared, by the commands that wait for a lock.
	queueFile = "lock.queue"
	// lockPatience is long enough for a command that is about to end.
	lockPatience = 5 * time.Second
)

// Lock keeps other commands from changing the fleet through this folder, or backing it up, until
// unlock is called or this process ends. The command's name is for their error message.
//
// It cannot exclude someone who has a copy of the folder. The groups do that: an
// order names epochs, and does nothing unless they are the next ones.
func (c *Config) Lock(ctx context.Context, command string) (unlock func(), err error) {
	// In this order, a command that is waiting for a backup or a repair does not hold up a recover.
	unlockBackup, err := c.LockForBackup(ctx, command)
	if err != nil {
		return nil, err
	}
	var unlockRecover func()
	err = c.awaitRepair(ctx, command, lockPatience)
	if err == nil {
		unlockRecover, err = c.LockForRecover(ctx, command)
	}
	if err != nil {
		unlockBackup()
		return nil, err
	}
	unlock = func() { unlockRecover(); unlockBackup() }
	if err := c.awaitRepair(ctx, command, 0); err != nil { // the recover that had the lock may have gone on to one
		unlock()
		return nil, err
	}
	return unlock, nil
}

// awaitRepair returns nil once no repair of aliases is at work.
func (c *Config) awaitRepair(ctx context.Context, command string, patience time.Duration) error {
	unlock, err := c.lockWithin(ctx, repairLockFile, command, patience)
	if err == nil {
		unlock()
	}
	return err
}

// LockForRepair is for a repair of aliases. It excludes other repairs, since two could each take an alias from a
// different one of its carriers, and keeps anyone from taking Lock. It does not exclude LockForRecover, since
// a repair needs every group. It waits for another repair until that has noted no progress for patience.
func (c *Config) LockForRepair(ctx context.Context, command string, patience time.Duration) (unlock func(), err error) {
	for {
		before := c.repairProgress()
		unlock, err = c.lockWithin(ctx, repairLockFile, command, patience)
		if err == nil || patience == 0 || ctx.Err() != nil || c.repairProgress().Equal(before) {
			return unlock, err
		}
	}
}

// NoteRepairProgress tells those who wait in LockForRepair that its holder is getting on.
func (c *Config) NoteRepairProgress() {
	_ = os.Chtimes(c.path(repairLockFile), time.Time{}, time.Now()) // at worst they give up early
}

func (c *Config) repairProgress() (last time.Time) {
	if info, err := os.Stat(c.path(repairLockFile)); err == nil {
		last = info.ModTime()
	}
	return last
}

// LockForBackup is the half of Lock that a command needs if it only reads the fleet, perhaps for
// hours. It keeps hash slots where they are, and does not exclude LockForRecover.
func (c *Config) LockForBackup(ctx context.Context, command string) (unlock func(), err error) {
	return c.lock(ctx, backupLockFile, command)
}

// LockForRecover is the other half. A recover moves no hash slot that the folder has
// not moved already, and a backup takes each group at one instant, before it or after.
func (c *Config) LockForRecover(ctx context.Context, command string) (unlock func(), err error) {
	// Plans rest on these. `muster status` does without any that its user may not read.
	if err := c.checkReadable(bundleFile, membersPath, trustPath, goneFile); err != nil {
		return nil, err
	}
	return c.lock(ctx, lockFile, command)
}

func (c *Config) lock(ctx context.Context, name, command string) (unlock func(), err error) {
	return c.lockWithin(ctx, name, command, lockPatience)
}

func (c *Config) lockWithin(ctx context.Context, name, command string, patience time.Duration) (unlock func(), err error) {
	// Whoever can read a file can lock it, and so could keep every command out.
	f, err := os.OpenFile(c.path(name), os.O_RDWR|os.O_CREATE, secret)
	if err != nil {
		return nil, fmt.Errorf("locking the fleet's folder: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if queue, err := os.OpenFile(c.path(queueFile), os.O_RDONLY|os.O_CREATE, secret); err == nil {
		defer queue.Close()
		_ = syscall.Flock(int(queue.Fd()), syscall.LOCK_SH) // it is only a hint to the holder
	}
	for {
		err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			break
		}
		select {
		case <-time.After(lockPatience / 100):
		case <-ctx.Done():
			holder, _ := io.ReadAll(f)
			f.Close()
			return nil, fmt.Errorf("another command is at work on this fleet, and has locked %s: %s. Wait for it, or stop it", c.Dir, bytes.TrimSpace(holder))
		}
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("locking the fleet's folder: %w", err)
	}
	// This is only for others' error messages, so a full disk may lose it.
	host, _ := os.Hostname()
	_ = f.Truncate(0)
	fmt.Fprintf(f, "muster %s, process %d on %s, since %s\n", command, os.Getpid(), host, time.Now().Format(time.DateTime))
	return func() { f.Close() }, nil
}

// Locked reports whether a command is changing the fleet.
func (c *Config) Locked() bool { return c.wouldBlock(lockFile, syscall.LOCK_SH) }

// LockIsWanted reports whether a command is waiting for the lock.
func (c *Config) LockIsWanted() bool { return c.wouldBlock(queueFile, syscall.LOCK_EX) }

// probing keeps this process's own probes from seeing each other.
var probing sync.Mutex

func (c *Config) wouldBlock(name string, how int) bool {
	probing.Lock()
	defer probing.Unlock()
	f, err := os.Open(c.path(name))
	if err != nil {
		return false
	}
	defer f.Close()
	return errors.Is(syscall.Flock(int(f.Fd()), how|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
