package sweeper

import (
	"bytes"
	"errors"
	"net"
	"strconv"
)

// The address of a leader is only a hint, so anyone with a voter's certificate may be answering.
// go-redis allocates whatever length a reply states, and running out of memory is no panic that
// could be recovered from. So each reply is checked before go-redis sees it.
const (
	// maxReplyBytes bounds the replies to one pipeline, or one page of reservations.
	maxReplyBytes = 4 << 20
	// elementBytes is what an element of an array counts for, from when it is announced.
	elementBytes      = 16
	maxLine, maxDepth = 1 << 10, 4
)

var errBadReply = errors.New("what answers at the leader's address sends replies that no voter would")

// A guardedConn passes on only RESP2 that is within those bounds.
type guardedConn struct {
	net.Conn
	spent int    // since the last Write
	line  []byte // the part of one that has been read
	skip  int    // what is left of a bulk string
	open  []int  // for each array that has begun, how many elements have not
	err   error
}

func (c *guardedConn) Write(p []byte) (int, error) {
	c.spent = 0
	return c.Conn.Write(p)
}

func (c *guardedConn) Read(p []byte) (int, error) {
	if c.err != nil {
		return 0, c.err
	}
	n, err := c.Conn.Read(p)
	if !c.check(p[:n]) {
		c.err = errBadReply
		return 0, c.err
	}
	return n, err
}

func (c *guardedConn) check(data []byte) bool {
	for len(data) > 0 {
		skipped := min(c.skip, len(data))
		part, rest, whole := bytes.Cut(data[skipped:], []byte{'\n'})
		c.skip, c.line, data = c.skip-skipped, append(c.line, part...), rest
		if len(c.line) > maxLine || whole && !c.endLine() {
			return false
		}
	}
	return true
}

// endLine takes the line that begins an element.
func (c *guardedConn) endLine() bool {
	line, ok := bytes.CutSuffix(c.line, []byte{'\r'})
	if !ok || len(line) == 0 {
		return false
	}
	c.line, c.spent = c.line[:0], c.spent+len(line)
	if len(c.open) > 0 {
		c.open[len(c.open)-1]--
	}
	switch kind := line[0]; kind {
	case '+', '-', ':':
	case '$', '*':
		n, err := strconv.Atoi(string(line[1:]))
		switch {
		case err != nil || n < -1 || n > maxReplyBytes:
			return false
		case n == -1:
		case kind == '$':
			c.skip, c.spent = n+len("\r\n"), c.spent+n
		default:
			c.open, c.spent = append(c.open, n), c.spent+n*elementBytes
		}
	default:
		return false
	}
	ok = len(c.open) <= maxDepth && c.spent <= maxReplyBytes
	for len(c.open) > 0 && c.open[len(c.open)-1] == 0 {
		c.open = c.open[:len(c.open)-1]
	}
	return ok
}
