// Compare runs Valkey, Dragonboat and etcd under the generator of muster bench, and draws the plots of
// docs/evidence/benchmarks.md. Each group has five members, and a write waits for three disks.
//
// All get an easier job than Muster does: every write is a plain overwrite, with no fence to check and no ID to
// remember, and there are no aliases or expiry events. That page says what each promises less.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/redis/go-redis/v9/logging"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/report"
)

// These are the first arguments with which this program runs itself as a member.
const asEtcd, asDragonboat = "etcd-member", "dragonboat-member"

// A layout holds the flags that come before the store's name, as they do in tools/measure.
type layout struct {
	Fleet int            `default:"1" help:"Groups."`
	Apart *time.Duration `help:"Put the members on six hosts in three zones, with this round trip between zones."`
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == asEtcd {
		etcdmain.Main(os.Args[1:])
		return
	}
	if len(os.Args) > 1 && os.Args[1] == asDragonboat {
		log.Fatal(runReplica(os.Args[2]))
	}
	logging.Disable() // go-redis would report every dial of a dead member
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		layout
		Valkey     valkeyCmd     `cmd:"" help:"Start a Valkey cluster with four replicas to a primary, and measure it."`
		Dragonboat dragonboatCmd `cmd:"" help:"Start groups of five replicas of a map that Dragonboat keeps, and measure them."`
		Etcd       etcdCmd       `cmd:"" help:"Start clusters of five members of etcd, and measure them."`
		Plot       plotCmd       `cmd:"" help:"Draw write p99 against load."`
		Timeline   timelineCmd   `cmd:"" help:"Draw write p99 against time."`
	}
	k := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	k.FatalIfErrorf(k.Run(commands.layout))
}

// trial holds the flags of muster bench.
type trial struct {
	bench.Plan
	bench.Load
	Quiet      bool          `help:"Print no progress."`
	JSON       string        `placeholder:"FILE" help:"Also write the result as muster bench --json does."`
	KillLeader time.Duration `placeholder:"AFTER" help:"Kill the leader of group 0 so far into the measurement, to time the gap in its writes. Needs --rate."`
}

func (t trial) progress() io.Writer {
	if t.Quiet {
		return io.Discard
	}
	return os.Stderr
}

// A cluster is a store that can say where a group's leader has gone.
type cluster interface {
	bench.Store
	// findLeader sets a group's entry in processes.leaders, unless it has no leader.
	findLeader(ctx context.Context, group int) error
}

func awaitLeader(ctx context.Context, c cluster, group int) error {
	return eventually(ctx, func(ctx context.Context) error { return c.findLeader(ctx, group) })
}

// run starts a store among fresh processes, measures it, and removes every trace.
func (t trial) run(ctx context.Context, l layout, start func(*processes) (_ cluster, title string, _ error)) (err error) {
	p, err := newProcesses(ctx, l)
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
	defer runtime.KeepAlive(make([]byte, max(t.Ballast, 0)<<20)) // as Muster's generator has, to make collections rarer
	var result *report.Result
	if t.KillLeader > 0 {
		result, err = t.loseLeader(ctx, store, p)
	} else {
		t.Keep = true // the whole store is about to be removed
		result, err = bench.Run(ctx, store, t.Load, t.Plan, t.progress())
	}
	if err != nil || result == nil {
		return err
	}
	fmt.Println(title)
	result.Print(os.Stdout)
	if t.JSON != "" {
		err = result.Save(t.JSON)
	}
	return errors.Join(err, result.Check.Err())
}
