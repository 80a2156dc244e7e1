package backup

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"example.com/muster/internal/store/session"
)

// A group's file, once decrypted, is a series of pieces (see session.Item). An empty
// piece ends it. A voter sends the same bytes.
//
//	+-----------------------+-------+
//	| length, big-endian: 4 | items |
//	+-----------------------+-------+

// WritePiece writes one piece. The last must be empty.
func WritePiece(w io.Writer, piece []byte) error {
	_, err := w.Write(binary.BigEndian.AppendUint32(nil, uint32(len(piece))))
	if err == nil {
		_, err = w.Write(piece)
	}
	return err
}

// readPieces calls visit with each piece, the empty one included, and requires that nothing follows it.
func readPieces(r io.Reader, visit func(piece []byte) error) error {
	var header [4]byte
	var piece []byte
	for more := true; more; more = len(piece) > 0 {
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return cutShort(err)
		}
		length := binary.BigEndian.Uint32(header[:])
		if length > session.MaxPiece {
			return errors.New("a piece is longer than any that a voter sends")
		}
		piece = slices.Grow(piece[:0], int(length))[:length]
		if _, err := io.ReadFull(r, piece); err != nil {
			return cutShort(err)
		}
		if err := visit(piece); err != nil {
			return err
		}
	}
	switch _, err := io.ReadFull(r, header[:1]); err {
	case io.EOF:
		return nil
	case nil:
		return errors.New("there is more after the last piece")
	default:
		return err
	}
}

func cutShort(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return errors.New("it ends before its last piece")
	}
	return err
}
