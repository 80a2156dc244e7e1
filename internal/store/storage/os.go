package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sessions hold subscribers' keys, so only the voter's user may read them.
const (
	folderMode = 0o700
	fileMode   = 0o600
)

// OS is the machine's own file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Open(path string) (Folder, error) { return asFolder(os.OpenRoot(path)) }

func (o osFS) Make(path string) (Folder, error) {
	folder, err := o.Open(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return folder, err
	}
	path = filepath.Clean(path)
	if filepath.Dir(path) == path {
		return nil, err
	}
	parent, err := o.Make(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if err := parent.Mkdir(filepath.Base(path)); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := parent.Sync(); err != nil {
		return nil, err
	}
	return o.Open(path)
}

func (osFS) Stat(path string) (Info, error) {
	return stat(path, func(st *unix.Stat_t) error { return unix.Stat(path, st) })
}

type osFolder struct{ root *os.Root }

func asFolder(root *os.Root, err error) (Folder, error) {
	if err != nil {
		return nil, err
	}
	return osFolder{root}, nil
}

func (f osFolder) Mkdir(name string) error        { return f.root.Mkdir(name, folderMode) }
func (f osFolder) Open(name string) (File, error) { return asFile(f.root.Open(name)) }
func (f osFolder) Rename(from, to string) error   { return f.root.Rename(from, to) }
func (f osFolder) Link(from, to string) error     { return f.root.Link(from, to) }
func (f osFolder) Remove(name string) error       { return f.root.Remove(name) }
func (f osFolder) Close()                         { _ = f.root.Close() }

// Folder appends "/." to the name so that a file gives the kernel's ENOTDIR, not package os's own error.
func (f osFolder) Folder(name string) (Folder, error) { return asFolder(f.root.OpenRoot(name + "/.")) }

func (f osFolder) Create(name string) (File, error) {
	return asFile(f.root.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode))
}

func (f osFolder) Reuse(name string) (File, error) {
	file, err := f.root.OpenFile(name, os.O_RDWR, 0)
	if err == nil && !f.isOnlyName(name, file) {
		_ = file.Close()
		err = ErrShared
	}
	return asFile(file, err)
}

// isOnlyName counts a file's names, and then checks that the one is still ours. A process that
// has kept the file may have removed ours since it was opened, and a name never comes back.
func (f osFolder) isOnlyName(name string, file *os.File) bool {
	opened, err := file.Stat()
	if err != nil || !hasLinks(file, 1) {
		return false
	}
	named, err := f.root.Lstat(name)
	return err == nil && os.SameFile(opened, named)
}

// hasLinks reports whether a file is known to have exactly n names.
func hasLinks(file *os.File, n uint64) bool {
	var st unix.Stat_t
	return unix.Fstat(int(file.Fd()), &st) == nil && uint64(st.Nlink) == n
}

func (f osFolder) RemoveGradually(name string, step int64, pause func()) error {
	file, err := f.root.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return f.Remove(name)
	}
	defer file.Close()
	if err := f.Remove(name); err != nil {
		return err
	}
	// A file with no names can never be given one, so no copy shares this one, or ever will.
	info, err := file.Stat()
	if err != nil || !hasLinks(file, 0) {
		return nil
	}
	for size := info.Size() - step; size > 0; size -= step {
		pause()
		if file.Truncate(size) != nil {
			break // closing frees the rest
		}
	}
	return nil
}

// namesInOneRead is fewer than the kernel returns from one call, during which nothing can be renamed.
const namesInOneRead = 100

// List repeats a long listing until two agree, since one may have neither name of an entry that is renamed meanwhile.
func (f osFolder) List() ([]string, error) {
	var before []string
	for range maxScanAttempts {
		names, err := f.listOnce()
		if err != nil || len(names) <= namesInOneRead || slices.Equal(names, before) {
			return names, err
		}
		before = names
	}
	return nil, ErrChanging
}

func (f osFolder) listOnce() ([]string, error) {
	dir, err := f.root.Open(".")
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func (f osFolder) Sync() error {
	dir, err := f.root.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

type osFile struct{ *os.File }

func asFile(file *os.File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Close has no error worth reporting: whatever mattered was synced before.
func (f osFile) Close() { _ = f.File.Close() }

func (f osFile) Sync() error {
	return call("sync", f.Name(), func() error { return unix.Fdatasync(int(f.Fd())) })
}

// EndReadAhead ignores a failure, which only costs time.
func (f osFile) EndReadAhead() { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) }

func (f osFile) Uncache() error {
	f.EndReadAhead()
	return call("fadvise", f.Name(), func() error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// IsCold maps the file only to ask about its pages. To a process that may not write the file, Linux says that all are cached.
func (f osFile) IsCold() bool {
	info, err := f.Stat()
	if err != nil {
		return false
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, int(info.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(mapped) }()
	pages := make([]byte, (len(mapped)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && !slices.ContainsFunc(pages, func(page byte) bool { return page&1 != 0 })
}

// zeros is small because the page cache may keep each write as one large page, and would then
// process that whole page for every record written into it.
var zeros [16 << 10]byte

func (f osFile) Zero(from, to int64) error {
	for from < to {
		const size = int64(len(zeros))
		n, err := f.WriteAt(zeros[:min(to-from, size-from%size)], from)
		if err != nil {
			return err
		}
		from += int64(n)
	}
	return nil
}

// Allocate ignores a failure. Not every file system can do it, and a full one will fail the write.
func (f osFile) Allocate(bytes int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, bytes)
}

func (f osFile) Flush(wait bool) error {
	flags := unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	if wait {
		flags |= unix.SYNC_FILE_RANGE_WAIT_AFTER
	}
	err := call("flush", f.Name(), func() error { return unix.SyncFileRange(int(f.Fd()), 0, 0, flags) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.Sync()
	}
	return err
}

func (f osFile) Stat() (Info, error) {
	return stat(f.Name(), func(st *unix.Stat_t) error { return unix.Fstat(int(f.Fd()), st) })
}

func stat(path string, fill func(*unix.Stat_t) error) (Info, error) {
	var st unix.Stat_t
	err := call("stat", path, func() error { return fill(&st) })
	return Info{Device: st.Dev, Inode: st.Ino, Size: st.Size, Modified: st.Mtim.Nano()}, err
}

// call repeats a system call that a signal interrupted, and names the file in its error.
func call(op, path string, syscall func() error) error {
	for {
		switch err := syscall(); err {
		case nil:
			return nil
		case unix.EINTR:
		default:
			return &fs.PathError{Op: op, Path: path, Err: err}
		}
	}
}

// IsCrowded reports whether the file system of a path is known to have less than a tenth of its room left.
func IsCrowded(path string) bool {
	var st unix.Statfs_t
	return unix.Statfs(path, &st) == nil && st.Bavail < st.Blocks/10
}
