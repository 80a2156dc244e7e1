package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
)

// etcdInFlight bounds a client's calls, each of which is a goroutine at both ends.
const etcdInFlight = 1000

type etcdCmd struct{ trial }

func (c *etcdCmd) Run(ctx context.Context, l layout) error {
	return c.run(ctx, l, func(p *processes) (cluster, string, error) {
		store := &etcdStore{processes: p}
		if err := store.start(ctx); err != nil {
			return nil, "", err
		}
		return store, "etcd " + version.Version + ", five members", nil
	})
}

// etcdStore sends puts and linearizable gets straight to the leader. A revision serves as the version.
type etcdStore struct{ *processes }

func (s *etcdStore) start(ctx context.Context) error {
	self, err := os.Executable()
	for m := 0; m < members*s.groups && err == nil; m++ {
		var peers []string
		for peer := m - m%members; len(peers) < members; peer++ {
			peers = append(peers, fmt.Sprintf("m%d=http://%s", peer, s.peerAddr(peer)))
		}
		err = s.processes.start(self, asEtcd, "--name", fmt.Sprint("m", m), "--data-dir", "data",
			"--listen-client-urls", "http://"+s.addr(m), "--advertise-client-urls", "http://"+s.addr(m),
			"--listen-peer-urls", "http://"+s.peerAddr(m), "--initial-advertise-peer-urls", "http://"+s.peerAddr(m),
			"--initial-cluster", strings.Join(peers, ","),
			"--quota-backend-bytes", fmt.Sprint(8<<30), "--log-level", "error")
	}
	for group := 0; group < s.groups && err == nil; group++ {
		err = awaitLeader(ctx, s, group)
	}
	return err
}

func dialEtcd(addr string) *grpc.ClientConn {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		panic(err) // it does not dial, so only bad options can fail
	}
	return conn
}

func (s *etcdStore) findLeader(ctx context.Context, group int) error {
	for m := range members {
		conn := dialEtcd(s.addr(group*members + m))
		status, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		conn.Close()
		if err == nil && status.Leader == status.Header.MemberId {
			s.leaders[group].Store(int32(m))
			return nil
		}
	}
	return errors.New("etcd has no leader")
}

func (s *etcdStore) Open(config bench.ClientConfig) bench.Client {
	c := &etcdClient{config: config, leader: &s.leaders[config.Group], calls: make(chan struct{}, etcdInFlight)}
	for m := range members {
		c.conns[m] = dialEtcd(s.addr(config.Group*members + m))
	}
	return c
}

type etcdClient struct {
	config  bench.ClientConfig
	conns   [members]*grpc.ClientConn // each connects at its first call
	leader  *atomic.Int32
	calls   chan struct{}
	running sync.WaitGroup
}

func (c *etcdClient) Room() bool { return len(c.calls) < cap(c.calls) }
func (c *etcdClient) Flush()     {}

func (c *etcdClient) Close() {
	for _, conn := range c.conns {
		conn.Close()
	}
	c.running.Wait()
}

func (c *etcdClient) kv() pb.KVClient { return pb.NewKVClient(c.conns[c.leader.Load()]) }

func (c *etcdClient) Send(r *bench.Request) {
	ticket, kind, key, value := r.Ticket, r.Kind, slices.Clone(r.Name), slices.Clone(r.Value)
	c.calls <- struct{}{}
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), c.config.Deadline)
		defer cancel()
		var a oracle.Answer
		if kind == oracle.Read {
			a = c.get(ctx, key)
		} else {
			a = c.put(ctx, key, value)
		}
		a.Ticket = ticket
		c.config.Deliver([]oracle.Answer{a})
		<-c.calls
	})
}

func (c *etcdClient) get(ctx context.Context, key []byte) oracle.Answer {
	switch reply, err := c.kv().Range(ctx, &pb.RangeRequest{Key: key}); {
	case err != nil:
		return oracle.Answer{Outcome: oracle.Unknown}
	case len(reply.Kvs) == 0:
		return oracle.Answer{Outcome: oracle.Absent}
	default:
		return oracle.Answer{Outcome: oracle.Found, Version: uint64(reply.Kvs[0].ModRevision), Fence: 1, Value: reply.Kvs[0].Value}
	}
}

func (c *etcdClient) put(ctx context.Context, key, value []byte) oracle.Answer {
	reply, err := c.kv().Put(ctx, &pb.PutRequest{Key: key, Value: value})
	if err != nil {
		return oracle.Answer{Outcome: oracle.Unknown}
	}
	return oracle.Answer{Outcome: oracle.Saved, Version: uint64(reply.Header.Revision), Fence: 1}
}
