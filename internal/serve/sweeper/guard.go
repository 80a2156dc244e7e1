package sweeper

import (
	"errors"
	"net"
	"strings"

	"example.com/muster/internal/serve/replies"
)

// The address of a leader is only a hint, so anyone with a voter's certificate may be answering.
// go-redis allocates whatever length a reply states, and running out of memory is no panic that
// could be recovered from. So each reply is checked before go-redis sees it.
const (
	// maxReplyBytes bounds the replies to one pipeline, or one page of reservations.
	maxReplyBytes = 4 << 20
	// elementBytes is what an element of an array counts for.
	elementBytes = 16
	maxDepth     = 4
)

var errBadReply = errors.New("what answers at the leader's address sends replies that no voter would")

// A guardedConn passes on only whole replies in RESP2 that are within those bounds.
type guardedConn struct {
	net.Conn
	spent   int    // since the last Write
	in      []byte // read, and not yet passed on
	checked int    // how much of in is whole replies
	scanner replies.Scanner
	err     error
}

func (c *guardedConn) Write(p []byte) (int, error) {
	c.spent = 0
	return c.Conn.Write(p)
}

func (c *guardedConn) Read(p []byte) (int, error) {
	for c.err == nil && c.checked == 0 {
		n, err := c.Conn.Read(p)
		if n == 0 {
			return 0, err
		}
		ok := c.check(p[:n])
		if !ok {
			c.err = errBadReply
		}
	}
	if c.err != nil {
		return 0, c.err
	}
	n := copy(p, c.in[:c.checked])
	c.in, c.checked = c.in[n:], c.checked-n
	return n, nil
}

func (c *guardedConn) check(data []byte) bool {
	c.in = append(c.in, data...)
	for c.spent <= maxReplyBytes {
		rest := c.in[c.checked:]
		n, err := c.scanner.Length(rest)
		if n == 0 {
			return err == nil && c.spent+len(rest) <= maxReplyBytes
		}
		c.checked, c.spent = c.checked+n, c.spent+n+overhead(rest[:n], maxDepth)
	}
	return false
}

// overhead returns what a reply counts for beyond its bytes. That is too much if it is nested too deeply, or is not RESP2.
func overhead(reply []byte, depth int) (bytes int) {
	if strings.IndexByte("+-:$*", reply[0]) < 0 || reply[0] == '*' && depth == 0 {
		return maxReplyBytes
	}
	for element := range replies.Elements(reply) {
		bytes += elementBytes + overhead(element, depth-1)
	}
	return bytes
}
