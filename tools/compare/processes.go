package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/threezones"
	"example.com/muster/internal/lab/rig"
)

const (
	members = 5 // in a group
	// startup bounds the wait for a cluster to assemble.
	startup = time.Minute
)

// processes are the members of a cluster on this machine, numbered group by group.
// Each has a directory and three ports.
type processes struct {
	groups  int
	root    string
	network *rig.Network // nil if all are on loopback
	tls     *tls.Config  // for a client of members that use certificatePath
	ports   *rig.Ports
	running []*exec.Cmd
	leaders []atomic.Int32 // which of each group's members leads, as last found
}

func newProcesses(ctx context.Context, l layout) (p *processes, err error) {
	p = &processes{groups: l.Fleet, leaders: make([]atomic.Int32, l.Fleet)}
	if l.Apart != nil {
		p.network = threezones.Enter(rig.Program{Ctx: ctx}, *l.Apart)
	}
	if p.ports, err = rig.ReservePorts(3 * members * p.groups); err != nil {
		return nil, err
	}
	if p.root, err = os.MkdirTemp("", "compare-"); err != nil {
		return nil, err
	}
	return p, p.certify()
}

// host puts each group's first member on the host after the last group's.
func (p *processes) host(member int) string {
	if p.network == nil {
		return "127.0.0.1"
	}
	return p.network.Hosts[(member/members+member%members)%len(threezones.Zones)]
}

func (p *processes) port(member int) string      { return strconv.Itoa(p.ports.First + 3*member) }
func (p *processes) peerPort(member int) string  { return strconv.Itoa(p.ports.First + 3*member + 1) }
func (p *processes) plainPort(member int) string { return strconv.Itoa(p.ports.First + 3*member + 2) }
func (p *processes) addr(member int) string      { return p.host(member) + ":" + p.port(member) }
func (p *processes) peerAddr(member int) string  { return p.host(member) + ":" + p.peerPort(member) }

// start runs the next member, in its own directory.
func (p *processes) start(program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = filepath.Join(p.root, strconv.Itoa(len(p.running)))
	if err := os.Mkdir(cmd.Dir, 0o700); err != nil {
		return err
	}
	log, err := os.Create(cmd.Dir + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if p.network == nil {
		err = rig.Spawn(cmd)
	} else {
		err = p.network.SpawnOn(p.host(len(p.running)), cmd)
	}
	if err != nil {
		return err
	}
	p.running = append(p.running, cmd)
	return nil
}

func (p *processes) stop(keepFiles bool) error {
	for _, cmd := range p.running {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // with any child that is rewriting a log
		cmd.Wait()
	}
	p.ports.Release()
	if keepFiles {
		return fmt.Errorf("the members' logs are in %s", p.root)
	}
	return os.RemoveAll(p.root)
}

// Groups implements bench.Store.
func (p *processes) Groups() int { return p.groups }

// Usage implements bench.Store. It cannot count elections.
func (p *processes) Usage(_ context.Context, groups []int) map[string]bench.Usage {
	usage := map[string]bench.Usage{}
	for _, group := range groups {
		for _, cmd := range p.running[group*members:][:members] {
			usage[cmd.Dir] = usageOf(cmd.Process.Pid)
		}
	}
	return usage
}

func usageOf(pid int) bench.Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return bench.Usage{Unread: true}
	}
	stat, statErr := proc.Stat()
	status, statusErr := proc.NewStatus()
	children := time.Duration(stat.CUTime+stat.CSTime) * 10 * time.Millisecond // those that have ended
	return bench.Usage{
		CPU: time.Duration(stat.CPUTime()*float64(time.Second)) + children, PrivateBytes: int64(status.RssAnon), Unread: statErr != nil || statusErr != nil,
	}
}

// KeyPrefix implements bench.Store. Each group is a store of its own, unless a cluster overrides this.
func (p *processes) KeyPrefix(int) string { return "bench:" }

// eventually repeats a step of a cluster's assembly until it works.
func eventually(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startup)
	defer cancel()
	for {
		if err := step(ctx); err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}
