// Compare runs etcd and Redis Cluster under the generator of muster bench, and draws the plots of
// docs/evidence/benchmarks.md.
//
// Both get an easier job than Muster does: every write is a plain overwrite, with no fence to check
// and no ID to remember, and nothing between their members is encrypted.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/redis/go-redis/v9/logging"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

// asMember is the first argument with which this program runs itself as a member of etcd.
const asMember = "etcd-member"

func main() {
	if len(os.Args) > 1 && os.Args[1] == asMember {
		etcdmain.Main(os.Args[1:])
		return
	}
	logging.Disable() // go-redis would report every dial of a dead member
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Etcd     etcdCmd     `cmd:"" help:"Start five members of etcd, and measure them."`
		Redis    redisCmd    `cmd:"" help:"Start a Redis Cluster with four replicas to a master, and measure it."`
		Plot     plotCmd     `cmd:"" help:"Draw write p99 against load."`
		Timeline timelineCmd `cmd:"" help:"Draw write p99 against time."`
	}
	k := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	k.FatalIfErrorf(k.Run())
}

// trial holds the flags of muster bench.
type trial struct {
	bench.Plan
	bench.Load
	KillLeader time.Duration `placeholder:"AFTER" help:"Kill the leader of group 0 so far into the measurement, to time the gap in its writes. Needs --rate."`
}

// A cluster is a store that can say where a group's leader has gone.
type cluster interface {
	bench.Store
	// findLeader sets processes.leader, unless group 0 has no leader.
	findLeader(context.Context) error
}

// run starts a store among fresh processes, measures it, and removes every trace.
func (t trial) run(ctx context.Context, groups int, start func(*processes) (_ cluster, title string, _ error)) (err error) {
	p, err := newProcesses(groups)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.stop(err != nil)) }()
	store, title, err := start(p)
	if err != nil {
		return err
	}
	// Without IDs, a write cannot safely be sent twice.
	t.Handovers, t.Creates, t.Deletes, t.Expiries, t.Repeats, t.NoRetry = 0, 0, 0, 0, 0, true
	t.Plain = true
	var result *report.Result
	if t.KillLeader > 0 {
		result, err = t.loseLeader(ctx, store, p)
	} else {
		t.Keep = true // the whole store is about to be removed
		result, err = bench.Run(ctx, store, t.Load, t.Plan, os.Stderr)
	}
	if err != nil || result == nil {
		return err
	}
	fmt.Println(title)
	result.Print(os.Stdout)
	return result.Check.Err()
}
