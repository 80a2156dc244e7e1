//go:build full

package hostile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/writeid"
)

// A client is one connection, which never redirects or resends. Its methods
// that return no error panic with a setback.
type client struct {
	net.Conn
	replies *bufio.Reader
}

var errMalformed = errors.New("a malformed reply")

// A setback is a failure of the fuzzer's own commands. After an election it is to be expected.
type setback struct{ error }

// asSetback takes the result of recover. It passes on any other panic.
func asSetback(recovered any) error {
	failed, ok := recovered.(setback)
	if !ok && recovered != nil {
		panic(recovered)
	}
	return failed.error
}

// The buffers of a connection that attacks alone, and of one in a crowd.
const largeBuffer, smallBuffer = 256 << 10, 16 << 10

func tryDial(addr string, patience time.Duration) (*client, error) {
	return dialWithBuffer(addr, patience, largeBuffer)
}

func dialWithBuffer(addr string, patience time.Duration, bufferSize int) (*client, error) {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(patience))
	return &client{conn, bufio.NewReaderSize(conn, bufferSize)}, nil
}

func dial(addr string, patience time.Duration) *client {
	c, err := tryDial(addr, patience)
	if err != nil {
		panic(setback{err})
	}
	return c
}

func frame(buf []byte, words ...string) []byte {
	buf = fmt.Appendf(buf, "*%d\r\n", len(words))
	for _, word := range words {
		buf = append(append(fmt.Appendf(buf, "$%d\r\n", len(word)), word...), "\r\n"...)
	}
	return buf
}

const errorPrefix = "error: "

// read appends the short strings, integers and errors in one reply.
func (c *client) read(atoms []string) ([]string, error) {
	line, err := c.replies.ReadString('\n')
	if err != nil {
		return atoms, err
	}
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch line[0] {
	case '%':
		n *= 2
		fallthrough
	case '*', '~':
		for ; n > 0 && err == nil; n-- {
			atoms, err = c.read(atoms)
		}
	case '$', '=':
		if n > 2<<10 {
			_, err = c.replies.Discard(n + 2)
		} else if n >= 0 {
			text := make([]byte, n+2)
			_, err = io.ReadFull(c.replies, text)
			atoms = append(atoms, string(text[:n]))
		}
	case '-':
		atoms = append(atoms, errorPrefix+line[1:])
	case '+', ':', '_':
		atoms = append(atoms, line[1:])
	default:
		err = fmt.Errorf("%w: %.40q", errMalformed, line)
	}
	return atoms, err
}

func (c *client) ask(words ...string) []string {
	_, err := c.Write(frame(nil, words...))
	if err != nil {
		panic(setback{err})
	}
	return c.reply()
}

func (c *client) reply() []string {
	atoms, err := c.read(nil)
	if err != nil {
		panic(setback{err})
	}
	return atoms
}

func isError(atoms []string, word string) bool {
	return len(atoms) == 1 && strings.HasPrefix(atoms[0], errorPrefix+word)
}

// must returns the last atom of a reply that is no error.
func (c *client) must(words ...string) string {
	atoms := c.ask(words...)
	if len(atoms) == 0 || isError(atoms, "") {
		panic(setback{fmt.Errorf("%.20q got %q", words[:min(3, len(words))], atoms)})
	}
	return atoms[len(atoms)-1]
}

// lookUp returns a reply that is no error, but may be empty.
func (c *client) lookUp(command, key string) []string {
	atoms := c.ask(command, key)
	if isError(atoms, "") {
		panic(setback{fmt.Errorf("%s %.20q got %q", command, key, atoms)})
	}
	return atoms
}

// session returns the reply to SESSION.GET, or nothing for a hash or a list.
func (c *client) session(key string) []string {
	if c.must("TYPE", key) != "string" {
		return nil
	}
	return c.lookUp("SESSION.GET", key)
}

// remove deletes a key, whoever owns it.
func (c *client) remove(key string) {
	if atoms := c.session(key); len(atoms) > 0 {
		c.ask("SESSION.DELETE", key, atoms[len(atoms)-2])
	} else {
		c.ask("DEL", key)
	}
}

// replace creates a session in place of any that has the key, and returns its fence.
func (c *client) replace(key, value string, options ...string) string {
	c.remove(key)
	return c.must(append([]string{"SESSION.CREATE", key, "owner", value}, options...)...)
}

// releaseAlias frees the alias that attacks use, whoever has it.
func (c *client) releaseAlias() {
	held := c.lookUp("ALIAS.GET", alias)
	if len(held) == 0 {
		return
	}
	if atoms := c.session(held[0]); len(atoms) > 0 {
		c.ask("SESSION.HANDOVER", held[0], atoms[len(atoms)-2], "owner", "UNALIAS", alias)
	}
	c.must("ALIAS.RELEASE", alias, c.must("SESSION.REVOKE", held[0], alias, held[1]))
}

// setAll sets so many keys in one pipeline.
func (c *client) setAll(count int, key func(int) string, valueAndOptions ...string) {
	var pipeline []byte
	for i := range count {
		pipeline = frame(pipeline, append([]string{"SET", key(i)}, valueAndOptions...)...)
	}
	c.mustAll(pipeline, count)
}

// mustAll sends a pipeline of so many commands, none of which may fail.
func (c *client) mustAll(pipeline []byte, count int) {
	go c.Write(pipeline)
	for range count {
		if atoms := c.reply(); isError(atoms, "") {
			panic(setback{fmt.Errorf("a pipelined command got %q", atoms)})
		}
	}
}

// expireTogether sets keys with one deadline, returns just before it, and names one of them.
func (c *client) expireTogether(count int, value string) (key string) {
	name := func(i int) string { return fmt.Sprint(i, "/", count) }
	c.remove(name(count - 1))
	deadline := time.Now().Add(700 * time.Millisecond)
	c.setAll(count, name, value, "PXAT", strconv.FormatInt(deadline.UnixMilli(), 10))
	time.Sleep(time.Until(deadline) - 30*time.Millisecond)
	return name(count - 1)
}

var lastSerial atomic.Uint64

// A stream is commands in the form in which they are sent, cut wherever a serial number belongs.
type stream [][]byte

// newStream repeats commands until they have at least so many bytes.
func newStream(commands [][]string, least int) stream {
	var chunk []byte
	for len(chunk) < least {
		for _, words := range commands {
			chunk = frame(chunk, words...)
		}
	}
	return bytes.Split(chunk, []byte(serial))
}

func (s stream) send(w *bufio.Writer) error {
	for i, piece := range s {
		piece, dated := bytes.CutPrefix(piece, []byte(roomForBirth))
		if dated {
			w.WriteString(writeid.Dated(time.Now(), ""))
		}
		if i > 0 {
			w.Write(strconv.AppendUint(w.AvailableBuffer(), 1e11+lastSerial.Add(1), 10))
		}
		w.Write(piece)
	}
	return w.Flush()
}

// flood sends s again and again, until the connection fails.
func (s stream) flood(w *bufio.Writer) {
	for s.send(w) == nil {
	}
}

func (c *client) flood(commands [][]string) {
	newStream(commands, largeBuffer).flood(bufio.NewWriterSize(c, largeBuffer))
}
