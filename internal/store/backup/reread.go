package backup

import (
	"crypto/sha256"
	"errors"
	"io"
)

// A restore loads sessions before it has reached their file's checksum. So a file that has once been
// verified is afterwards read in blocks, and each must be as it was then before any of it is used.

const blockBytes = 1 << 20

type blockSums [][sha256.Size]byte

var errChanged = errors.New("its checksum is wrong: it does not read as it did when it was verified")

type blockReader struct {
	file io.Reader
	// verified is nil in a first reading.
	verified, seen blockSums
	block, unread  []byte
	err            error
}

func (r *blockReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.next()
	}
	if len(r.unread) == 0 {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *blockReader) next() ([]byte, error) {
	if r.block == nil {
		r.block = make([]byte, blockBytes)
	}
	n, err := io.ReadFull(r.file, r.block)
	if err == io.ErrUnexpectedEOF {
		err = io.EOF
	} else if err != nil && err != io.EOF {
		return nil, err
	}
	i, sum := len(r.seen), sha256.Sum256(r.block[:n])
	if r.verified != nil && (i >= len(r.verified) || r.verified[i] != sum) {
		return nil, errChanged
	}
	r.seen = append(r.seen, sum)
	return r.block[:n], err
}
