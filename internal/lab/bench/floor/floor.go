// Package floor is a stand-in for a fleet, whose servers only answer. Each listens where its
// group's leader would, keeps sessions in the real state machine, and replies at once. Nothing
// is replicated, logged or swept, and no password is checked. A load's latency here is therefore
// what its clients, machines and network cost, which no design of the store could avoid.
package floor

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/turns"
)

var commands = resp.Commands()

// A server stands in for one group's leader.
type server struct {
	config   *fleet.Config
	keyspace keyspace.Map
	began    time.Time

	mu    sync.Mutex
	store *session.Store
	codec *resp.Codec
	call  *resp.Call
	batch session.Batch
	waits map[string]*turns.Queue[net.Conn] // by consumer
}

func leaderOf(config *fleet.Config, group int) string {
	return config.Addr(group, config.Preference(group)[0])
}

// Listen starts a server for each group whose preferred leader is on the host. They end only if they fail.
func Listen(config *fleet.Config, host string) (*errgroup.Group, error) {
	var groups []int
	for group := range config.Groups {
		if fleet.HostOf(leaderOf(config, group)) == host {
			groups = append(groups, group)
		}
	}
	// The generator adds up its groups' CPU time, so each server reports a share of the process's.
	metrics := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "process_cpu_seconds_total", bench.CPUTime().Seconds()/float64(len(groups)))
	})
	var running errgroup.Group
	for _, group := range groups {
		addr := leaderOf(config, group)
		credentials, err := config.Credentials(group, config.Preference(group)[0])
		if err != nil {
			return nil, err
		}
		var listeners [2]net.Listener
		for i, at := range []string{addr, fleet.HTTPAddr(addr)} {
			if listeners[i], err = net.Listen("tcp", at); err != nil {
				return nil, err
			}
			if config.NeedsTLS(host) {
				listeners[i] = tls.NewListener(listeners[i], credentials.ServerTLS())
			}
		}
		s := &server{config: config, keyspace: config.Keyspace(), began: time.Now()}
		s.store, s.codec = session.New(), resp.NewCodec()
		s.waits = map[string]*turns.Queue[net.Conn]{}
		go s.notify()
		s.call = s.codec.NewCall()
		running.Go(func() error { return s.accept(listeners[0]) })
		running.Go(func() error { return http.Serve(listeners[1], metrics) })
	}
	return &running, nil
}

func (s *server) accept(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go s.serve(conn)
	}
}

// serve answers each read's commands with one write.
func (s *server) serve(conn net.Conn) {
	defer conn.Close()
	var framer resp.Framer
	var in, out []byte
	var words [][]byte
	for {
		in = slices.Grow(in, 16<<10)
		n, err := conn.Read(in[len(in):cap(in)])
		rest := in[:len(in)+n]
		for err == nil && len(rest) > 0 {
			words, n, err = framer.Next(words[:0], rest, 2*session.MaxValue)
			if rest = rest[n:]; err == nil && len(words) > 0 {
				s.answer(conn, words, &out)
			}
		}
		if err != nil && !errors.Is(err, resp.ErrIncomplete) {
			return
		}
		if len(out) > 0 {
			conn.Write(out) // if this fails, so does the next read
		}
		in, out = append(in[:0], rest...), out[:0]
	}
}

func (s *server) answer(conn net.Conn, words [][]byte, out *[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, command := s.codec.Encoder(out, false), commands[string(words[0])]
	if command == nil {
		s.describe(e, string(words[0]), words[min(1, len(words)-1)])
		return
	}
	s.call.Reset(words[1:])
	if s.call.Parse(command); s.call.Failure != "" {
		e.Mistake(command, s.call)
		return
	}
	s.batch.Reset()
	s.batch.Add(&s.call.Op)
	s.store.Advance(time.Since(s.began))
	s.store.Run(&s.batch, func(r *session.Result) {
		if command.Traits&resp.Notifies != 0 && r.Status == session.OK {
			consumer := string(r.Key)
			s.waits[consumer] = cmp.Or(s.waits[consumer], new(turns.Queue[net.Conn]))
			r.N = s.waits[consumer].Wait(conn).Milliseconds()
		}
		command.Reply(e, r, &resp.Progress{Of: 1})
	})
}

// notify wakes consumers of expiry events as a leader does. A connection that has closed is passed over as silent.
func (s *server) notify() {
	for range time.Tick(50 * time.Millisecond) {
		s.mu.Lock()
		now := time.Since(s.began)
		s.store.Advance(now)
		for consumer, queue := range s.waits {
			cursor, end, _ := s.store.Unacknowledged([]byte(consumer), 0)
			woken, _ := queue.Wake(now, cursor, end)
			for _, conn := range woken {
				var notice []byte
				s.codec.Encoder(&notice, false).Notice(resp.ReadNow, []byte(consumer))
				go conn.Write(notice) // every write is of whole replies, so it lands between two
			}
		}
		s.mu.Unlock()
	}
}

// describe answers what the Go client asks when it connects.
func (s *server) describe(e resp.Encoder, name string, argument []byte) {
	switch {
	case name == "CLIENT" && string(argument) == "IDWINDOW":
		e.Integer(120)
	case name == "CLIENT" && (string(argument) == "DEADLINE" || string(argument) == "LOGTIME"):
		e.Integer(time.Since(s.began).Milliseconds())
	case name == "INFO", name == "CLIENT" && string(argument) == "POSITIONS":
		e.Text("")
	case name == "SESSION.LEADER":
		leader := leaderOf(s.config, s.keyspace.OwnerOfKey(argument))
		e.Array(4)
		e.Integer(1)
		e.Integer(1)
		e.Text(leader)
		e.Array(1)
		e.Text(leader)
	case name == "SESSION.GROUPS":
		anchors := s.keyspace.Anchors()
		e.Array(len(anchors))
		e.Text(anchors...)
	case name == "CLUSTER":
		ranges := s.keyspace.Ranges()
		e.Array(len(ranges))
		for _, r := range ranges {
			host, port, _ := fleet.SplitAddr(leaderOf(s.config, r.Group))
			e.Array(3)
			e.Integer(int64(r.First))
			e.Integer(int64(r.Last))
			e.Array(3)
			e.Text(host)
			e.Integer(int64(port))
			e.Text(fmt.Sprintf("%036x0000", r.Group))
		}
	default:
		e.OK()
	}
}
