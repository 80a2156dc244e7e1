package storage

import (
	"errors"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// logWrites chooses among the ways of writing the open segment that are being compared:
// append (the default), ahead, direct, or direct-blind, which skips readBack and so shows what
// direct writes could gain at most.
var logWrites = os.Getenv("MUSTER_LOG_WRITES")

const blockBytes = 4096

// directFile writes past the page cache, in whole blocks, with one system call for each sync.
type directFile struct {
	osFile
	buf    []byte // mapped, and so aligned; zero after held
	start  int64  // the offset of buf in the file
	held   int
	zeroTo int64
	block  []byte
}

func isDirect(name string) bool {
	return strings.HasPrefix(logWrites, "direct") && strings.HasSuffix(name, openSuffix+newSuffix)
}

func (f osFolder) createDirect(name string) (File, error) {
	file, err := f.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL|unix.O_DIRECT|unix.O_DSYNC, fileMode)
	if err != nil {
		return nil, err
	}
	d := &directFile{osFile: osFile{file}}
	if d.block, err = aligned(2 * blockBytes); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func aligned(size int) ([]byte, error) {
	return unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

func (f *directFile) reserve(size int) error {
	if size+blockBytes <= len(f.buf) {
		return nil
	}
	buf, err := aligned(2 * (size + blockBytes))
	if err == nil {
		copy(buf, f.buf[:f.held])
		_ = unix.Munmap(f.buf)
		f.buf = buf
	}
	return err
}

func (f *directFile) Write(p []byte) (int, error) {
	if err := f.reserve(f.held + len(p)); err != nil {
		return 0, err
	}
	f.held += copy(f.buf[f.held:], p)
	return len(p), nil
}

func (f *directFile) Zero(_, to int64) error {
	f.zeroTo = to
	return f.reserve(int(to - f.start))
}

func (f *directFile) Sync() error {
	size := (max(f.held, int(f.zeroTo-f.start)) + blockBytes - 1) / blockBytes * blockBytes
	_, err := f.WriteAt(f.buf[:size], f.start)
	whole := f.held / blockBytes * blockBytes
	tail := copy(f.buf, f.buf[whole:f.held])
	clear(f.buf[tail:f.held])
	f.start, f.held, f.zeroTo = f.start+int64(whole), tail, 0
	return err
}

func (f *directFile) ReadAt(p []byte, offset int64) (int, error) {
	skip := int(offset % blockBytes)
	n, err := unix.Pread(int(f.Fd()), f.block, offset-int64(skip))
	if n < skip+len(p) {
		return 0, errors.Join(err, ErrDisturbed)
	}
	return copy(p, f.block[skip:]), nil
}

func (f *directFile) Close() {
	_, _ = unix.Munmap(f.buf), unix.Munmap(f.block)
	f.osFile.Close()
}
