package backup

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
)

// A stream has the same files as a folder. Groups are read side by side and their sizes are not known beforehand,
// which rules out tar. So after streamMagic come frames, each of which adds bytes to a file:
//
//	+-------------------+-------------------------------+------+-------+
//	| name's length: 1  | bytes' length, big-endian: 4  | name | bytes |
//	+-------------------+-------------------------------+------+-------+
//
// A frame with no bytes begins its file afresh, as when a group is read again from another voter. SHA256SUMS is
// written last, in one frame, so no prefix of a stream is a backup.
const (
	streamMagic = "muster backup stream 1\n"
	frameHeader = 5
	// streamName stands where messages would name a folder.
	streamName = "the stream"
)

// A streamWriter holds one frame at a time.
type streamWriter struct {
	mu    sync.Mutex
	out   io.Writer
	begun bool
	err   error // the first, after which nothing more is written
}

func (s *streamWriter) frame(name string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var header []byte
	if !s.begun {
		header, s.begun = []byte(streamMagic), true
	}
	header = binary.BigEndian.AppendUint32(append(header, byte(len(name))), uint32(len(data)))
	for _, part := range [][]byte{append(header, name...), data} {
		if s.err == nil && len(part) > 0 {
			_, s.err = s.out.Write(part)
		}
	}
	return s.err
}

func (s *streamWriter) create(name string) (io.WriteCloser, error) {
	return streamFile{s, name}, s.frame(name, nil)
}

func (s *streamWriter) discard() {}

func (s *streamWriter) commit([]string) error {
	if file := regularFile(s.out); file != nil {
		return file.Sync()
	}
	return nil
}

// regularFile returns nil for a pipe, or anything else that is no file on a disk.
func regularFile(stream any) *os.File {
	if file, ok := stream.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file
		}
	}
	return nil
}

type streamFile struct {
	stream *streamWriter
	name   string
}

func (f streamFile) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	return len(p), f.stream.frame(f.name, p)
}

func (streamFile) Close() error { return nil }

// OpenStream is Open for a stream.
func OpenStream(r io.Reader, scratch string) (*Backup, error) { return Only(OpenStreams(r, scratch)) }

// Only takes the results of OpenStreams, for a caller that has use for just one.
func Only(all []*Backup, err error) (*Backup, error) {
	if err != nil {
		return nil, err
	} else if len(all) > 1 {
		return nil, errDamagedStream(errMoreAfterEnd)
	}
	return all[0], nil
}

func errDamagedStream(why error) error {
	return fmt.Errorf("the backup in %s is damaged: %w; send it again, or use another backup", streamName, why)
}

// OpenStreams opens one or more that follow each other. A restore reads a backup twice, and changes nothing until it has read it once. So
// unless r is a file, the stream is first copied, still encrypted, to a file without a name in the folder scratch.
func OpenStreams(r io.Reader, scratch string) (all []*Backup, _ error) {
	file := regularFile(r)
	if file == nil {
		var err error
		file, err = spool(r, scratch)
		if err != nil {
			return nil, fmt.Errorf("cannot keep the stream in %s while it is read: %w; "+
				"set TMPDIR to a folder with room for it", scratch, err)
		}
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	for at := int64(0); at < info.Size() || len(all) == 0; {
		files, end, err := indexStream(file, at, info.Size())
		if err != nil {
			return nil, errDamagedStream(err)
		}
		b, err := open(streamName, files)
		if err != nil {
			return nil, err
		}
		all, at = append(all, b), end
	}
	return all, nil
}

func spool(r io.Reader, scratch string) (*os.File, error) {
	file, err := os.CreateTemp(scratch, "muster-backup-")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err == nil {
		_, err = io.Copy(&syncingFile{file: file}, r)
	}
	if err != nil {
		file.Close()
	}
	return file, err
}

// A streamIndex has, by name, where each file's bytes are.
type streamIndex map[string][]*io.SectionReader

var errTruncatedStream, errMoreAfterEnd = errors.New("it is truncated"), errors.New("there is more after its end")

// errNamelessFrame is what zeros look like, as where a crash has left a file's end unwritten.
var errNamelessFrame = errors.New("a frame names no file")

// indexStream reads the one that begins at an offset in a file of some size.
func indexStream(file *os.File, begin, size int64) (_ streamIndex, end int64, err error) {
	at := begin
	next := func(n int) []byte {
		data := make([]byte, n)
		at += int64(n)
		if err == nil && at > size {
			err = errTruncatedStream
		} else if err == nil {
			_, err = file.ReadAt(data, at-int64(n))
		}
		return data
	}
	magic := next(len(streamMagic))
	if begin > 0 && string(magic) != streamMagic {
		return nil, 0, errMoreAfterEnd
	} else if err == nil && string(magic) != streamMagic {
		return nil, 0, errors.New("it is not what `muster backup --to -` writes, or is from a newer version")
	}
	index := streamIndex{}
	for err == nil && len(index[sumsFile]) == 0 {
		header := next(frameHeader)
		name, length := string(next(int(header[0]))), int64(binary.BigEndian.Uint32(header[1:]))
		if name == "" {
			err = cmp.Or(err, errNamelessFrame)
		} else if length == 0 {
			delete(index, name)
		} else {
			index[name] = append(index[name], io.NewSectionReader(file, at, length))
		}
		at += length
	}
	if err == nil && at > size {
		err = errTruncatedStream
	}
	return index, at, err
}

func (x streamIndex) open(name string) (io.ReadCloser, int64, error) {
	if len(x[name]) == 0 {
		return nil, 0, fs.ErrNotExist
	}
	var size int64
	var readers []io.Reader
	for _, section := range x[name] {
		readers, size = append(readers, io.NewSectionReader(section.Outer())), size+section.Size()
	}
	return io.NopCloser(io.MultiReader(readers...)), size, nil
}
