package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

// Programs send pipelines over the kernel's sockets, hang up at random, and go on at once. Each has lists of its own,
// so one Redis server would leave exactly what a map does that takes each program's commands in the order sent.
func TestProgramsThatHangUpInFailoversSeeOneRedis(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fleet := &failingFleet{random: rand.New(rand.NewPCG(seed, 0)), lists: lists{}}
			cfg := Config{Fleet: &stage{T: t, automatic: fleet.perform}, Timeout: time.Hour, Unordered: seed&1 != 0}
			if seed&2 != 0 {
				cfg.Password = "secret"
			}
			path := filepath.Join(t.TempDir(), "socket")
			listener, err := Listen("unix:" + path)
			require.NoError(t, err)
			ctx, shutDown := context.WithCancel(t.Context())
			served := make(chan error)
			go func() { served <- New(cfg).Serve(ctx, listener) }()

			programs := make([]*impatient, 6)
			var running sync.WaitGroup
			for i := range programs {
				programs[i] = &impatient{T: t, name: i, path: path, password: cfg.Password, random: rand.New(rand.NewPCG(seed, uint64(i+1))), model: lists{}}
				running.Go(programs[i].run)
			}
			running.Wait()
			shutDown() // with the last pipelines unread, or not even accepted
			require.NoError(t, <-served)
			for _, p := range programs {
				for key, want := range p.model {
					if got := fleet.lists[key]; !slices.Equal(got, want) {
						t.Errorf("%s has %v, and on one Redis %v", key, got, want)
					}
				}
			}
		})
	}
}

// lists is the model.
type lists map[string][]string

func (l lists) perform(command string) (reply int) {
	switch words := strings.Fields(command); words[0] {
	case "RPUSH":
		l[words[1]] = append(l[words[1]], words[2])
		return len(l[words[1]])
	case "LLEN":
		return len(l[words[1]])
	case "DEL":
		for _, key := range words[1:] {
			reply += min(len(l[key]), 1)
			l[key] = nil
		}
	}
	return reply
}

// A failingFleet has two groups. As with the Go client, the calls that wait through a failover are performed in any order.
type failingFleet struct {
	mu      sync.Mutex
	random  *rand.Rand
	lists   lists
	elected [2]time.Time
}

func (f *failingFleet) perform(call string) (string, error) {
	command := strings.TrimPrefix(call, "once ")
	group := keyspace.HashSlot([]byte(strings.Fields(command)[1])) % 2
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.random.IntN(300) == 0 {
		f.elected[group] = time.Now().Add(2 * time.Millisecond)
	}
	if left := time.Until(f.elected[group]); left > 0 {
		left += time.Duration(f.random.IntN(int(time.Millisecond)))
		f.mu.Unlock()
		time.Sleep(left)
		f.mu.Lock()
	}
	return string(integer(int64(f.lists.perform(command)))), nil
}

type impatient struct {
	*testing.T
	name           int
	path, password string
	random         *rand.Rand
	model          lists
	pushed         int
}

func (p *impatient) run() {
	var pooled *net.UnixConn
	for step := range 30 {
		socket, greeting := pooled, "PING"
		if p.password != "" {
			greeting = "AUTH " + p.password
		}
		isNew := pooled == nil || p.random.IntN(2) == 0
		if isNew {
			var err error
			socket, err = net.DialUnix("unix", nil, &net.UnixAddr{Name: p.path})
			if err != nil {
				p.Error(err)
				return
			}
			defer socket.Close()
		} else {
			pooled = nil
		}
		commands, replies := p.pipeline()
		if step == 29 || p.random.IntN(3) > 0 {
			// The kernel cannot say whether a connection that is not yet accepted hung up before an older one, or after.
			if !isNew {
				p.converse(socket, greeting, "", "")
			}
			p.hangUp(socket, greeting+"\r\n"+commands)
		} else {
			p.converse(socket, greeting, commands, replies)
			pooled = socket
		}
	}
}

func (p *impatient) pipeline() (commands, replies string) {
	key := func() string { return fmt.Sprint("list:", p.name, ":", p.random.IntN(4)) }
	for range [...]int{1, 1, 1, 5, 5, 2 * window}[p.random.IntN(6)] {
		p.pushed++
		command := fmt.Sprint("RPUSH ", key(), " ", p.pushed)
		if n := p.random.IntN(20); n == 0 {
			command = "DEL " + key() + " " + key()
		} else if n < 5 {
			command = "LLEN " + key()
		}
		commands, replies = commands+command+"\r\n", replies+string(integer(int64(p.model.perform(command))))
	}
	return commands, replies
}

func (p *impatient) hangUp(socket *net.UnixConn, commands string) {
	if _, err := io.WriteString(socket, commands); err != nil {
		p.Error(err)
	}
	if p.random.IntN(4) == 0 {
		_ = socket.CloseWrite()
	} else {
		socket.Close()
	}
}

// converse sends the greeting first, so that a single command is alone on its connection.
func (p *impatient) converse(socket *net.UnixConn, greeting, commands, want string) {
	in := bufio.NewReader(socket)
	_, _ = io.WriteString(socket, greeting+"\r\n")
	_, _ = in.ReadString('\n')
	_, _ = io.WriteString(socket, commands)
	var got []byte
	for range strings.Count(want, "\n") {
		reply, _ := in.ReadBytes('\n')
		got = append(got, reply...)
	}
	if string(got) != want {
		p.Errorf("program %d got %.100q, and on one Redis %.100q", p.name, got, want)
	}
}
