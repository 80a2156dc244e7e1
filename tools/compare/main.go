// Compare runs etcd and Redis Cluster under the generator of muster bench, and draws the plots of
// docs/benchmarks.md.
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

	"github.com/alecthomas/kong"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"example.com/muster/internal/bench"
)

// asMember is the first argument with which this program runs itself as a member of etcd.
const asMember = "etcd-member"

func main() {
	if len(os.Args) > 1 && os.Args[1] == asMember {
		etcdmain.Main(os.Args[1:])
		return
	}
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
}

// run starts a store among fresh processes, measures it, and removes every trace.
func (t trial) run(ctx context.Context, groups int, start func(*processes) (_ bench.Store, title string, _ error)) (err error) {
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
	result, err := bench.Run(ctx, store, t.Load, t.Plan, os.Stderr)
	if err != nil || t.PreloadOnly {
		return err
	}
	fmt.Println(title)
	result.Print(os.Stdout)
	return result.Check.Err()
}
