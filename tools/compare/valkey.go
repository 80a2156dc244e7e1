package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/store/keyspace"
)

type valkeyCmd struct {
	// NoRewrite raised the load that Redis held from 12,000 to 48,000 operations a second. It is off because no real server
	// can let that file grow for ever. Turn it on to see Valkey at its best. See journal/runs/first-benchmarks.md.
	NoRewrite bool `help:"Let the append-only file grow without bound, which spares Valkey the stalls of rewriting it."`
	// PlainReplication spares replicas a sync for each record of TLS. It is off because Muster's voters always use TLS. Turn it
	// on to see Valkey at its best. See journal/peers.md.
	PlainReplication bool          `help:"Use TLS only for clients."`
	IOThreads        int           `name:"io-threads" default:"1" help:"io-threads, by default Valkey's own."`
	NodeTimeout      time.Duration `default:"15s" help:"cluster-node-timeout, by default Valkey's own."`
	trial
}

func (c *valkeyCmd) Run(ctx context.Context, l layout) error {
	if c.KillLeader > 0 && l.Fleet < 3 {
		return errors.New("only a majority of primaries can promote a replica: add --fleet 3 --groups 0")
	}
	version, err := exec.Command("valkey-server", "--version").Output()
	if err != nil {
		return fmt.Errorf("%w; install a valkey-server that has TLS, such as conda-forge's", err)
	}
	title := strings.Join(strings.Fields(string(version))[:3], " ") + ", cluster, TLS, appendfsync always, WAIT 2"
	settings := []string{"--io-threads", fmt.Sprint(c.IOThreads), "--cluster-node-timeout", fmt.Sprint(c.NodeTimeout.Milliseconds())}
	if c.NoRewrite {
		settings, title = append(settings, "--auto-aof-rewrite-percentage", "0"), title+", no rewrites"
	}
	if c.PlainReplication {
		title += ", plain replication"
	}
	return c.run(ctx, l, func(p *processes) (cluster, string, error) {
		store := valkeyStore{processes: p, password: rand.Text(), joined: c.KillLeader > 0, plainReplication: c.PlainReplication}
		return store, title, store.start(ctx, settings)
	})
}

// valkeyStore has a primary for each group.
type valkeyStore struct {
	*processes
	password string
	// joined makes one cluster of all groups, as a failover needs. Otherwise each is its own, which spares Valkey much gossip.
	joined           bool
	plainReplication bool
}

func (s valkeyStore) start(ctx context.Context, settings []string) error {
	for m := range members * s.groups {
		plainPort, peersUseTLS := "0", "yes"
		if s.plainReplication {
			plainPort, peersUseTLS = s.plainPort(m), "no"
		}
		err := s.processes.start("valkey-server", append([]string{
			"--bind", s.host(m), "--port", plainPort, "--tls-port", s.port(m), "--requirepass", s.password, "--primaryauth", s.password,
			"--tls-cert-file", s.certificatePath(), "--tls-key-file", s.certificatePath(), "--tls-ca-cert-file", s.certificatePath(),
			"--tls-auth-clients", "no", "--tls-replication", peersUseTLS, "--tls-cluster", peersUseTLS,
			"--cluster-enabled", "yes", "--cluster-port", s.peerPort(m), "--repl-diskless-sync-delay", "0",
			"--appendonly", "yes", "--appendfsync", "always", "--save", "",
		}, settings...)...)
		if err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context, *redis.Client, int) error{s.meet, s.takeRole, s.serving} {
		for m := range members * s.groups {
			member := s.dial(m)
			err := eventually(ctx, func(ctx context.Context) error { return step(ctx, member, m) })
			if err = errors.Join(err, member.Close()); err != nil {
				return fmt.Errorf("member %d: %w", m, err)
			}
		}
	}
	return nil
}

// dial returns a client that connects at its first call, and has one connection.
func (s valkeyStore) dial(m int) *redis.Client {
	return redis.NewClient(&redis.Options{
		Addr: s.addr(m), TLSConfig: s.tls, Password: s.password,
		Protocol: 2, MaxRetries: -1, DialerRetries: 1, PoolSize: 1, ReadTimeout: startup,
	})
}

func (s valkeyStore) meet(ctx context.Context, member *redis.Client, m int) error {
	primary := m - m%members
	if m == primary && s.joined {
		primary = 0
	}
	return member.Do(ctx, "CLUSTER", "MEET", s.host(primary), s.port(primary), s.peerPort(primary)).Err()
}

func (s valkeyStore) takeRole(ctx context.Context, member *redis.Client, m int) error {
	if m%members == 0 {
		owned := keyspace.Even(s.groups).RangesOf(m / members)[0]
		if !s.joined {
			owned = keyspace.Even(1).RangesOf(0)[0]
		}
		return member.Do(ctx, "CLUSTER", "ADDSLOTSRANGE", owned.First, owned.Last).Err()
	}
	primary := s.dial(m - m%members)
	defer primary.Close()
	id, err := primary.Do(ctx, "CLUSTER", "MYID").Text()
	if err != nil {
		return err
	}
	return member.ClusterReplicate(ctx, id).Err()
}

func (s valkeyStore) serving(ctx context.Context, member *redis.Client, m int) error {
	info := member.ClusterInfo(ctx).Val() + member.Info(ctx, "replication").Val()
	if !strings.Contains(info, "cluster_state:ok") || m%members == 0 && strings.Count(info, "state=online") < members-1 {
		return fmt.Errorf("not ready:\n%s", info)
	}
	return nil
}

func (s valkeyStore) findLeader(ctx context.Context, group int) error {
	for m := range members {
		member := s.dial(group*members + m)
		info := member.Info(ctx, "replication").Val()
		if member.Close(); strings.Contains(info, "role:master") {
			s.leaders[group].Store(int32(m))
			return nil
		}
	}
	return errors.New("the group has no primary")
}

func (s valkeyStore) KeyPrefix(group int) string {
	return target.KeyPrefixes(keyspace.Even(s.groups))[group]
}
