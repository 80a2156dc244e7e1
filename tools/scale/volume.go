package main

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A real volume is detached from one machine and attached to another. These machines
// have only local disks, so a data directory is sent over the network instead. That traffic
// is no part of what is being measured, so it goes slowly and ahead of time, and only the
// blocks that have changed follow at the moment of the move. Nothing authenticates it.
const blockSize = 256 << 10

// A block is part of a file, or with no Data the file's Size. One with no Path ends the volume, and lists its files.
type block struct {
	Path         string
	Offset, Size int64
	Data         []byte
	Files        []string
}

// A volumeSender sends a data directory, which may be in use, to another host's receiveVolume.
type volumeSender struct {
	dir  string
	rest time.Duration // before each block
	out  *gob.Encoder
	sent map[blockID]uint32 // checksums
	// modified is the time of each file's last change when it was sent.
	modified map[string]time.Time
}

type blockID struct {
	path   string
	offset int64
}

// sendVolume sends the directory at once, and its changes when final is closed.
func sendVolume(addr string, of seat, dir string, rest time.Duration, final <-chan struct{}) error {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	s := volumeSender{dir, rest, gob.NewEncoder(conn), map[blockID]uint32{}, map[string]time.Time{}}
	if err := s.out.Encode(of); err != nil {
		return err
	}
	if _, err := s.sendChanges(); err != nil {
		return err
	}
	<-final
	files, err := s.sendChanges()
	return errors.Join(err, s.out.Encode(block{Files: files}))
}

func (s *volumeSender) sendChanges() (paths []string, err error) {
	// All files are opened first, since a running voter renames and deletes them.
	files := map[string]*os.File{}
	for _, path := range filesIn(s.dir) {
		if f, err := os.Open(filepath.Join(s.dir, path)); err == nil {
			files[path] = f
		}
	}
	for path, f := range files {
		paths, err = append(paths, path), errors.Join(err, s.sendFile(path, f), f.Close())
	}
	return paths, err
}

func filesIn(dir string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() { // an error means that it has just been deleted
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func (s *volumeSender) sendFile(path string, f *os.File) error {
	info, err := f.Stat()
	if err != nil || info.ModTime().Equal(s.modified[path]) {
		return err
	}
	s.modified[path] = info.ModTime()
	data, zeros := make([]byte, blockSize), make([]byte, blockSize)
	for id := (blockID{path, 0}); ; id.offset += blockSize {
		n, err := f.ReadAt(data, id.offset)
		if err != nil && err != io.EOF {
			return err
		}
		time.Sleep(s.rest / 10)
		sum := crc32.ChecksumIEEE(data[:n])
		old, known := s.sent[id]
		if s.sent[id] = sum; n > 0 && (known && old != sum || !known && !bytes.Equal(data[:n], zeros[:n])) {
			time.Sleep(s.rest)
			if err := s.out.Encode(block{Path: path, Offset: id.offset, Data: data[:n]}); err != nil {
				return err
			}
		}
		if n < blockSize {
			return s.out.Encode(block{Path: path, Size: id.offset + int64(n)})
		}
	}
}

// receiveVolume stores what sendVolume sends in an empty directory, and says whose it is.
func receiveVolume(conn net.Conn, dir string) (of seat, err error) {
	defer conn.Close()
	in := gob.NewDecoder(conn)
	for err = in.Decode(&of); err == nil; {
		var b block
		switch err = in.Decode(&b); {
		case err != nil:
		case b.Path != "":
			err = b.store(dir)
		default:
			for _, path := range filesIn(dir) {
				if !slices.Contains(b.Files, path) {
					err = errors.Join(err, os.Remove(filepath.Join(dir, path)))
				}
			}
			return of, err
		}
	}
	return of, err
}

// store syncs each block, or else the voters' syncs would later wait behind the whole volume.
func (b block) store(dir string) error {
	if !filepath.IsLocal(b.Path) {
		return fmt.Errorf("%q is outside the volume", b.Path)
	}
	path := filepath.Join(dir, b.Path)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
	if err != nil {
		return err
	}
	if len(b.Data) == 0 {
		return errors.Join(f.Truncate(b.Size), f.Close())
	}
	_, err = f.WriteAt(b.Data, b.Offset)
	return errors.Join(err, f.Close())
}
