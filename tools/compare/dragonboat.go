package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/rig"
)

type dragonboatCmd struct {
	Log string `default:"tan" enum:"tan,pebble" help:"Which of Dragonboat's two stores keeps the log."`
	trial
}

func (c *dragonboatCmd) Run(ctx context.Context, l layout) error {
	if c.KillLeader > 0 {
		return errors.New("this client of Dragonboat does not follow a new leader")
	}
	return c.run(ctx, l, func(p *processes) (cluster, string, error) {
		store := dragonboatStore{p}
		return store, "Dragonboat 4, five replicas, TLS, a map in memory, a log in " + c.Log, store.start(ctx, c.Log)
	})
}

// dragonboatStore has a process for each replica, as Muster has. A replica that does not lead passes calls on.
type dragonboatStore struct{ *processes }

func (s dragonboatStore) start(ctx context.Context, log string) error {
	self, err := os.Executable()
	for m := 0; m < members*s.groups && err == nil; m++ {
		r := replica{ID: uint64(m%members + 1), Addr: s.addr(m), Peers: map[uint64]string{}, Certificate: s.certificatePath(), Log: log}
		for peer := range members {
			r.Peers[uint64(peer+1)] = s.peerAddr(m - m%members + peer)
		}
		description, _ := json.Marshal(r) // which has only strings and numbers
		err = s.processes.start(self, asDragonboat, string(description))
	}
	for group := 0; group < s.groups && err == nil; group++ {
		err = awaitLeader(ctx, s, group)
	}
	return err
}

func (s dragonboatStore) findLeader(_ context.Context, group int) error {
	for m := range members {
		log, _ := os.ReadFile(filepath.Join(s.root, strconv.Itoa(group*members+m)+".log"))
		if strings.Contains(string(log), leading) {
			s.leaders[group].Store(int32(m))
			return nil
		}
	}
	return errors.New("the group has no leader")
}

// dragonboatInFlight bounds a lane's calls, as the generator does for Muster.
const dragonboatInFlight = 4096

// dragonboatClient takes its connections in turn. On each tick it sends each one's requests as a frame, without waiting for earlier ones.
type dragonboatClient struct {
	links    []*dragonboatLink
	turn     int
	inFlight atomic.Int32
	closing  atomic.Bool
	running  sync.WaitGroup
}

type dragonboatLink struct {
	next   []byte
	frames chan []byte
}

func (s dragonboatStore) Open(config bench.ClientConfig) bench.Client {
	c := new(dragonboatClient)
	for range config.Connections {
		link := &dragonboatLink{frames: make(chan []byte, 4)}
		c.links = append(c.links, link)
		dialer := &net.Dialer{Timeout: startup}
		conn, err := tls.DialWithDialer(dialer, "tcp", s.addr(config.Group*members+int(s.leaders[config.Group].Load())), s.tls)
		c.check(err)
		c.running.Go(func() {
			defer conn.Close()
			for frame := range link.frames {
				_, err := conn.Write(frame)
				c.check(err)
			}
		})
		c.running.Go(func() { c.receive(conn, config.Deliver) })
	}
	return c
}

// check ends the program if a connection has failed, since its calls would never be answered.
func (c *dragonboatClient) check(err error) {
	if !c.closing.Load() {
		rig.Program{}.Must(err)
	}
}

func (c *dragonboatClient) receive(conn net.Conn, deliver func([]oracle.Answer)) {
	var frame []byte
	var answers []oracle.Answer
	for in := bufio.NewReader(conn); ; answers = answers[:0] {
		var err error
		if frame, err = readFrame(in, frame); err != nil {
			c.check(err)
			return
		}
		for it := range itemsOf(frame) {
			a := oracle.Answer{Ticket: oracle.Ticket(it.ticket), Outcome: oracle.Saved, Version: it.version, Fence: 1, Value: it.value}
			switch {
			case it.version == unknownVersion:
				a.Outcome = oracle.Unknown
			case it.version == 0:
				a.Outcome = oracle.Absent
			case len(it.value) > 0:
				a.Outcome = oracle.Found
			}
			answers = append(answers, a)
		}
		deliver(answers)
		c.inFlight.Add(-int32(len(answers)))
	}
}

func (c *dragonboatClient) Room() bool { return c.inFlight.Load() < dragonboatInFlight }

func (c *dragonboatClient) Send(r *bench.Request) {
	link := c.links[c.turn]
	link.next = item{ticket: uint64(r.Ticket), key: r.Name, value: r.Value}.appendTo(link.next)
	c.turn = (c.turn + 1) % len(c.links)
	c.inFlight.Add(1)
}

func (c *dragonboatClient) Flush() {
	for _, link := range c.links {
		if len(link.next) > 0 && len(link.frames) < cap(link.frames) {
			link.frames <- link.next
			link.next = make([]byte, 0, len(link.next))
		}
	}
}

func (c *dragonboatClient) Close() {
	c.closing.Store(true)
	for _, link := range c.links {
		close(link.frames)
	}
	c.running.Wait()
}
