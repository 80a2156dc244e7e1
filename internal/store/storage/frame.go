package storage

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"
)

// Every file is a preamble and then frames. Integers here are little-endian.
//
//	preamble  | "muster" 6 | kind 1 | version 1 | salt 8 | checksum 4 |
//	frame     | marker 8 | length 4 | checksum 4 | body ...           |
//
// The preamble must keep this layout in every version, so that a newer file is never mistaken for a
// corrupt one. A frame's marker is the salt plus the frame's own offset; its checksum is the
// CRC-32C of marker, length and body.
//
// After a bad frame no length can be trusted, so the search for a later one tries every offset,
// including those inside clients' values. Thanks to the marker, that costs one comparison for each
// offset. A client cannot forge a marker, because it never learns the salt.
const (
	magic         = "muster"
	formatVersion = 2
	keptVersion   = 3 // marks a log that has another subdirectory's files, which an older build would take for damage
	preambleBytes = 20
	markerBytes   = 8
	headerBytes   = 16

	maxFrameBytes = 1 << 31
	maxReadAhead  = 64 << 10
)

type kind byte

const (
	manifestKind     kind = 'N'
	segmentKind      kind = 'L'
	snapshotKind     kind = 'S'
	replySegmentKind kind = 'A'
	saltsKind        kind = 'K'
)

// ErrVersion means that a file is intact, but in a format that this build cannot read.
var ErrVersion = errors.New("unknown storage format; run the release that wrote it, or a later one")

var le = binary.LittleEndian

func checksum(sum uint32, data []byte) uint32 {
	return crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), data)
}

func appendPreamble(buf []byte, k kind, version byte, salt uint64) []byte {
	start := len(buf)
	buf = append(append(buf, magic...), byte(k), version)
	buf = le.AppendUint64(buf, salt)
	return le.AppendUint32(buf, checksum(0, buf[start:]))
}

// fillHeader writes into header the header of a frame that will begin at offset.
func fillHeader(header, body []byte, salt uint64, offset int64) {
	le.PutUint64(header, salt+uint64(offset))
	le.PutUint32(header[8:], uint32(len(body)))
	le.PutUint32(header[12:], checksum(checksum(0, header[:12]), body))
}

// damage is an error in the stored bytes, as opposed to a failure to read them.
type damage struct {
	file    string
	offset  int64
	problem string
}

func (d *damage) Error() string {
	return fmt.Sprintf("%s is damaged at offset %d: %s", d.file, d.offset, d.problem)
}

func isDamage(err error) bool {
	_, is := errors.AsType[*damage](err)
	return is
}

// errBadFrame is damage or a torn tail; only the caller can tell which.
var errBadFrame = errors.New("a record is cut short or fails its checksum")

// frameReader reads the frames of one file, up to the size that the file had when it was opened.
type frameReader struct {
	file interface {
		io.ReaderAt
		Close()
	}
	path   string // for messages
	size   int64
	offset int64 // of the next frame
	salt   uint64
	in     *bufio.Reader
	header [headerBytes]byte
	body   []byte
	info   Info      // when it was opened
	last   lastFrame // the furthest that has been read
	cold   bool      // when it was opened, if that was noted
}

func openFrames(folder Folder, name, path string) (*frameReader, error) {
	file, err := folder.Open(name)
	if err == nil {
		var info Info
		info, err = file.Stat()
		if err == nil {
			return &frameReader{file: file, path: path, size: info.Size, info: info}, nil
		}
		file.Close()
	}
	if isCorrupt(err) {
		return &frameReader{file: corruptFile{err}, path: path, size: preambleBytes}, nil
	}
	return nil, err
}

// isCorrupt reports whether the file system has found its own records of a file to be invalid, or to fail
// their checksum. EIO is no such verdict: it comes also from a device that is gone for a moment.
func isCorrupt(err error) bool {
	return errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// A corruptFile could not be opened. It is read like one whose first block is bad, so that the other files still count.
type corruptFile struct{ err error }

func (f corruptFile) ReadAt([]byte, int64) (int, error) { return 0, f.err }
func (corruptFile) Close()                              {}

func (r *frameReader) damaged(offset int64, problem string) error {
	return &damage{file: r.path, offset: offset, problem: problem}
}

// asDamage converts an error that means bad stored bytes into damage at the current offset.
func (r *frameReader) asDamage(err error) error {
	switch {
	case err == io.EOF, err == io.ErrUnexpectedEOF:
		return r.damaged(r.offset, "the file ends too soon")
	case err == errBadFrame, errors.Is(err, syscall.EIO), isCorrupt(err):
		return r.damaged(r.offset, err.Error())
	}
	return err
}

func (r *frameReader) seek(offset int64) {
	r.offset = offset
	rest := io.NewSectionReader(r.file, offset, r.size-offset)
	if r.in == nil {
		r.in = bufio.NewReaderSize(rest, int(min(r.size, maxReadAhead)))
	}
	r.in.Reset(rest)
}

// release frees the buffers, so that a log of many files costs the memory of one.
func (r *frameReader) release() { r.in, r.body = nil, nil }

// preamble reads the start of the file, and returns the salt that it states.
func (r *frameReader) preamble(k kind) (salt uint64, err error) {
	r.seek(0)
	p := make([]byte, preambleBytes)
	if _, err := io.ReadFull(r.in, p); err != nil {
		return 0, r.asDamage(err)
	}
	if string(p[:6]) != magic || kind(p[6]) != k || le.Uint32(p[16:]) != checksum(0, p[:16]) {
		return 0, r.damaged(0, "it does not begin as such a file should")
	}
	if p[7] < 1 || p[7] > keptVersion {
		return 0, fmt.Errorf("%s has version %d: %w", r.path, p[7], ErrVersion)
	}
	r.offset = preambleBytes
	return le.Uint64(p[8:]), nil
}

// head reads the preamble and the first frame of a file whose salt is known.
func (r *frameReader) head(k kind) ([]byte, error) {
	salt, err := r.preamble(k)
	if err != nil {
		return nil, err
	}
	if salt != r.salt {
		return nil, r.damaged(0, "it belongs to another subdirectory, or under another name")
	}
	return r.nextRequired()
}

// nextRequired is next for a frame that must exist, because it was synced before its file got its name.
func (r *frameReader) nextRequired() ([]byte, error) {
	body, err := r.next()
	return body, r.asDamage(err)
}

// next returns the body of the next frame, valid until the next call, or io.EOF at the end
// of the file. After an error the offset is still that of the frame.
func (r *frameReader) next() ([]byte, error) {
	room := r.size - r.offset - headerBytes
	if r.offset == r.size {
		return nil, io.EOF
	} else if room < 0 {
		return nil, errBadFrame
	}
	header := r.header[:]
	if _, err := io.ReadFull(r.in, header); err != nil {
		return nil, cutShort(err)
	}
	length := int64(le.Uint32(header[8:]))
	if !r.isMarker(header, r.offset) || length > room {
		return nil, errBadFrame
	}
	r.body = slices.Grow(r.body[:0], int(length))[:length]
	if _, err := io.ReadFull(r.in, r.body); err != nil {
		return nil, cutShort(err)
	}
	if le.Uint32(header[12:]) != checksum(checksum(0, header[:12]), r.body) {
		return nil, errBadFrame
	}
	if r.offset > r.last.offset {
		r.last = lastFrame{r.offset, r.header}
	}
	r.offset += headerBytes + length
	return r.body, nil
}

// cutShort turns EOF into an error, so that a file which shrank while being read does not seem to end cleanly.
func cutShort(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *frameReader) isMarker(data []byte, offset int64) bool {
	return le.Uint64(data) == r.salt+uint64(offset)
}

// retryBadFrame is called after a bad frame. If no marker follows, the frame may be a torn tail,
// and stays bad. If one does, the frame was complete before that marker was written. It may have been
// read while a live writer was still writing it, so it is read again. If it is still bad, later is
// true and the reader has moved on to the marker.
func (r *frameReader) retryBadFrame() (body []byte, later bool, err error) {
	bad := r.offset
	if found, err := r.skip(); !found {
		return nil, false, cmp.Or(err, errBadFrame)
	}
	marker := r.offset
	r.seek(bad)
	body, err = r.next()
	if err == errBadFrame {
		r.seek(marker)
	}
	return body, err == errBadFrame, err
}

// skip moves past a bad frame to the next marker, and reports whether there is one.
func (r *frameReader) skip() (bool, error) {
	r.seek(r.offset + 1)
	for r.offset+markerBytes <= r.size {
		window, err := r.in.Peek(int(min(int64(r.in.Size()), r.size-r.offset)))
		if err != nil {
			return false, r.asDamage(err)
		}
		at := 0
		for at+markerBytes <= len(window) && !r.isMarker(window[at:], r.offset+int64(at)) {
			at++
		}
		_, _ = r.in.Discard(at) // cannot fail after Peek
		r.offset += int64(at)
		if at+markerBytes <= len(window) {
			return true, nil
		}
	}
	return false, nil
}
