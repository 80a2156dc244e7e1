package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/rig"
)

const (
	members = 5 // in a group
	// startup bounds the wait for a cluster to assemble.
	startup = time.Minute
)

// processes are the members of a cluster on this machine, numbered group by group.
// Each has a directory and two ports.
type processes struct {
	groups  int
	root    string
	ports   *rig.Ports
	running []*exec.Cmd
	leader  atomic.Int32 // of group 0, as last found
}

func newProcesses(groups int) (*processes, error) {
	ports, err := rig.ReservePorts(2 * members * groups)
	if err != nil {
		return nil, err
	}
	root, err := os.MkdirTemp("", "compare-")
	return &processes{groups: groups, root: root, ports: ports}, err
}

func (p *processes) port(member int) string     { return strconv.Itoa(p.ports.First + 2*member) }
func (p *processes) peerPort(member int) string { return strconv.Itoa(p.ports.First + 2*member + 1) }
func (p *processes) addr(member int) string     { return "127.0.0.1:" + p.port(member) }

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
	if err := rig.Spawn(cmd); err != nil {
		return err
	}
	p.running = append(p.running, cmd)
	return nil
}

func (p *processes) stop(keepFiles bool) error {
	for _, cmd := range p.running {
		cmd.Process.Kill()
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
	return bench.Usage{
		CPU: time.Duration(stat.CPUTime() * float64(time.Second)), PrivateBytes: int64(status.RssAnon), Unread: statErr != nil || statusErr != nil,
	}
}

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
