package loop

import "encoding/binary"

// crypto/tls reads records into a buffer that it never shrinks (but see tlsbuffers.go), and says neither how large that is nor what it holds.
// So a Socket follows the records that it passes on, and passes on one at a time. The buffer then grows
// to at most about twice the longest, and the connection's handler can charge that to its user.

const recordHeaderSize = 5 // the last two bytes are the length of the rest

// records follows the boundaries in a stream of TLS records.
type records struct {
	header [recordHeaderSize]byte
	seen   int // how much of the current record has passed
}

// take notes the first bytes of data, up to the end of a header or a record, and returns how many those are.
func (r *records) take(data []byte) (n int) {
	if r.seen < recordHeaderSize {
		n = copy(r.header[r.seen:], data)
	} else {
		n = min(len(data), r.size()-r.seen)
	}
	r.seen += n
	if r.seen == r.size() {
		r.seen = 0
	}
	return n
}

func (r *records) takeAll(data []byte) {
	for len(data) > 0 {
		data = data[r.take(data):]
	}
}

// size is that of the current record, once its header has passed.
func (r *records) size() int { return recordHeaderSize + int(binary.BigEndian.Uint16(r.header[3:])) }

// tlsInput is what a TLSMeter is told.
type tlsInput struct {
	kept       int
	unfinished bool
}

func (s *Socket) tlsInput() tlsInput {
	return tlsInput{kept: s.handshakeBytes + s.mostUndigested, unfinished: s.records.seen > 0}
}
