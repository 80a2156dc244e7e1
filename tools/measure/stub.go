package main

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/session"
)

// One machine cannot run 400 groups under load, but a client's cost depends on how thinly
// its calls are spread. So --stub puts one process in place of the fleet. It listens at each
// group's first address, keeps sessions in the real state machine, and replicates nothing.

// stubRound is how long the stub gathers replies, as a leader does in a round.
const stubRound = 3 * time.Millisecond

// stubEnv names the fleet's folder to the process that is to be the stub.
const stubEnv = "MEASURE_STUB"

func (l *lab) startStub() *os.Process {
	self, err := os.Executable()
	l.Must(err)
	cmd := exec.Command(self)
	cmd.Env, cmd.Stderr = append(os.Environ(), stubEnv+"="+l.Config.Dir), os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	listening, err := cmd.StdoutPipe()
	l.Must(err)
	l.Must(cmd.Start())
	_, err = listening.Read(make([]byte, 1))
	l.Must(err)
	return cmd.Process
}

// A stubGroup stands in for one group's leader.
type stubGroup struct {
	config *fleet.Config
	addr   string
	began  time.Time

	mu    sync.Mutex
	store *session.Store
}

// runStub returns only if it fails.
func runStub(dir string) error {
	config, err := fleet.Load(dir)
	if err != nil {
		return err
	}
	failed := make(chan error)
	for group := range config.Groups {
		g := &stubGroup{config: config, addr: config.Addr(group, 0), began: time.Now(), store: session.New()}
		credentials, err := config.Credentials(group, 0)
		if err != nil {
			return err
		}
		ln, err := net.Listen("tcp", g.addr)
		if err != nil {
			return err
		}
		if config.NeedsTLS(fleet.HostOf(g.addr)) {
			ln = tls.NewListener(ln, credentials.ServerTLS())
		}
		go func() {
			for {
				conn, err := ln.Accept()
				if err != nil {
					failed <- err
					return
				}
				go g.serve(conn)
			}
		}()
	}
	fmt.Println()
	return <-failed
}

func (g *stubGroup) serve(conn net.Conn) {
	defer conn.Close()
	var out []byte
	var positioned bool // a write in this round has been told its position
	flush := func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		conn.Write(out)
		out = out[:0]
	}
	for in := bufio.NewReaderSize(conn, 64<<10); ; {
		words := make([][]byte, readLength(in))
		for i := range words {
			word := make([]byte, readLength(in)+2)
			io.ReadFull(in, word)
			words[i] = word[:len(word)-2]
		}
		if len(words) == 0 {
			return
		}
		g.mu.Lock()
		if len(out) == 0 {
			time.AfterFunc(stubRound, flush)
			positioned = false
		}
		reply := g.answer(words)
		if isWrite := string(words[len(words)-min(2, len(words))]) == "ID"; isWrite && !positioned {
			reply, positioned = []any{line("+POSITION"), fmt.Sprint("0:1-0123456789abcdef-1-", time.Since(g.began).Microseconds()), reply}, true
		}
		out = appendReply(out, reply)
		g.mu.Unlock()
	}
}

// readLength reads a line such as *3 or $14. At the end of the input it gives 0.
func readLength(in *bufio.Reader) (n int) {
	if line, err := in.ReadSlice('\n'); err == nil {
		n, _ = strconv.Atoi(string(line[1 : len(line)-2]))
	}
	return n
}

// A line is a reply of one line, with its type's marker.
type line string

func (g *stubGroup) answer(words [][]byte) any {
	switch name := string(words[0]); name {
	case "SESSION.DESCRIBE", "SESSION.CREATE", "SESSION.UPDATE", "SESSION.HANDOVER", "SESSION.DELETE":
		return g.apply(name, words[1], words[2:])
	case "CLIENT":
		// The address does for a continuity. No client sets the pace, as in a fleet that has many.
		replies := map[string]any{"IDWINDOW": 120, "POSITIONS": g.addr, "PACE": 0}
		return cmp.Or[any](replies[string(words[1])], line("+OK"))
	case "SESSION.LEADER":
		return []any{1, 1, g.addr, []any{g.addr}}
	case "SESSION.GROUPS":
		var anchors []any
		for _, anchor := range g.config.Keyspace().Anchors() {
			anchors = append(anchors, anchor)
		}
		return anchors
	case "CLUSTER":
		var ranges []any
		for _, r := range g.config.Keyspace().Ranges() {
			host, port, _ := fleet.SplitAddr(g.config.Addr(r.Group, 0))
			ranges = append(ranges, []any{r.First, r.Last, []any{host, port, fmt.Sprintf("%036x0000", r.Group)}})
		}
		return ranges
	default:
		return line("+OK")
	}
}

// apply understands only the forms that the generator sends.
func (g *stubGroup) apply(name string, key []byte, rest [][]byte) (reply any) {
	word := func() (w []byte) { w, rest = rest[0], rest[1:]; return w }
	number := func() uint64 { n, _ := strconv.ParseUint(string(word()), 10, 64); return n }
	op := session.Op{Kind: session.Get, Key: key}
	switch name {
	case "SESSION.CREATE":
		op.Kind, op.Owner, op.Value = session.Create, word(), word()
	case "SESSION.UPDATE":
		op.Kind, op.Fence, op.Value = session.Update, number(), word()
	case "SESSION.HANDOVER":
		op.Kind, op.Fence, op.Owner = session.Handover, number(), word()
	case "SESSION.DELETE":
		op.Kind, op.Fence = session.Delete, number()
	}
	for len(rest) > 0 {
		switch string(word()) {
		case "VALUE":
			op.Value, op.Flags = word(), session.WithValue
		case "TTL":
			op.TTL = time.Duration(number()) * time.Millisecond
		case "ID":
			op.ID = word()
		}
	}
	var batch session.Batch
	batch.Add(&op)
	g.store.Advance(time.Since(g.began))
	g.store.Run(&batch, func(r *session.Result) {
		ttl := int(r.TTL.Milliseconds())
		if r.TTL == session.Forever {
			ttl = -1
		}
		switch {
		case op.Kind == session.Get && r.Status != session.OK:
			reply = line("$-1")
		case op.Kind == session.Get:
			reply = []any{string(key), string(r.Value), int(r.Version), string(r.Owner), int(r.Fence), ttl, []any{}, []any{}}
		case r.Status == session.OK:
			reply = []any{int(r.Version), int(r.Fence)}
		default:
			reply = map[session.Status]line{session.Exists: "-EXISTS", session.NotFound: "-NOTFOUND", session.Fenced: "-FENCED"}[r.Status]
		}
	})
	return reply
}

func appendReply(buf []byte, reply any) []byte {
	switch r := reply.(type) {
	case line:
		buf = append(buf, r...)
	case int:
		buf = strconv.AppendInt(append(buf, ':'), int64(r), 10)
	case string:
		buf = append(append(strconv.AppendInt(append(buf, '$'), int64(len(r)), 10), "\r\n"...), r...)
	case []any:
		buf = append(strconv.AppendInt(append(buf, '*'), int64(len(r)), 10), "\r\n"...)
		for _, element := range r {
			buf = appendReply(buf, element)
		}
		return buf
	}
	return append(buf, "\r\n"...)
}
