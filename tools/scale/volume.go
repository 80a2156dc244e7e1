package main

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"
)

// A real volume is detached from one machine and attached to another. These machines
// have only local disks, so a data directory is sent over the network instead. It goes
// slowly, since that traffic is no part of what is being measured. Nothing authenticates it.
const (
	blockSize  = 256 << 10
	blockEvery = 10 * time.Millisecond
)

// A block is part of a file. Blocks of zeros have no Data, and the last of a volume has no Path.
type block struct {
	Path        string
	Offset, End int64
	Data        []byte
}

// sendVolume sends a data directory, which may be in use, to another host's receiveVolume.
func sendVolume(addr string, of seat, dir string) error {
	// All files are opened first, since a running voter renames and deletes them.
	files := map[string]*os.File{}
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if f, err := os.Open(filepath.Join(dir, path)); err == nil {
				files[path] = f
			}
		}
		return nil
	})
	conn, dialErr := net.Dial("tcp", addr)
	if err = errors.Join(err, dialErr); err != nil {
		return err
	}
	defer conn.Close()
	out := gob.NewEncoder(conn)
	err = out.Encode(of)
	for path, f := range files {
		err = errors.Join(err, sendFile(out, path, f), f.Close())
	}
	return errors.Join(err, out.Encode(block{}))
}

func sendFile(out *gob.Encoder, path string, f *os.File) error {
	data, zeros := make([]byte, blockSize), make([]byte, blockSize)
	for offset := int64(0); ; offset += blockSize {
		n, err := f.ReadAt(data, offset)
		if err != nil && err != io.EOF {
			return err
		}
		b := block{Path: path, Offset: offset, End: offset + int64(n)}
		if !bytes.Equal(data[:n], zeros[:n]) {
			b.Data = data[:n]
			time.Sleep(blockEvery)
		}
		if err := out.Encode(b); err != nil || n < blockSize {
			return err
		}
	}
}

// receiveVolume stores what sendVolume sends in an empty directory, and says whose it is.
func receiveVolume(conn net.Conn, dir string) (of seat, err error) {
	defer conn.Close()
	in := gob.NewDecoder(conn)
	for err = in.Decode(&of); err == nil; {
		var b block
		if err = in.Decode(&b); err != nil || b.Path == "" {
			break
		}
		err = b.store(dir)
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
	_, err = f.WriteAt(b.Data, b.Offset)
	return errors.Join(err, f.Truncate(b.End), f.Close())
}
